package org.ldfi.solver.inferred.learn;

import java.util.List;
import org.ldfi.model.Interner;
import org.ldfi.solver.inferred.learn.Query.Report;
import org.ldfi.solver.inferred.model.Access;
import org.ldfi.solver.inferred.model.Trace;
import org.ldfi.solver.inferred.proto.Observation;
import org.ldfi.solver.inferred.proto.TraceMessage;

/** Converts the reports of one probe to and from an {@link Observation}. */
final class ObservationCodec {
    private final Interner<String> strings = new Interner<>();
    private final Observation.Builder observation = Observation.newBuilder().setAnswered(true);

    void addReport(int queryIndex, Report report) {
        observation
                .addReportsBuilder()
                .setQueryIndex(queryIndex)
                .setPathPrefix(report.pathPrefix())
                .setTrace(encodeTrace(report.trace()));
    }

    Observation.Builder finishObservation() {
        return observation.addAllStrings(strings.getValues());
    }

    private TraceMessage encodeTrace(Trace trace) {
        TraceMessage.Builder message = TraceMessage.newBuilder()
                .setValue(strings.internValue(trace.value()))
                .setDurationMs(trace.durationMs())
                .setIncomplete(!trace.isComplete());
        for (Trace.Attempt attempt : trace.attempts()) {
            TraceMessage.Attempt.Builder builder = TraceMessage.Attempt.newBuilder()
                    .setName(strings.internValue(attempt.name()))
                    .setInstance(strings.internValue(attempt.instance()))
                    .setInput(strings.internValue(attempt.input()))
                    .setValue(strings.internValue(attempt.value()))
                    .setStartMs(attempt.startMs())
                    .setDurationMs(attempt.endMs() - attempt.startMs())
                    .setForwarded(attempt.isForwarded());
            if (attempt.endpoint() != null) {
                builder.setEndpoint(strings.internValue(attempt.endpoint()));
            }
            Trace callee = attempt.callee();
            message.addAttempts(callee == null ? builder : builder.setCallee(encodeTrace(callee)));
        }
        for (Trace.CounterAccess access : trace.accesses()) {
            message.addAccessesBuilder()
                    .setName(strings.internValue(access.name()))
                    .setKind(access.operation().kind().ordinal())
                    .setKey(strings.internValue(access.operation().key()))
                    .setAtLeast(access.operation().atLeast())
                    .setValue(strings.internValue(access.value()))
                    .setTimeMs(access.timeMs());
        }
        return message.build();
    }

    static Trace decodeTrace(TraceMessage message, List<String> strings) {
        List<Trace.Attempt> attempts = message.getAttemptsList().stream()
                .map(attempt -> new Trace.Attempt(
                        strings.get(attempt.getName()),
                        strings.get(attempt.getInstance()),
                        strings.get(attempt.getInput()),
                        attempt.hasEndpoint() ? strings.get(attempt.getEndpoint()) : null,
                        strings.get(attempt.getValue()),
                        attempt.getStartMs(),
                        attempt.getStartMs() + attempt.getDurationMs(),
                        attempt.getForwarded(),
                        attempt.hasCallee() ? decodeTrace(attempt.getCallee(), strings) : null))
                .toList();
        List<Trace.CounterAccess> accesses = message.getAccessesList().stream()
                .map(access -> new Trace.CounterAccess(
                        strings.get(access.getName()),
                        new Access.Operation(
                                Access.Kind.values()[access.getKind()],
                                strings.get(access.getKey()),
                                access.getAtLeast()),
                        strings.get(access.getValue()),
                        access.getTimeMs()))
                .toList();
        return new Trace(
                strings.get(message.getValue()), message.getDurationMs(), attempts, accesses, !message.getIncomplete());
    }
}
