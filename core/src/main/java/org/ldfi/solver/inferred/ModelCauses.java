package org.ldfi.solver.inferred;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.model.Request;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.inferred.proto.FailingSets;
import org.ldfi.solver.inferred.proto.Plan;

/**
 * The cause that the learned model gives each reported set, for the first request that it is reported for. Later releases read
 * the causes from logged plans to restore the findings of an unfinished campaign, so those fields must keep their meaning.
 */
public final class ModelCauses {
    private final List<Request> requests;
    private final Map<Experiment, Cause> causesByExperiment = new HashMap<>();

    public ModelCauses(List<Request> requests) {
        this.requests = requests;
    }

    /** Adds the sets of a solver job's {@code answer}, if that is a plan. */
    public void addAnswer(ByteString answer) {
        try {
            Plan plan = Plan.parseFrom(answer);
            addSets(plan.getSeed(), plan.getEarlySets());
            addSets(plan.getSeed(), plan.getConclusion().getSets());
        } catch (InvalidProtocolBufferException | IndexOutOfBoundsException | InputException exception) {
            // The answers of the model's own search, and of other strategies, are other messages.
        }
    }

    public Cause refineCause(Experiment experiment, Cause traced) {
        Cause known = causesByExperiment.get(experiment);
        return known == null ? traced : traced.refine(known);
    }

    void addSets(long seed, FailingSets sets) {
        List<Request> firstRequests = sets.getScopesList().stream()
                .map(scope -> requests.get(SolverCodec.decodeBitSet(scope).nextSetBit(0)))
                .toList();
        List<Cause> causes =
                sets.getCausesList().stream().map(SolverCodec::decodeCause).toList();
        for (FailingSets.Entry entry : sets.getEntriesList()) {
            causesByExperiment.put(
                    new Experiment(seed, firstRequests.get(entry.getScope()), FaultSet.parse(entry.getFaultIdsList())),
                    causes.get(entry.getCause()));
        }
    }
}
