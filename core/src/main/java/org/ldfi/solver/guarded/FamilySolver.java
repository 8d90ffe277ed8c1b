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
import org.ldfi.solver.RequestGroups;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.diagram.SetLabel;
import org.ldfi.solver.guarded.family.FamilySearch;
import org.ldfi.solver.guarded.family.KnownSets;
import org.ldfi.solver.guarded.family.SoughtHypotheses;
import org.ldfi.solver.guarded.proto.FamilyMessage;
import org.ldfi.solver.guarded.proto.Job;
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
        return job.getKnowsSmallerSets() && !job.getEnumerates() && workspace.supportsFamilies(job.getSize());
    }

    /** @param smallerSets the minimal failing sets of all sizes below the job's */
    static void enumerateSets(Workspace workspace, Job job, FailingSetDiagram smallerSets, AnswerBuilder answer) {
        FamilySolver solver = new FamilySolver(workspace, job, answer);
        answer.message.addAllSubproblems(searchFamilies(workspace, job, smallerSets, null, solver));
        solver.derivedSets.addSets(job, answer);
    }

    /** Searches for failing sets or, with {@code sought}, for hypotheses. Returns what it leaves to other jobs. */
    static List<Subproblem> searchFamilies(
            Workspace workspace,
            Job job,
            FailingSetDiagram smallerSets,
            @Nullable SoughtHypotheses sought,
            FamilySearch.Listener listener) {
        KnownSets known = workspace.cache.getKnownSets(
                workspace.domain.index(), job, () -> loadKnownSets(workspace, job, smallerSets));
        FamilySearch search = workspace.getFamilySearch();
        if (sought == null) {
            search.selectFailureGoal(job.getIsDetermined(), job.getAvoidsLanes());
        } else {
            search.selectHypothesisGoal(sought, job.getAvoidsLanes());
        }
        List<FamilyMessage> remaining = search.searchFamilies(
                listFamilies(search, job), job.getSize(), known, job.getWorkLimit() / WORK_LIMIT_DIVISOR, listener);
        return remaining.isEmpty() ? List.of() : List.of(createSubproblem(workspace.domain.index(), remaining));
    }

    private static List<FamilyMessage> listFamilies(FamilySearch search, Job job) {
        if (job.getSubproblem().hasDeferredFamilies()) {
            return search.listRoots(job.getSubproblem().getDeferredFamilies());
        }
        return job.hasSubproblem() ? job.getSubproblem().getFamiliesList() : search.listRoots(job.getSize());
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

    private static KnownSets loadKnownSets(Workspace workspace, Job job, FailingSetDiagram smallerSets) {
        KnownSets.Builder known = new KnownSets.Builder(workspace.getProgram());
        Map<BitSet, BitSet> classesByRequests = new HashMap<>();
        smallerSets
                .filterLabels(label -> label.seed() == workspace.domain.seed())
                .mapLabels(label -> new SetLabel(label.seed(), label.requests(), "", true))
                .visitProducts((factors, label) -> {
                    if (factors.size() < job.getSize()) {
                        known.addProduct(
                                factors, classesByRequests.computeIfAbsent(label.requests(), workspace::listClasses));
                    }
                });
        // These are reported with the causes of their runs.
        workspace
                .incompleteRuns
                .listFailingSets()
                .forEach(set -> known.addProduct(
                        set.faults()
                                .intStream()
                                .mapToObj(fault -> List.of(workspace.sites.toFault(fault)))
                                .toList(),
                        RequestGroups.toBitSet(set.classes())));
        return known.build();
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
