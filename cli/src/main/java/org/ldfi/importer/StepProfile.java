package org.ldfi.importer;

import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.Result;

/** What the traces show of one call step of an endpoint. {@link StepInference} fills it. */
final class StepProfile {
    final EndpointId callee;
    final String name;
    /** The shapes without a failed call that have this step. */
    final Set<HandlerShape> normalShapes = new HashSet<>();

    final Set<Result> retriedResults = EnumSet.noneOf(Result.class);
    /** The failures with which a call has ended, before any fallback. */
    final Set<Result> finalResults = EnumSet.noneOf(Result.class);
    /** The failures after which {@link #fallback} ran. */
    final Set<Result> fallbackResults = EnumSet.noneOf(Result.class);
    /** The failures, after any fallback, that the handler has survived. */
    final Set<Result> toleratedResults = EnumSet.noneOf(Result.class);
    /** The failures, after any fallback, that were the only ones of a failed handler. */
    final Set<Result> fatalResults = EnumSet.noneOf(Result.class);

    @Nullable
    StepProfile fallback;

    int attemptCount = 1;
    /** Whether a call ended with a failure that is retried, or was never retried at all. */
    boolean hasExhaustedAttempts;
    /** The awaited calls minus the others. */
    long awaitedExcess;

    StepProfile(EndpointId callee, String name) {
        this.callee = callee;
        this.name = name;
    }

    /** A call whose failure has failed the handler is awaited, whatever its times. */
    boolean isAwaited() {
        return awaitedExcess >= 0 || !fatalResults.isEmpty();
    }

    /** Returns the failures that the handler has survived, and that never failed it alone. */
    List<Result> listToleratedResults() {
        return toleratedResults.stream()
                .filter(result -> !fatalResults.contains(result))
                .toList();
    }
}
