package org.ldfi.solver.inferred.model;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One observed execution of a handler or of the client. Times count from its start.
 *
 * @param attempts sorted by name
 * @param accesses sorted by name
 * @param isComplete whether no span of the execution, or of those that it caused, is missing or malformed
 */
public record Trace(
        String value, long durationMs, List<Attempt> attempts, List<CounterAccess> accesses, boolean isComplete) {
    /**
     * One attempt.
     *
     * @param input what identifies its request, or empty if the target gave nothing
     * @param isForwarded whether the request reached a handler
     * @param callee that handler's execution, unless it has been left out
     */
    public record Attempt(
            String name,
            String instance,
            String input,
            @Nullable String endpoint,
            String value,
            long startMs,
            long endMs,
            boolean isForwarded,
            @Nullable Trace callee) {
        public Attempt withName(String newName) {
            return new Attempt(newName, instance, input, endpoint, value, startMs, endMs, isForwarded, callee);
        }

        public Attempt withCallee(@Nullable Trace newCallee) {
            return new Attempt(name, instance, input, endpoint, value, startMs, endMs, isForwarded, newCallee);
        }

        @Override
        public String toString() {
            return name + "=" + value + " " + startMs + ".." + endMs;
        }
    }

    /** One test of a counter, or addition to one. */
    public record CounterAccess(String name, Access.Operation operation, String value, long timeMs) {}

    public @Nullable Attempt findAttempt(String name) {
        return findByName(attempts, Attempt::name, name);
    }

    public @Nullable CounterAccess findAccess(String name) {
        return findByName(accesses, CounterAccess::name, name);
    }

    private static <T> @Nullable T findByName(List<T> sorted, Function<T, String> getName, String name) {
        int low = 0;
        int high = sorted.size() - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int order = getName.apply(sorted.get(middle)).compareTo(name);
            if (order == 0) {
                return sorted.get(middle);
            }
            low = order < 0 ? middle + 1 : low;
            high = order < 0 ? high : middle - 1;
        }
        return null;
    }

    /** Returns the names of the attempts, and then those of the accesses. */
    public List<String> listNames() {
        return Stream.concat(
                        attempts.stream().map(Attempt::name), accesses.stream().map(CounterAccess::name))
                .toList();
    }

    public Trace withoutCallees() {
        return withAttempts(
                attempts.stream().map(attempt -> attempt.withCallee(null)).toList());
    }

    /** Returns this execution with one and the same input for all attempts. */
    public Trace withoutInputs() {
        return withAttempts(attempts.stream()
                .map(each -> new Attempt(
                        each.name, each.instance, "", null, each.value, each.startMs, each.endMs, false, null))
                .toList());
    }

    public Trace withAttempts(List<Attempt> newAttempts) {
        return new Trace(value, durationMs, newAttempts, accesses, isComplete);
    }

    /** Returns whether {@code other} did the same at the same times, apart from the instances that got its attempts. */
    public boolean matchesTrace(Trace other) {
        return value.equals(other.value)
                && durationMs == other.durationMs
                && accesses.equals(other.accesses)
                && describeAttempts().equals(other.describeAttempts());
    }

    private List<?> describeAttempts() {
        return attempts.stream()
                .map(each -> List.of(each.name, each.input, each.value, each.startMs, each.endMs))
                .toList();
    }
}
