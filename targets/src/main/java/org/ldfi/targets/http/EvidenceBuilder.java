package org.ldfi.targets.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Results;
import org.ldfi.model.RunNotes;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;
import org.ldfi.targets.http.Knowledge.CallSite;
import org.ldfi.targets.http.Observation.Failure;

/**
 * Turns a run into evidence. The root stands for the client's request and the entry service's handler. An attempt's
 * {@code input} is the digest of its request, and its handler's {@code input} is the digest of the response.
 */
final class EvidenceBuilder {
    private final MessageMasks masks;
    private final List<CallSite> refusedCalls;
    private final List<Span> spans = new ArrayList<>();

    private EvidenceBuilder(MessageMasks masks, List<CallSite> refusedCalls) {
        this.masks = masks;
        this.refusedCalls = refusedCalls;
    }

    /** Returns the evidence of {@code run}, with a refused attempt for each of {@code refusedCalls} whose caller ran. */
    static Evidence buildEvidence(Observation run, MessageMasks masks, List<CallSite> refusedCalls, RunNotes notes) {
        Failure failure = run.failure();
        String result = failure == null ? null : failure.result();
        EvidenceBuilder builder = new EvidenceBuilder(masks, refusedCalls);
        builder.addHandler(Span.NO_PARENT, "request", Objects.requireNonNullElse(result, Results.PASS), run.entry());
        Boolean passed = (failure != null && result == null) ? null : Boolean.valueOf(failure == null);
        return new Evidence(
                passed, failure == null ? null : failure.reason(), null, false, false, builder.spans, null, notes);
    }

    /** Returns the injection points that {@code run} reached. */
    static Set<Fault> collectPoints(Experiment experiment, Observation run, MessageMasks masks) {
        TraceNode root = EvidenceChecker.checkEvidence(experiment, buildEvidence(run, masks, List.of(), RunNotes.NONE))
                .root();
        return InjectionPoints.collectPoints(Objects.requireNonNull(root), FaultKind.PROXIED, point -> true);
    }

    private void addHandler(long parentId, String name, String result, Call call) {
        Map<String, CallSite> refusedByName = new LinkedHashMap<>();
        refusedCalls.stream()
                .filter(site -> site.parentPath().equals(call.path()))
                .forEach(site -> refusedByName.putIfAbsent(site.callName() + RunNotes.REFUSED_SUFFIX, site));
        int childCount = call.children().size() + refusedByName.size();
        SpanKind kind = new SpanKind.Internal(masks.digestResponse(call), true);
        long id = spans.size();
        spans.add(new Span(
                id,
                parentId,
                name,
                NANOSECONDS.toMillis(call.startNanos()),
                NANOSECONDS.toMillis(call.handlerEndNanos()),
                result,
                childCount,
                0,
                InjectionPoints.formatMessagesGroup(call.responseMessageCount()),
                kind));
        refusedByName.forEach((attemptName, site) -> spans.add(new Span(
                spans.size(),
                id,
                attemptName,
                NANOSECONDS.toMillis(call.startNanos()),
                NANOSECONDS.toMillis(call.startNanos()),
                Results.UNAVAILABLE,
                0,
                0,
                null,
                new SpanKind.Rpc(site.instance(), 0, 0, null))));
        call.children().stream().sorted(Comparator.comparing(Call::getName)).forEach(child -> addAttempt(id, child));
    }

    private void addAttempt(long parentId, Call call) {
        String handlerResult = call.handlerResult();
        long id = spans.size();
        spans.add(new Span(
                id,
                parentId,
                call.getName(),
                NANOSECONDS.toMillis(call.startNanos()),
                NANOSECONDS.toMillis(call.endNanos()),
                call.result(),
                handlerResult == null ? 0 : 1,
                0,
                formatGroup(call),
                new SpanKind.Rpc(call.instance(), 0, 0, masks.digestRequest(call))));
        if (handlerResult != null) {
            addHandler(id, "handler", handlerResult, call);
        }
    }

    private static @Nullable String formatGroup(Call call) {
        String caller = call.callerInstance();
        return caller == null || !call.getParentPath().isEmpty() ? null : InjectionPoints.formatCallerGroup(caller);
    }
}
