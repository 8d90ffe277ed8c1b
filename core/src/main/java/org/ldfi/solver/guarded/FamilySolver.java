package org.ldfi.solver.guarded;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.model.Cause;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.guarded.family.FamilySearch;
import org.ldfi.solver.guarded.family.GraphIndex;
import org.ldfi.solver.guarded.family.KnownFailures;
import org.ldfi.solver.guarded.family.WitnessedHypotheses;
import org.ldfi.solver.guarded.proto.FamilyMessage;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.SetScope;
import org.ldfi.solver.guarded.proto.Subproblem;

/** Solves an enumeration job with the {@link FamilySearch}. */
final class FamilySolver implements FamilySearch.Listener {
    /** A unit of its work takes several times as long as one of the bounds, and short first jobs reach all workers sooner. */
    private static final int WORK_LIMIT_DIVISOR = 8;

    private final Workspace workspace;
    private final AnswerBuilder answer;
    private final FailureGoal derivedSets;
    private final Map<BitSet, BitSet> requestsByClasses = new HashMap<>();

    private FamilySolver(Workspace workspace, Job job, AnswerBuilder answer) {
        this.workspace = workspace;
        this.answer = answer;
        derivedSets = new FailureGoal(workspace, job.getSize());
    }

    static boolean canSolve(Workspace workspace, Job job) {
        return job.getKnowsSmallerSets()
                && GraphIndex.isSupported(workspace.graph, workspace.options.filter(), job.getSize());
    }

    /** @param smallerSets the minimal failing sets of all sizes below the job's */
    static void enumerateSets(Workspace workspace, Job job, FailingSetDiagram smallerSets, AnswerBuilder answer) {
        FamilySolver solver = new FamilySolver(workspace, job, answer);
        answer.message.addAllSubproblems(searchFamilies(workspace, job, smallerSets, null, solver));
        answer.message.setSearchesFamilies(true);
        solver.derivedSets.addSets(job, answer);
    }

    /** Searches for failing sets or, with {@code witnessed}, for hypotheses. Returns what it leaves to other jobs. */
    static List<Subproblem> searchFamilies(
            Workspace workspace,
            Job job,
            FailingSetDiagram smallerSets,
            @Nullable WitnessedHypotheses witnessed,
            FamilySearch.Listener listener) {
        KnownFailures known = workspace.cache.getKnownFailures(
                workspace.domain.index(), job.getSize(), () -> loadKnownFailures(workspace, job, smallerSets));
        FamilySearch search = workspace.getFamilySearch(known.getIndex());
        search.setGoal(witnessed);
        List<FamilyMessage> remaining = search.searchFamilies(
                job.hasSubproblem()
                        ? job.getSubproblem().getFamiliesList()
                        : search.listRoots(
                                job.getSize(), job.getScope() == SetScope.ONLY_PATH_FAULTS ? 0 : job.getSize(), known),
                known,
                job.getWorkLimit() / WORK_LIMIT_DIVISOR,
                listener);
        return remaining.isEmpty() ? List.of() : List.of(createSubproblem(workspace.domain.index(), remaining));
    }

    static Subproblem createSubproblem(int domainIndex, List<FamilyMessage> families) {
        return Subproblem.newBuilder()
                .setDomainIndex(domainIndex)
                .addAllFamilies(families)
                .setShare(Math.max(
                        Double.MIN_NORMAL,
                        families.stream().mapToDouble(FamilyMessage::getShare).sum()))
                .build();
    }

    private static KnownFailures loadKnownFailures(Workspace workspace, Job job, FailingSetDiagram smallerSets) {
        int classCount = workspace.domain.classes().size();
        KnownFailures known = new KnownFailures(new GraphIndex(
                workspace.graph,
                workspace.options.filter(),
                workspace.options.maxCrashes(),
                workspace.getAllClasses().stream()
                        .mapToObj(each -> workspace.options.requests().get(workspace.getRequestIndex(each)))
                        .toList()));
        Map<BitSet, BitSet> classesByRequests = new HashMap<>();
        smallerSets.streamSets().forEach(set -> {
            if (set.seed() == workspace.domain.seed() && set.faults().size() < job.getSize()) {
                BitSet classes = classesByRequests.computeIfAbsent(set.requests(), requests -> {
                    BitSet members = new BitSet();
                    for (int classIndex = 0; classIndex < classCount; classIndex++) {
                        members.set(classIndex, requests.get(workspace.getRequestIndex(classIndex)));
                    }
                    return members;
                });
                known.addSet(set.faults(), classes);
            }
        });
        // These are reported with the causes of their runs.
        workspace.incompleteRuns.getRuns().keySet().forEach(key -> {
            BitSet classes = new BitSet();
            classes.set(key.classIndex());
            known.addSet(
                    new FaultSet(key.faults()
                            .intStream()
                            .mapToObj(workspace.sites::toFault)
                            .toList()),
                    classes);
        });
        return known;
    }

    @Override
    public void acceptProduct(List<List<Fault>> factors, BitSet classes, Cause cause) {
        answer.failingSets.addProduct(
                workspace.domain.seed(),
                requestsByClasses.computeIfAbsent(classes, workspace::listRequests),
                factors,
                cause);
    }

    @Override
    public void deriveSet(FaultSet faults, BitSet classes) {
        workspace.scenario.replaceInjected(workspace.sites.toNumbers(faults));
        classes.stream().forEach(classIndex -> {
            Derivation run = workspace.deriveRun(classIndex);
            if (!run.isPass()) {
                derivedSets.acceptSet(classIndex, run, workspace.getStatus(classIndex, run));
            }
        });
    }
}
