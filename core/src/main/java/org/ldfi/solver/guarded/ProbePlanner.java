package org.ldfi.solver.guarded;

import com.google.protobuf.MessageLite;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.proto.ProbePlan;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Invocation;
import org.ldfi.model.Probe;
import org.ldfi.model.Request;
import org.ldfi.model.Results;
import org.ldfi.model.Stub;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.JobAnswer;

/**
 * Plans probes for the hypotheses that the bounds cannot rule out. Observing a hypothesis costs far less than deciding
 * whether k faults reach it. If a probe misses, and later rounds give no other script, a search for real faults
 * follows.
 */
final class ProbePlanner {
    /** The least limit on the spans of one probe. */
    private static final int MIN_SPAN_LIMIT = 500;

    /** The virtual time of one probe. Below the first, a split saves too little; the second keeps it within the experiment timeout. */
    private static final long MIN_DURATION_LIMIT_MS = 1000;

    private static final long MAX_DURATION_LIMIT_MS = 60_000;

    /** The share of a wave that probes may take. The rest is for packs. */
    private static final int PROBE_PERCENT = 50;

    /** The same with no packs. The scripts do not divide evenly, so a job makes a few more probes than it aims for. */
    private static final int WARM_PROBE_PERCENT = 92;

    /** The probes of one job. The rest of the 64 MiB of a task's result is for packs. */
    private static final long MAX_BYTE_COUNT = 48 << 20;

    private final Workspace workspace;
    private final Job job;
    private final Map<Rule, HandlerScripts> scriptsByHandler = new LinkedHashMap<>();
    private boolean hasWarmScripts;
    private long byteCount;

    ProbePlanner(Workspace workspace, Job job) {
        this.workspace = workspace;
        this.job = job;
    }

    /** Returns whether some job of this round plans a probe for the hypothesis of {@code proposal}. */
    boolean isProbed(WitnessPathMap.Proposal proposal) {
        Rule handler = proposal.rule().getHandler();
        WitnessPath.HandlerWitnessPath caller = proposal.witnessPath().caller;
        boolean canBeIsolated = caller == null
                ? handler.initialState != null
                : caller.rpc().kind.input() != null;
        long key = proposal.hypothesisKey();
        return job.getUsesProbes()
                && canBeIsolated
                && !handler.contextual
                && (!workspace.domain.isProbed(key)
                        || !workspace.domain.isProbed(
                                hashScript(key, getScripts(proposal).createScript(proposal.witnessPath()))));
    }

    private HandlerScripts getScripts(WitnessPathMap.Proposal proposal) {
        workspace.scenario.replaceInjected(IntList.of());
        return scriptsByHandler.computeIfAbsent(
                proposal.rule().getHandler(),
                handler -> new HandlerScripts(workspace, handler, proposal.witnessPath().caller));
    }

    private static long hashScript(long hypothesisKey, ProbePlan.Script script) {
        return Keys.combine(hypothesisKey, Arrays.hashCode(script.toByteArray()));
    }

    /** Adds the probes for the job's part of {@code proposals} to {@code answer}, or nothing if the work limit ends the planning. */
    void planProbes(List<WitnessPathMap.Proposal> proposals, JobAnswer.Builder answer) {
        answer.getProbesList().forEach(this::countBytes);
        answer.mergeFrom(createProbes(proposals));
    }

    /** Returns an answer with only the probes and their keys. A round waits for a probe of each key. */
    private JobAnswer createProbes(List<WitnessPathMap.Proposal> proposals) {
        JobAnswer.Builder answer = JobAnswer.newBuilder();
        for (WitnessPathMap.Proposal proposal : proposals) {
            if (Parts.containsHypothesis(job, proposal) && isProbed(proposal)) {
                HandlerScripts scripts = getScripts(proposal);
                ProbePlan.Script script = scripts.createScript(proposal.witnessPath());
                if (!scripts.getScripts().contains(script)) {
                    countBytes(script);
                    scripts.addScript(script);
                }
                answer.addProbedKeys(workspace.domain.getProbedKey(proposal.hypothesisKey()))
                        .addProbedKeys(workspace.domain.getProbedKey(hashScript(proposal.hypothesisKey(), script)));
            }
        }
        addWarmScripts(proposals, answer);
        float spanLimit = Math.max(MIN_SPAN_LIMIT, PackBuilder.MAX_SPAN_GROWTH * workspace.predictRun(0).spanCount);
        long limitMs = chooseDurationLimitMs();
        float spanCount = Float.POSITIVE_INFINITY;
        long durationMs = 0;
        ProbePlan.Builder probe = ProbePlan.newBuilder();
        for (HandlerScripts scripts : scriptsByHandler.values()) {
            ProbePlan.Handler.Builder handler = null;
            for (ProbePlan.Script script : scripts.getScripts()) {
                if (spanCount + scripts.estimateSpanCount(script) > spanLimit
                        || (durationMs > 0 && durationMs + scripts.estimateDurationMs(script) > limitMs)) {
                    probe = answer.addProbesBuilder().setSeed(workspace.domain.seed());
                    spanCount = 0;
                    durationMs = 0;
                    handler = null;
                }
                if (handler == null) {
                    ProbePlan.Handler header = scripts.buildHeader();
                    countBytes(header);
                    handler = probe.addHandlersBuilder().mergeFrom(header);
                }
                handler.addScripts(script);
                spanCount += scripts.estimateSpanCount(script);
                durationMs += scripts.estimateDurationMs(script);
            }
        }
        return answer.build();
    }

    private void countBytes(MessageLite message) {
        byteCount += message.getSerializedSize();
        if (byteCount > MAX_BYTE_COUNT) {
            throw new BoundsTooLargeException("the probes of one job exceed " + MAX_BYTE_COUNT + " bytes");
        }
    }

    /** Returns whether packs with real faults should run beside the probes. An earlier campaign's scripts make them needless. */
    boolean leavesRoomForPacks() {
        return job.getPacking().getSpeculates() && !hasWarmScripts;
    }

    /** A round lasts as long as its longest probe, so idle workers share its sessions. Otherwise the fixed price counts most. */
    private long chooseDurationLimitMs() {
        if (!job.getPacking().getSpeculates()) {
            return MAX_DURATION_LIMIT_MS;
        }
        long totalMs = scriptsByHandler.values().stream()
                .mapToLong(scripts -> scripts.getScripts().stream()
                        .mapToLong(scripts::estimateDurationMs)
                        .sum())
                .sum();
        int probeCount = Math.max(
                1, job.getPacking().getMaxPackCount() * (hasWarmScripts ? WARM_PROBE_PERCENT : PROBE_PERCENT) / 100);
        return Math.min(MAX_DURATION_LIMIT_MS, Math.max(MIN_DURATION_LIMIT_MS, totalMs / probeCount));
    }

    /** An earlier campaign's scripts reach hypotheses that this one would discover only in later rounds. */
    private void addWarmScripts(List<WitnessPathMap.Proposal> proposals, JobAnswer.Builder answer) {
        int plannedCount = countScripts();
        Set<Rule> handlers = new HashSet<>();
        for (WitnessPathMap.Proposal proposal :
                workspace.options.warmProbes().isEmpty() ? List.<WitnessPathMap.Proposal>of() : proposals) {
            Rule handler = proposal.rule().getHandler();
            if (!workspace.domain.isProbed(~handler.key) && !handlers.contains(handler) && isProbed(proposal)) {
                handlers.add(handler);
                answer.addProbedKeys(workspace.domain.getProbedKey(~handler.key));
                HandlerScripts scripts = getScripts(proposal);
                workspace.cache.warmScripts.getScripts(workspace.domain.seed(), scripts.buildHeader()).stream()
                        .filter(script -> Parts.contains(job.getRules(), hashScript(handler.key, script)))
                        .forEach(scripts::addScript);
            }
        }
        hasWarmScripts = countScripts() > plannedCount;
    }

    private int countScripts() {
        return scriptsByHandler.values().stream()
                .mapToInt(scripts -> scripts.getScripts().size())
                .sum();
    }

    /** Returns the probe of {@code plan}, with one session for each script. */
    static Probe createProbe(ProbePlan plan, List<Request> requests) {
        List<Probe.Session> sessions = new ArrayList<>();
        for (ProbePlan.Handler handler : plan.getHandlersList()) {
            Invocation.Callee callee = handler.getDepth() == 0
                    ? null
                    : new Invocation.Callee(handler.getPath(), handler.getInstance(), handler.getInput());
            Map<String, Stub> defaultStubs = decodeStubs(handler.getCallStubsList(), Map.of());
            for (ProbePlan.Script script : handler.getScriptsList()) {
                Invocation invocation = new Invocation(
                        requests.get(script.getRequestIndex()),
                        callee,
                        decodeStubs(script.getAttemptStubsList(), Map.of()),
                        decodeStubs(script.getCallStubsList(), defaultStubs),
                        FaultSet.EMPTY,
                        callee == null ? Invocation.Mode.WHOLE_RUN : Invocation.Mode.TRACED);
                sessions.add(new Probe.Session(invocation, Set.copyOf(script.getTrueTestsList())));
            }
        }
        return new Probe(plan.getSeed(), sessions);
    }

    /** Returns the depth of the handler of each session of {@code plan}. */
    static IntList listDepths(ProbePlan plan) {
        IntList depths = new IntArrayList();
        plan.getHandlersList()
                .forEach(handler -> handler.getScriptsList().forEach(script -> depths.add(handler.getDepth())));
        return depths;
    }

    private static Map<String, Stub> decodeStubs(List<ProbePlan.Stub> messages, Map<String, Stub> defaults) {
        Map<String, Stub> stubs = messages.isEmpty() ? defaults : new HashMap<>(defaults);
        for (ProbePlan.Stub message : messages) {
            Stub stub = Stub.DROP;
            if (message.getResult().equals(Results.UNAVAILABLE)) {
                stub = new Stub(Stub.Action.REFUSE, null, message.getDelayMs());
            } else if (message.hasResult()) {
                stub = new Stub(Stub.Action.RESPOND, message.getResult(), message.getDelayMs());
            }
            stubs.put(message.getName(), stub);
        }
        return stubs;
    }
}
