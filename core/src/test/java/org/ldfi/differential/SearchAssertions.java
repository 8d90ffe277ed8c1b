package org.ldfi.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.solver.FailingSet;
import org.ldfi.solver.Finding;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;

/** Properties that every finished search has. */
public final class SearchAssertions {
    private SearchAssertions() {}

    /** Each finding replays, and counts exactly its own listed sets. */
    public static void assertFindingsReplay(Search search, Target target) {
        for (Finding finding : Finding.countSets(search.getFindings(), search.getFailingSets())) {
            Experiment experiment = finding.experiment();
            assertThat(judgeExperiment(target, search.getOptions().filter().addGivenFaults(experiment)))
                    .as("replay of %s", experiment)
                    .isEqualTo(finding.judgement());
            assertThat(search.streamFailingSets(experiment.seed(), finding.requestIndex())
                            .filter(set -> set.findingId().equals(finding.id()))
                            .map(set -> set.faults())
                            .sorted())
                    .as("sets of %s", finding)
                    .hasSize((int) finding.faultSetCount())
                    .startsWith(experiment.faults());
        }
    }

    /** Each listed set, predicted or not, fails with the cause of its finding for each of its requests. */
    public static void assertCausesMatchRuns(Search search, Target target) {
        search.streamFailingSets()
                .forEach(set -> set.requests().stream().forEach(requestIndex -> {
                    Experiment experiment = new Experiment(
                            set.seed(), search.getOptions().requests().get(requestIndex), set.faults());
                    Judgement judgement =
                            judgeExperiment(target, search.getOptions().filter().addGivenFaults(experiment));
                    if (judgement.cause() == null
                            || !Finding.computeId(judgement.cause()).equals(set.findingId())) {
                        throw new AssertionError(
                                experiment + " ran with " + judgement.cause() + ", but is listed under "
                                        + search.getFindings().stream()
                                                .filter(finding -> finding.id().equals(set.findingId()))
                                                .map(Finding::cause)
                                                .toList());
                    }
                }));
    }

    /** Each finding affects exactly the requests of its listed sets. */
    public static void assertAffectedRequestsMatchSets(Search search) {
        Map<String, BitSet> requestsByFinding = new HashMap<>();
        search.streamFailingSets()
                .forEach(set -> requestsByFinding
                        .computeIfAbsent(set.findingId(), absent -> new BitSet())
                        .or(set.requests()));
        assertThat(search.getFindings().stream().collect(Collectors.toMap(Finding::id, Finding::affectedRequestCount)))
                .as("affected requests")
                .isEqualTo(requestsByFinding.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, entry -> entry.getValue().cardinality())));
    }

    /** No counted experiment within the complete size contradicts the listed sets, whatever the target promised. */
    public static void assertAnswerFitsRuns(Search search) {
        SearchOptions options = search.getOptions();
        Map<Experiment, List<FaultSet>> setsByScope = new HashMap<>();
        search.streamExperiments(0).forEach(counted -> {
            Experiment experiment = counted.experiment();
            FaultSet faults = experiment.faults();
            if (experiment.isProbe()
                    || faults.size() > search.getCompleteSize()
                    || faults.countCrashes() > options.maxCrashes()) {
                return;
            }
            List<FaultSet> sets = setsByScope.computeIfAbsent(
                    new Experiment(experiment.seed(), experiment.request(), FaultSet.EMPTY),
                    scope -> search.streamFailingSets(
                                    scope.seed(), options.requests().indexOf(scope.request()))
                            .map(FailingSet::faults)
                            .toList());
            boolean fits = counted.judgement().outcome() == Outcome.PASS
                    ? !sets.contains(faults)
                    : sets.stream().anyMatch(set -> faults.faults().containsAll(set.faults()))
                            && sets.stream()
                                    .noneMatch(set -> set.size() > faults.size()
                                            && set.faults().containsAll(faults.faults()));
            if (!fits) {
                throw new AssertionError("the answer contradicts " + counted + "; notices: " + search.getNotices());
            }
        });
    }

    /** A second coordinator that applies the same results and delays reaches the same state. */
    public static void assertReplicaAgrees(Search search, SimulatedCampaign campaign) {
        Search replica = new Search(search.getOptions(), Search.UNLIMITED_EXPERIMENTS);
        campaign.replayInputs(replica);
        assertThat(replica.getProgress()).as("the replica's progress").isEqualTo(search.getProgress());
        assertThat(replica.getFindings()).as("the replica's findings").isEqualTo(search.getFindings());
        assertThat(replica.getDeltas(0, replica.getLineageVersion())
                        .equals(search.getDeltas(0, search.getLineageVersion())))
                .as("the replica has equal deltas")
                .isTrue();
        List<CountedExperiment> counted = search.streamExperiments(0).toList();
        assertThat(replica.streamExperiments(0).toList().equals(counted))
                .as("the replica has equal experiments")
                .isTrue();
        assertThat(counted.stream()
                        .map(CountedExperiment::experiment)
                        .distinct()
                        .count())
                .as("distinct counted experiments")
                .isEqualTo(search.getExperimentCount());
    }

    public static Judgement judgeExperiment(Target target, Experiment experiment) {
        try {
            return EvidenceChecker.checkEvidence(experiment, target.run(experiment))
                    .judgement();
        } catch (TargetException exception) {
            return EvidenceChecker.judgeTargetFailure(exception.getMessage());
        }
    }
}
