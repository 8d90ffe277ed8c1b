package org.ldfi.solver.guarded;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.SetList;
import org.ldfi.solver.guarded.proto.UndeterminedGroup;

/** The undetermined sets that the jobs of one {@link ListingGoal} batch have listed. They are valid in every later lineage version. */
final class UndeterminedSets {
    private static final long MAX_BYTES = 32 << 20;
    private static final long BYTES_PER_JOB = 256 << 10;

    private final List<SetList> lists = new ArrayList<>();
    private long byteCount;
    private boolean isComplete = true;

    void addAnswer(JobAnswer answer) {
        if (answer.getUndeterminedGroupsCount() > 0) {
            SetList list = SetList.newBuilder()
                    .addAllFaultIds(answer.getFaultIdsList())
                    .addAllGroups(answer.getUndeterminedGroupsList())
                    .build();
            lists.add(list);
            byteCount += list.getSerializedSize();
        }
        isComplete &= byteCount <= MAX_BYTES && !answer.getHasSmallerUndeterminedSet();
        if (!isComplete) {
            lists.clear();
        }
    }

    /** Returns whether the lists hold a subset of every set of the size that may be minimal and failing, and that the batch has not reported. */
    boolean isComplete() {
        return isComplete;
    }

    /** Makes the jobs of {@code template} search only these sets and their supersets, and returns how many jobs should share them. */
    int addRechecks(Job.Builder template, int workerCount) {
        template.setEnumerates(true).setRechecks(true).addAllRecheckedLists(lists);
        return (int) Math.max(1, Math.min(lists.size(), Math.max(workerCount, byteCount / BYTES_PER_JOB)));
    }

    /** Returns up to {@code count} random sets, each for a random one of its requests. */
    List<Experiment> sampleExperiments(SearchOptions options, int count) {
        SplittableRandom random = new SplittableRandom(byteCount);
        Set<Experiment> experiments = new LinkedHashSet<>();
        for (int index = 0; index < count && !lists.isEmpty(); index++) {
            SetList list = lists.get(random.nextInt(lists.size()));
            UndeterminedGroup group = list.getGroups(random.nextInt(list.getGroupsCount()));
            int start = random.nextInt(countSets(group)) * group.getSize();
            int[] requests =
                    SolverCodec.decodeBitSet(group.getRequests()).stream().toArray();
            experiments.add(new Experiment(
                    group.getSeed(),
                    options.requests().get(requests[random.nextInt(requests.length)]),
                    FaultSet.parse(group.getFaultsList().subList(start, start + group.getSize()).stream()
                            .map(list::getFaultIds)
                            .toList())));
        }
        return List.copyOf(experiments);
    }

    private static int countSets(UndeterminedGroup group) {
        return group.getSize() == 0 ? 1 : group.getFaultsCount() / group.getSize();
    }

    /** Injects each set that {@code job} rechecks in the domain of {@code workspace}, and gives its classes to {@code visitor}. */
    static void visitSets(Workspace workspace, Job job, Consumer<BitSet> visitor) {
        for (SetList list : job.getRecheckedListsList()) {
            List<Fault> faults =
                    list.getFaultIdsList().stream().map(Fault::parse).toList();
            for (UndeterminedGroup group : list.getGroupsList()) {
                BitSet classes = findClasses(workspace, group);
                for (int index = 0; index < countSets(group) && !classes.isEmpty(); index++) {
                    List<Integer> indexes =
                            group.getFaultsList().subList(index * group.getSize(), (index + 1) * group.getSize());
                    workspace.scenario.replaceInjected(
                            workspace.sites.toNumbers(FailureReporter.decodeFaults(faults, indexes)));
                    visitor.accept(classes);
                }
            }
        }
        workspace.clearDecisions();
    }

    private static BitSet findClasses(Workspace workspace, UndeterminedGroup group) {
        BitSet requests = SolverCodec.decodeBitSet(group.getRequests());
        BitSet classes = new BitSet();
        workspace.getAllClasses().stream()
                .filter(classIndex -> group.getSeed() == workspace.domain.seed()
                        && workspace.domain.classes().get(classIndex).intersects(requests))
                .forEach(classes::set);
        return classes;
    }
}
