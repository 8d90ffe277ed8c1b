package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.ldfi.model.Fault;
import org.ldfi.solver.diagram.DiagramBuilder;
import org.ldfi.solver.diagram.DiagramCodec;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.ProposedRun;

/** Builds a job's answer, in which each fault id is stored once. */
final class AnswerBuilder {
    final JobAnswer.Builder message = JobAnswer.newBuilder();
    final DiagramBuilder failingSets = new DiagramBuilder();

    private final Map<Fault, Integer> faultIndexes = new HashMap<>();

    JobAnswer build() {
        long setCount = failingSets.countSets();
        if (setCount > 0) {
            message.setFailingSets(DiagramCodec.compressDiagram(failingSets.build()));
        }
        return message.setFailingSetCount(setCount + message.getIncompleteSetsCount())
                .build();
    }

    List<Integer> encodeFaults(Workspace workspace, IntList faults) {
        return faults.intStream()
                .mapToObj(workspace.sites::toFault)
                .map(this::encodeFault)
                .toList();
    }

    int encodeFault(Fault fault) {
        return faultIndexes.computeIfAbsent(fault, absent -> {
            message.addFaultIds(absent.getId());
            return message.getFaultIdsCount() - 1;
        });
    }

    ProposedRun.Builder addRun(Workspace workspace, int requestIndex, IntList faults) {
        List<Integer> indexes = encodeFaults(workspace, faults);
        return message.addRunsBuilder()
                .setSeed(workspace.domain.seed())
                .setRequestIndex(requestIndex)
                .addAllFaults(indexes);
    }
}
