package org.ldfi.targets.http.proxy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Compares the bodies of the HTTP calls without a trace context before and after a system's first request. Thread-safe. */
final class BackgroundBodies {
    private static final int MAX_CALL_COUNT = 1000;
    private static final int MAX_BODY_COUNT = 32;

    private final Map<String, Set<MessageContent>> idleBodiesByCall = new HashMap<>();
    private final Map<String, Set<MessageContent>> laterBodiesByCall = new HashMap<>();

    /** {@code isIdle} says that the system has served no request since its start. */
    synchronized void addBody(MessageContent body, boolean isIdle) {
        Map<String, Set<MessageContent>> bodiesByCall = isIdle ? idleBodiesByCall : laterBodiesByCall;
        if (!isIdleBody(body)
                && (bodiesByCall.size() < MAX_CALL_COUNT || idleBodiesByCall.containsKey(body.callName()))) {
            Set<MessageContent> bodies = bodiesByCall.computeIfAbsent(body.callName(), name -> new HashSet<>());
            if (!isIdle) {
                bodies.removeIf(this::isIdleBody);
            }
            if (bodies.size() < MAX_BODY_COUNT) {
                bodies.add(body);
            }
        }
    }

    /** Returns whether {@code callName} has had a body after a request that it had in no idle system. */
    synchronized boolean hasOtherBody(String callName) {
        return !laterBodiesByCall.getOrDefault(callName, Set.of()).stream().allMatch(this::isIdleBody);
    }

    /** If the structure varies in an idle system too, as that of binary data does, the words decide. */
    private boolean isIdleBody(MessageContent body) {
        Set<MessageContent> idleBodies = idleBodiesByCall.getOrDefault(body.callName(), Set.of());
        return idleBodies.contains(body)
                || idleBodies.stream()
                                .filter(idle -> idle.text().equals(body.text()))
                                .count()
                        > 1;
    }
}
