package org.ldfi.targets;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.DoubleFunction;
import java.util.function.LongSupplier;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.Fault;
import org.ldfi.model.Request;
import org.ldfi.model.ScopeLimit;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.targets.build.BuildWatch;

/** A validated {@link TargetSpec}. It is thread-safe; close it after the targets that it opened. */
public interface TargetFactory extends AutoCloseable {
    /** Returns a new target for one thread. Processes start on its first experiment, so this does not block. */
    Target openTarget();

    /** Returns the requests that the specification lists, or one request with no attributes. */
    default List<Request> getRequests() {
        return List.of(Request.EMPTY);
    }

    /** Names all requests of the campaign, for a target whose experiments also send the other ones. */
    default void setSampledRequests(List<Request> requests) {}

    /** Makes the targets run as those of the ended campaign with the scope {@code limits} did. */
    default void adoptLimits(List<ScopeLimit> limits) {}

    /** Gives the targets their {@code campaign}, before any is opened for it. */
    default void joinCampaign(CampaignContext campaign) {}

    /** Returns how many experiments can run at once in this process, if the system under test limits that. */
    default OptionalInt getMaxConcurrency() {
        return OptionalInt.empty();
    }

    /** States that the campaign's search holds faults that an earlier process has named. */
    default void markResumed() {}

    /** States that the next answer only sizes a campaign, which repeats its experiment. It may then lack the window for late work. */
    default void deferFirstWindow() {}

    /** Makes the targets answer without the window for late work. No verdict may follow. */
    default void skipLateWork() {}

    /** Returns whether the answers so far need {@link #verifyAnswers}. */
    default boolean needsVerification() {
        return false;
    }

    /** Returns whether the answers also count if the campaign or this process ends before {@link #verifyAnswers}. */
    default boolean isVerificationOptional() {
        return false;
    }

    /** Checks the answers so far, while no experiment runs. If they are invalid, it restarts the search of the joined campaign. */
    default void verifyAnswers() throws TargetException {}

    /** Returns the time that a budget should keep for {@link #verifyAnswers}. */
    default Duration getVerificationTime() {
        return Duration.ZERO;
    }

    /** Limits each wait for a command that stops the system. A slower command ends in the background, and the system does not start again. */
    default void setStopTimeout(LongSupplier timeoutMs) {}

    /** Makes all work in progress, and all further work, fail soon. It does not wait. */
    default void abortWork() {}

    /**
     * Estimates the wall time of experiments in real time, after a run without faults; or nothing if the target cannot.
     *
     * @param droppedShare the share of the experiments in which a caller waits for its timeout
     * @param instanceFaultShare the share of the experiments with a fault of an instance or a link
     */
    default Optional<String> describeTime(
            double experimentCount,
            double droppedShare,
            double instanceFaultShare,
            DoubleFunction<String> msFormatter) {
        return Optional.empty();
    }

    /** Returns the watch of a target whose specification does not determine its behaviour. */
    default Optional<BuildWatch> getBuildWatch() {
        return Optional.empty();
    }

    /** As {@link BuildWatch#checkBuild}. A target without a watch has no checksums. */
    default Map<String, String> checkBuild(boolean isUnversioned) {
        return getBuildWatch().map(watch -> watch.checkBuild(isUnversioned)).orElse(Map.of());
    }

    /** Throws an {@code InputException} if it is known without a run that {@code fault} is no injection point. */
    default void checkFault(Fault fault) {}

    @Override
    default void close() {}
}
