package org.ldfi.solver;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;

/**
 * The inputs of a search. They are part of the logged campaign definition.
 *
 * @param maxCrashes the most crash faults in one set; {@code maxFaults} for no separate limit
 * @param confirmCount fault sets to run for each finding; {@link Integer#MAX_VALUE} for all
 * @param auditCount derived sets to run and compare with their derivation before a verdict
 * @param classBy attributes that the user declares to be the only ones that matter; empty for no such declaration
 * @param warmStart experiments of an earlier campaign, which are run again as first guesses
 * @param workerCount the number of workers at submission, which sizes packs and solver jobs
 * @param warmProbes the probe plans of the same earlier campaign
 * @param auditBudgetMs the time for auditing more than {@code auditCount} sets, if experiments are cheap; 0 for none
 * @param avoidsProbes whether the search only injects faults, even if the target offers probes
 * @param warmLineage the facts of the same earlier campaign, which count where the target's digests are unchanged
 */
public record SearchOptions(
        int maxFaults,
        int maxCrashes,
        List<Long> seeds,
        List<Request> requests,
        FaultFilter filter,
        Mode mode,
        Packing packing,
        int confirmCount,
        int auditCount,
        List<String> classBy,
        List<Experiment> warmStart,
        int workerCount,
        List<ByteString> warmProbes,
        long auditBudgetMs,
        boolean avoidsProbes,
        @Nullable ByteString warmLineage) {
    /** The reasoning that the search may use. */
    public enum Mode {
        GUARDED,
        WHOLE_RUN,
        /** Learns the lineage of a target with plain evidence, by probes. As an option, it skips the estimate of the cost. */
        INFERRED
    }

    /** Whether one run may test many hypotheses. */
    public enum Packing {
        AUTO,
        ON,
        OFF
    }

    /** Creates options with no {@code warmProbes} and no {@code auditBudgetMs}, which allow probes. */
    public SearchOptions(
            int maxFaults,
            int maxCrashes,
            List<Long> seeds,
            List<Request> requests,
            FaultFilter filter,
            Mode mode,
            Packing packing,
            int confirmCount,
            int auditCount,
            List<String> classBy,
            List<Experiment> warmStart,
            int workerCount) {
        this(
                maxFaults,
                maxCrashes,
                seeds,
                requests,
                filter,
                mode,
                packing,
                confirmCount,
                auditCount,
                classBy,
                warmStart,
                workerCount,
                List.of(),
                0,
                false,
                null);
    }

    /** Returns the experiment whose answer gives the {@link TargetProfile}. */
    public Experiment createProfileRun() {
        return new Experiment(seeds.get(0), requests.get(0), FaultSet.EMPTY);
    }

    /** Returns the test for experiments whose outcome counts towards the answer. */
    public Predicate<Experiment> createScopePredicate() {
        Predicate<Fault> isIncluded = filter.toPredicate();
        // Set.copyOf probes linearly, which takes minutes for the clustered hash codes of 200,000 requests.
        Set<Request> requestSet = new HashSet<>(requests);
        return run -> !run.isProbe()
                && run.faults().size() <= maxFaults
                && run.faults().countCrashes() <= maxCrashes
                && run.faults().faults().stream().allMatch(isIncluded)
                && seeds.contains(run.seed())
                && requestSet.contains(run.request());
    }

    public SearchOptions withWarmStart(
            List<Experiment> experiments, List<ByteString> probePlans, @Nullable ByteString lineage) {
        return new SearchOptions(
                maxFaults,
                maxCrashes,
                seeds,
                requests,
                filter,
                mode,
                packing,
                confirmCount,
                auditCount,
                classBy,
                experiments,
                workerCount,
                probePlans,
                auditBudgetMs,
                avoidsProbes,
                lineage);
    }

    public SearchOptions withAuditBudget(long budgetMs) {
        return new SearchOptions(
                maxFaults,
                maxCrashes,
                seeds,
                requests,
                filter,
                mode,
                packing,
                confirmCount,
                auditCount,
                classBy,
                warmStart,
                workerCount,
                warmProbes,
                budgetMs,
                avoidsProbes,
                warmLineage);
    }

    public SearchOptions withoutProbes() {
        return new SearchOptions(
                maxFaults,
                maxCrashes,
                seeds,
                requests,
                filter,
                mode,
                packing,
                confirmCount,
                auditCount,
                classBy,
                warmStart,
                workerCount,
                warmProbes,
                auditBudgetMs,
                true,
                warmLineage);
    }
}
