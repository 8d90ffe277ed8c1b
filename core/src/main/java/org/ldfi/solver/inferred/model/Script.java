package org.ldfi.solver.inferred.model;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Invocation;
import org.ldfi.model.Probe;
import org.ldfi.model.Request;
import org.ldfi.model.Stub;

/**
 * An invocation with the site that predicts it. It is a session of its own.
 *
 * @param forcesTests whether the counter tests of the invoked handler ignore their counters. Such a test is true if the
 *     invocation's stubs map its name to {@link Values#TRUE_TEST}
 */
public record Script(Site site, Invocation invocation, boolean forcesTests) {
    /** Returns the run of the whole system, which is equal to an experiment. */
    public static Script ofWholeRun(Site client, Request request, FaultSet faults) {
        return new Script(client, Invocation.ofWholeRun(request, faults, Map.of()), false);
    }

    public Script withInvocation(Invocation newInvocation) {
        return new Script(site, newInvocation, forcesTests);
    }

    public boolean isForcedTrue(String testName) {
        return Values.TRUE_TEST.equals(invocation.stubs().get(testName));
    }

    public Probe.Session toSession() {
        Map<String, Stub> attemptStubs = new HashMap<>();
        Set<String> trueTests = new TreeSet<>();
        invocation.stubs().forEach((name, stub) -> {
            if (stub.equals(Values.TRUE_TEST)) {
                trueTests.add(name);
            } else {
                attemptStubs.put(name, stub);
            }
        });
        return new Probe.Session(
                trueTests.isEmpty() ? invocation : invocation.withStubs(attemptStubs), forcesTests ? trueTests : null);
    }

    /** Returns a digest of all that the target gets. */
    public long computeDigest() {
        return Digests.mixString(
                0,
                List.of(
                                invocation.request(),
                                String.valueOf(invocation.callee()),
                                new TreeMap<>(invocation.stubs()),
                                new TreeMap<>(invocation.callStubs()),
                                invocation.faults(),
                                invocation.mode(),
                                forcesTests)
                        .toString());
    }
}
