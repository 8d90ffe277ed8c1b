package org.ldfi.solver.inferred;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.solver.AuditExtension;
import org.ldfi.solver.Handover;
import org.ldfi.solver.RequestGroups;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchPlanner;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Strategy;
import org.ldfi.solver.StrategyContext;
import org.ldfi.solver.TargetProfile;
import org.ldfi.solver.inferred.proto.Delta;
import org.ldfi.solver.inferred.proto.FailingSets;
import org.ldfi.solver.inferred.proto.Job;
import org.ldfi.solver.inferred.proto.Plan;
import org.ldfi.solver.inferred.proto.Profile;

/**
 * The coordinator's half of the search with inferred lineage. It learns nothing itself: it asks a worker for the learner's
 * next plan, runs what the plan asks for, and publishes the results. Seeds are searched one after another.
 */
public final class InferredStrategy implements Strategy {
    /** Starts the promise that lists the counters which handlers share. */
    public static final String STATE_PROMISE = "state: ";
    /** Starts the promise that lists the counters which the final check reads. */
    public static final String CHECK_PROMISE = "check: ";

    /** A quarter of what one log entry or poll reply carries unsplit. */
    private static final int MAX_DELTA_BYTES = 256 << 10;

    private final SearchOptions options;
    private final TargetProfile profile;
    private final StrategyContext context;
    private final List<Long> seeds;
    private final SortedMap<Integer, ByteString> observations = new TreeMap<>();
    private final Map<Long, FailingSets> finalSetsBySeed = new LinkedHashMap<>();
    private final ModelCauses modelCauses;

    private boolean hasEarlySets;
    private List<IntList> requestClasses;
    private List<String> gaps = List.of();
    private List<String> majorGaps = List.of();
    private @Nullable ModelSearch modelSearch;

    private int concludedCount;
    private int planNumber;
    private int probeCount;
    /** The run that gave the profile is round 1. */
    private int lastRound = 1;

    public InferredStrategy(SearchOptions options, TargetProfile profile, StrategyContext context) {
        this.options = options;
        this.modelCauses = new ModelCauses(options.requests());
        this.profile = profile;
        this.context = context;

        seeds = options.seeds().stream().distinct().toList();
        requestClasses = List.of(
                IntArrayList.toList(IntStream.range(0, options.requests().size())));
    }

    @Override
    public void start() {
        publishDelta(Delta.newBuilder()
                .setProfile(Profile.newBuilder()
                        .setSeed(seeds.get(concludedCount))
                        .setSpanCount(profile.countPlainSpans())
                        .setWholeRunCount(new SearchPlanner(options).countWholeRuns(profile))
                        .addAllStateKeys(
                                Objects.requireNonNull(profile.promises().stateKeys()))
                        .addAllCheckKeys(
                                Objects.requireNonNull(profile.promises().checkKeys()))));
        requestPlan();
    }

    @Override
    public void acceptResult(
            Experiment experiment, Judgement judgement, ByteString observation, int round, long elapsedMs) {
        if (experiment.isProbe()) {
            lastRound = Math.max(lastRound, round);
            if (judgement.outcome() != Outcome.PASS) {
                context.requestHandover(new Handover.FailedModel(
                        "no lineage can be inferred for the target, because a probe failed: " + judgement.reason()));
                return;
            }
            observations.put(experiment.probeId(), observation);
            if (observations.size() == probeCount) {
                publishObservations();
                requestPlan();
            }
        }
    }

    private void publishObservations() {
        Delta.Observations.Builder part = Delta.Observations.newBuilder();
        long byteCount = 0;
        for (int probeId : observations.keySet()) {
            ByteString observation = Objects.requireNonNull(observations.get(probeId));
            part.addProbesBuilder().setProbeId(probeId).setObservation(observation);
            byteCount += observation.size();
            if (byteCount >= MAX_DELTA_BYTES || probeId == observations.lastKey()) {
                publishDelta(Delta.newBuilder().setObservations(part));
                part = Delta.Observations.newBuilder();
                byteCount = 0;
            }
        }
        observations.clear();
    }

    private void requestPlan() {
        probeCount = 0;
        publishDelta(Delta.newBuilder().setNextPlan(++planNumber));
        context.requestJob(Job.newBuilder().setPlan(planNumber).build().toByteString(), 0);
    }

    @Override
    public void acceptAnswer(long jobId, ByteString answer) {
        if (modelSearch == null) {
            followPlan(SolverCodec.parseMessage(Plan.parser(), answer));
            return;
        }
        modelSearch.acceptAnswer(answer);
        Search search = modelSearch.getSearch();
        if (search.getMode() != SearchOptions.Mode.GUARDED || search.getNondeterminism() != null) {
            context.requestHandover(
                    new Handover.FailedModel("the learned model cannot be searched " + search.getNotices()));
        } else if (search.getStatus() == Search.Status.COMPLETE) {
            AuditExtension extension = context.chooseAuditExtension();
            publishDelta(Delta.newBuilder()
                    .setModelSets(modelSearch.finishSearch())
                    .setMaxListedCount(extension.maxListedCount() / seeds.size())
                    .setSampleCount(extension.sampleCount() / seeds.size()));
            modelSearch = null;
            requestPlan();
        }
    }

    private void followPlan(Plan plan) {
        gaps = List.copyOf(plan.getGapsList());
        majorGaps = List.copyOf(plan.getMajorGapsList());
        reportSets(plan.getSeed(), plan.getEarlySets());
        hasEarlySets |= plan.getEarlySets().getEntriesCount() > 0;
        switch (plan.getKindCase()) {
            case PROBES -> {
                probeCount = plan.getProbes().getCount();
                for (int index = 0; index < probeCount; index++) {
                    Experiment probe = new Experiment(
                            plan.getSeed(),
                            options.requests().get(0),
                            FaultSet.EMPTY,
                            plan.getProbes().getFirstId() + index);
                    context.requestProbe(probe, plan.getProbes().getDigest(), lastRound + 1);
                }
            }
            case MODEL_REQUEST_COUNT -> modelSearch = new ModelSearch(options, context, planNumber, plan);
            case CONCLUSION -> acceptConclusion(plan.getSeed(), plan.getConclusion());
            default -> context.requestHandover(new Handover.FailedModel(plan.getFallBackReason()));
        }
    }

    private void reportSets(long seed, FailingSets sets) {
        modelCauses.addSets(seed, sets);
        List<BitSet> scopes =
                sets.getScopesList().stream().map(SolverCodec::decodeBitSet).toList();
        List<Cause> causes =
                sets.getCausesList().stream().map(SolverCodec::decodeCause).toList();
        for (FailingSets.Entry entry : sets.getEntriesList()) {
            BitSet requests = scopes.get(entry.getScope());
            FaultSet faults = FaultSet.parse(entry.getFaultIdsList());
            Cause cause = causes.get(entry.getCause());
            context.reportFailingSet(seed, requests, faults, cause, lastRound);
        }
    }

    /** The early sets are replaced, so that none is listed once for the request that it ran under and again for the others. */
    private void reportFinalSets(long seed, FailingSets sets) {
        if (hasEarlySets) {
            hasEarlySets = false;
            context.clearFailingSets();
            finalSetsBySeed.forEach(this::reportSets);
        }
        finalSetsBySeed.put(seed, sets);
        reportSets(seed, sets);
    }

    private void acceptConclusion(long seed, Plan.Conclusion conclusion) {
        publishDelta(Delta.newBuilder().setSummary(conclusion.getSummary()));
        reportFinalSets(seed, conclusion.getSets());
        splitRequestClasses(conclusion.getRequestClassesList());

        gaps = List.of();
        majorGaps = List.of();

        if (++concludedCount < seeds.size()) {
            start();
        }
    }

    private void splitRequestClasses(List<ByteString> encodedClasses) {
        int[] classIndexes = new int[options.requests().size()];
        for (int index = 0; index < encodedClasses.size(); index++) {
            int classIndex = index;
            SolverCodec.decodeBitSet(encodedClasses.get(index)).stream()
                    .forEach(request -> classIndexes[request] = classIndex);
        }
        requestClasses = requestClasses.stream()
                .flatMap(members -> RequestGroups.partitionIndexes(members, request -> classIndexes[request]).stream())
                .toList();
    }

    private void publishDelta(Delta.Builder delta) {
        context.publishDelta(delta.build().toByteString());
    }

    @Override
    public int getCompleteSize() {
        return concludedCount == seeds.size() ? options.maxFaults() : -1;
    }

    @Override
    public Cause refineCause(Experiment experiment, Cause traced) {
        return modelCauses.refineCause(experiment, traced);
    }

    @Override
    public List<String> getNotices(boolean hasStopped) {
        // While the search runs, nearly every handler still has a gap. They matter if its budget ends it.
        return hasStopped ? gaps : majorGaps;
    }

    @Override
    public List<IntList> getRequestClasses() {
        return requestClasses;
    }

    @Override
    public long getPendingCandidateCount() {
        return modelSearch == null
                ? probeCount - observations.size()
                : modelSearch.getSearch().getProgress().pendingCandidateCount();
    }

    @Override
    public List<String> getPromises() {
        List<String> promises = new ArrayList<>(List.of(
                "determinism",
                "equal_inputs",
                "fixed_timing",
                STATE_PROMISE
                        + String.join(
                                ", ", Objects.requireNonNull(profile.promises().stateKeys())),
                CHECK_PROMISE
                        + String.join(
                                ", ", Objects.requireNonNull(profile.promises().checkKeys()))));
        if (!options.classBy().isEmpty()) {
            promises.add("class_by");
        }
        return promises;
    }
}
