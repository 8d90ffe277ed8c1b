package org.ldfi.campaign.state;

import java.io.UncheckedIOException;
import java.util.function.Supplier;
import org.ldfi.campaign.Futures;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.model.LimitExceededException;

/**
 * Ends a campaign whose search throws. Every coordinator would throw at the same entry, and again at each start. A failure of the
 * archive is one coordinator's own, so it is passed on.
 */
final class SearchGuard {
    private SearchGuard() {}

    /** Runs {@code action}, which starts or uses the search of {@code campaign}. */
    static void runGuarded(Campaign campaign, Step step, Runnable action) {
        callGuarded(campaign, step, false, () -> {
            action.run();
            return true;
        });
    }

    /** As {@link #runGuarded}, and returns the value of {@code action} or, if it fails, {@code fallback}. */
    static <T> T callGuarded(Campaign campaign, Step step, T fallback, Supplier<T> action) {
        boolean wasRunning = campaign.isRunning();
        try {
            return action.get();
        } catch (UncheckedIOException exception) {
            throw exception;
        } catch (RuntimeException exception) {
            // No search is involved in what follows an end.
            if (!step.hasCurrentSearch() || (wasRunning && !campaign.isRunning())) {
                throw exception;
            }
            endCampaign(campaign, exception, step);
            return fallback;
        }
    }

    private static void endCampaign(Campaign campaign, RuntimeException failure, Step step) {
        boolean isLimit = failure instanceof LimitExceededException;
        StopReason reason = isLimit ? StopReason.STOP_REASON_LIMIT_EXCEEDED : StopReason.STOP_REASON_INTERNAL_ERROR;
        String message = isLimit
                ? String.valueOf(failure.getMessage())
                : "the search failed: " + Futures.describeFailure(failure);
        try {
            // The history holds only the inputs that the search has accepted, so a replay gives its last intact state.
            campaign.reloadSearch(true);
            campaign.endCampaign(reason, message, step);
        } catch (UncheckedIOException exception) {
            throw exception;
        } catch (RuntimeException exception) {
            // The findings are then restored from the experiments, as for another search version.
            campaign.reloadSearch(false);
            campaign.endCampaign(reason, message, step);
        }
    }
}
