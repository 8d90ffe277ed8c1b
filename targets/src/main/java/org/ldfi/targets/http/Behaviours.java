package org.ldfi.targets.http;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;

/**
 * Digests what each instance did in a run. An instance's <em>behaviour</em> is everything that it received, and everything
 * that it did in reply: its requests, its calls with their results, and its responses. If a newly started instance has
 * shown the same behaviour, then no state from earlier runs affected this one. Thread-safe.
 */
final class Behaviours {
    private static final Set<FaultKind> PARTIAL_RESPONSE_KINDS =
            Set.of(FaultKind.DELAY_RESPONSE, FaultKind.STALL_RESPONSE, FaultKind.CRASH_MID_RESPONSE);

    private final MessageMasks masks;
    private final boolean hasCheck;
    /** A refused call leaves no record, so a crash is taken as an input of every service that ever called the instance. */
    private final Map<String, Set<String>> calleesByService = new ConcurrentHashMap<>();

    Behaviours(MessageMasks masks, boolean hasCheck) {
        this.hasCheck = hasCheck;
        this.masks = masks;
    }

    /** Returns a digest of the behaviour of each instance that served a request. */
    Map<String, UUID> digestBehaviours(Observation observation) {
        return digestBehaviours(observation, true);
    }

    /** As {@link #digestBehaviours(Observation)}, but with the faults on its requests in place of message contents and replicas. */
    Map<String, UUID> digestOutlines(Observation observation) {
        return digestBehaviours(observation, false);
    }

    private Map<String, UUID> digestBehaviours(Observation observation, boolean isExact) {
        Map<String, List<String>> executionsByInstance = new HashMap<>();
        Call.streamTrees(List.of(observation.entry()))
                .filter(call -> call.handlerResult() != null)
                .forEach(call -> executionsByInstance
                        .computeIfAbsent(call.instance(), instance -> new ArrayList<>())
                        .add(describeExecution(call, observation, isExact)));
        SortedSet<String> downInstances = findDownInstances(observation);
        Map<String, UUID> digests = new HashMap<>();
        executionsByInstance.forEach((instance, executions) -> {
            String service = Call.getService(instance);
            Set<String> callees = calleesByService.getOrDefault(service, Set.of());
            String text = service
                    + executions.stream().sorted().toList()
                    + downInstances.stream()
                            .filter(down -> callees.contains(down.split("\\.", 2)[0]))
                            .toList();
            digests.put(instance, UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)));
        });
        return digests;
    }

    private String describeExecution(Call call, Observation observation, boolean isExact) {
        Set<String> callees = calleesByService.computeIfAbsent(call.getService(), key -> ConcurrentHashMap.newKeySet());
        call.children().forEach(child -> callees.add(child.getService()));
        return call.callName() + " " + call.handlerResult()
                + (isExact ? describeMessages(call) : listFaultKinds(call, observation))
                + call.children().stream()
                        .map(child -> child.getName() + " " + child.result() + describeDelays(child, observation)
                                + (isExact ? child.instance() + describeReceivedMessages(child) : ""))
                        .sorted()
                        .collect(Collectors.joining(",", "(", ")"));
    }

    /** The caller alone decides whether it sends a request again, but a check sees that only if the first was handled. */
    private List<FaultKind> listFaultKinds(Call call, Observation observation) {
        return observation.firedFaults().faults().stream()
                .filter(fault -> hasCheck && fault.getLocation().equals(call.path()))
                .map(Fault::kind)
                .toList();
    }

    private String describeMessages(Call call) {
        return " " + masks.digestRequest(call) + " " + masks.digestResponse(call);
    }

    /** A caller knows nothing of a response that did not reach it. */
    private String describeReceivedMessages(Call call) {
        return call.result().equals(call.handlerResult()) ? describeMessages(call) : "";
    }

    /** A late, stalled or cut response has the result of a lost one, but is another input to the caller. */
    private static String describeDelays(Call call, Observation observation) {
        return observation.firedFaults().faults().stream()
                .filter(fault ->
                        fault.getLocation().equals(call.path()) && PARTIAL_RESPONSE_KINDS.contains(fault.kind()))
                .map(fault -> fault.kind() + fault.getParameter())
                .toList()
                .toString();
    }

    /** Returns the crashed instances of a run, and the services of its outages. */
    static SortedSet<String> findDownInstances(Observation observation) {
        SortedSet<String> instances = new TreeSet<>(observation.faults().collectSubjects(FaultKind.CRASH));
        instances.addAll(observation.faults().collectSubjects(FaultKind.OUTAGE));
        Set<String> paths = observation.faults().faults().stream()
                .filter(fault -> fault.kind().isMidRunCrash())
                .map(Fault::getLocation)
                .collect(Collectors.toSet());
        observation
                .streamCalls()
                .filter(call -> paths.contains(call.path()))
                .forEach(call -> instances.add(call.instance()));
        return instances;
    }
}
