package org.ldfi.model;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The campaign for which a target runs. A <em>discovery</em> is a text that a target adds to the campaign's log, from which the
 * targets of all workers read it, also after a resume. Equal texts are logged once. No method blocks. Thread-safe.
 */
public interface CampaignContext {
    /** The kind of the {@link ScopeLimit} of each campaign that {@linkplain #requireOneMachine requires one machine}. */
    String TURN_LIMIT_KIND = "machine-turns";

    List<Request> listRequests();

    /** Returns whether this process is the campaign's coordinator and its only worker. */
    default boolean isEmbedded() {
        return false;
    }

    /**
     * Returns what accepts the injection points that the campaign will run as single faults, so that a target may begin them early. It is empty
     * if the campaign runs none, or if other processes run some.
     */
    default Optional<Predicate<Fault>> findSingleFaultFilter() {
        return Optional.empty();
    }

    /** Returns the logged discoveries from {@code startIndex} on, in the order of the log. */
    List<String> listDiscoveries(int startIndex);

    /** Names the build of the further discoveries; empty for one without a version. Those of another build than the campaign's are not logged. */
    default void setTargetVersion(String version) {}

    /** Logs {@code text} at once, and no later than any result that this worker reports afterwards. */
    void addDiscovery(String text);

    /**
     * Adds a discovery that contradicts each pass of {@code experiment} that began without it. The reports show {@code reason} until
     * the experiment has a result.
     */
    void addFailure(String text, Experiment experiment, String reason);

    /** Adds a discovery that opens {@code gap}, or opens it again. The gap stays open if the search starts again. */
    void openGap(String text, CoverageGap gap);

    /** Adds a discovery that closes the gap with the key of {@code gap}, which need not be open. */
    void closeGap(String text, CoverageGap gap, GapClosure closure);

    /** Adds {@code limit} to the verdict, or replaces the one with its kind and subject. This discovery has an empty text. */
    void addLimit(ScopeLimit limit);

    /** Adds a discovery that invalidates all results so far. */
    void restartSearch(String text, String reason);

    /** Lets the workers of only one machine run experiments at any time. This discovery has an empty text. */
    void requireOneMachine();
}
