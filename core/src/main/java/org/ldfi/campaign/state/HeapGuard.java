package org.ldfi.campaign.state;

import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Discards the search of a campaign that exhausts the heap. Other coordinators may have kept theirs, so this one follows the campaign as it
 * follows one of another search version, and schedules none of its tasks. As the leader, it logs a stop after which every coordinator
 * adopts one end record. journal/heap-exhaustion.md has the argument.
 */
final class HeapGuard {
    private final @Nullable Runnable releaseSearches;

    /** @param releaseSearches makes other holders drop the searches that no campaign has any more; null passes every error on */
    HeapGuard(@Nullable Runnable releaseSearches) {
        this.releaseSearches = releaseSearches;
    }

    void runGuarded(Campaign campaign, Step step, Consumer<Step> action) {
        callGuarded(campaign, step, ownStep -> {
            action.accept(ownStep);
            return true;
        });
    }

    /** Applies the idempotent {@code action} to {@code step} and, if that exhausts the heap, again without the search of {@code campaign}. */
    <T> T callGuarded(Campaign campaign, Step step, Function<Step, T> action) {
        if (!campaign.hasLostSearch()) {
            try {
                return action.apply(step);
            } catch (OutOfMemoryError error) {
                if (releaseSearches == null || !step.hasCurrentSearch()) {
                    throw error;
                }
                campaign.abandonSearch(releaseSearches, step.withoutSearch());
            }
        }
        return action.apply(step.withoutSearch());
    }
}
