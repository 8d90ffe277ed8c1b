package org.ldfi.targets.services.run;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.CommandTables;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.lineage.FailurePath;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.model.Evidence;
import org.ldfi.model.Exchange;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Request;
import org.ldfi.model.Results;
import org.ldfi.model.RunNotes;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.profile.RunCache.CallSite;
import org.ldfi.targets.services.proxy.CallRecord;
import org.ldfi.targets.services.proxy.Message;
import org.ldfi.targets.services.proxy.Secrets;
import org.ldfi.targets.services.run.StepClient.Response;

/**
 * Turns a run into evidence. The root stands for the client's request and the entry service's handler.
 */
public final class EvidenceBuilder {

    /** Enough for an error message or a small document, and little enough for a report with many findings. */
    private static final int MAX_BODY_LENGTH = 2000;

    private final List<CallSite> refusedCalls;
    private final Function<Call, String> tableMapper;
    private final List<Span> spans = new ArrayList<>();

    private EvidenceBuilder(List<CallSite> refusedCalls, Function<Call, String> tableMapper) {
        this.tableMapper = tableMapper;
        this.refusedCalls = refusedCalls;
    }

    /** Returns the evidence of {@code run}, with a refused attempt for each of {@code refusedCalls} whose caller ran. */
    public static Evidence buildEvidence(Observation run, List<CallSite> refusedCalls, RunNotes notes) {
        return buildEvidence(run, refusedCalls, notes, call -> call.getTable(Request.EMPTY), null);
    }

    /** As above, with the {@code EntryEndpoint} as the input of the root. */
    public static Evidence buildEvidence(
            Observation run,
            List<CallSite> refusedCalls,
            RunNotes notes,
            Function<Call, String> tableMapper,
            @Nullable String endpoint) {
        Failure failure = run.failure();
        String result = failure == null ? null : failure.result();
        EvidenceBuilder builder = new EvidenceBuilder(refusedCalls, tableMapper);
        builder.addHandler(
                Span.NO_PARENT,
                FailurePath.ENTRY_PREFIX + run.entry().getService(),
                Objects.requireNonNullElse(result, Results.PASS),
                run.entry(),
                endpoint);
        Boolean passed = (failure != null && result == null) ? null : Boolean.valueOf(failure == null);
        return new Evidence(
                passed,
                failure == null ? null : failure.reason(),
                null,
                false,
                false,
                builder.spans,
                null,
                notes.withExchanges(listExchanges(run)));
    }

    /** Pairs the {@code requests} that reached the entry services with the {@code responses} that the client got. */
    static List<Exchange> describeSteps(List<CallRecord> requests, List<Response> responses) {
        return IntStream.range(0, Math.min(requests.size(), responses.size()))
                .mapToObj(index -> describeStep(requests.get(index).request(), responses.get(index)))
                .toList();
    }

    private static Exchange describeStep(Message request, Response response) {
        return new Exchange(
                "",
                "",
                request.method(),
                Secrets.maskCredentials(Secrets.maskSecrets(request.target())),
                formatBody(
                        response.requestJson() == null
                                ? request.body().toByteArray()
                                : response.requestJson().getBytes(StandardCharsets.UTF_8)),
                Objects.requireNonNullElse(response.error(), Integer.toString(response.status())),
                formatBody(response.body()));
    }

    /** The margin lets a secret be recognized that the end of the excerpt would cut in two. */
    private static String formatBody(byte[] body) {
        int byteCount = Math.min(body.length, MAX_BODY_LENGTH + Secrets.getMaxEncodedLength());
        String text = Secrets.maskSecrets(new String(body, 0, byteCount, StandardCharsets.UTF_8));
        int length = Math.min(
                MAX_BODY_LENGTH, text.length() - (byteCount < body.length ? Secrets.getMaxEncodedLength() : 0));
        return Secrets.maskCredentials(text.substring(0, Math.max(0, length))) + (length == text.length() ? "" : "...");
    }

    private static List<Exchange> listExchanges(Observation run) {
        return Stream.concat(run.steps().stream(), run.streamCalls().map(EvidenceBuilder::describeAttempt))
                .toList();
    }

    /** An HTTP call's name has its method after the service. A command has no target, and its name ends with its verb. */
    private static Exchange describeAttempt(Call call) {
        String target = call.request().substring(0, call.request().indexOf(' '));
        String[] segments = call.callName().split("\\.", -1);
        String method = segments[target.isEmpty() ? segments.length - 1 : 1].toUpperCase(Locale.ROOT);
        Message message = call.message();
        String instance =
                Objects.requireNonNullElse(call.callerInstance(), message == null ? "" : message.getCallerInstance());
        String caller = instance.isEmpty() ? Exchange.UNKNOWN_CALLER : Call.getService(instance);
        String statement = message == null ? "" : message.getStatement();
        return new Exchange(call.path(), caller, method, Secrets.maskCredentials(target), statement, call.result(), "");
    }

    /** Returns the injection points that {@code run} reached. */
    public static Set<Fault> collectPoints(Experiment experiment, Observation run) {
        TraceNode root = EvidenceChecker.checkEvidence(experiment, buildEvidence(run, List.of(), RunNotes.NONE))
                .root();
        return InjectionPoints.collectPoints(Objects.requireNonNull(root), FaultKind.PROXIED, point -> true);
    }

    private void addHandler(long parentId, String name, String result, Call call, @Nullable String input) {
        Map<String, CallSite> refusedByName = new LinkedHashMap<>();
        refusedCalls.stream()
                .filter(site -> site.parentPath().equals(call.path()))
                .forEach(site -> refusedByName.putIfAbsent(site.callName() + RunNotes.REFUSED_SUFFIX, site));
        int childCount = call.children().size() + refusedByName.size();
        SpanKind kind = new SpanKind.Internal(input, true);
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
                parentId == Span.NO_PARENT
                        ? InjectionPoints.PROXIED_GROUP + " " + call.request()
                        : InjectionPoints.formatMessagesGroup(call.responseMessageCount()),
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
                formatGroup(site.callerInstance(), site.parentPath(), ""),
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
                formatGroup(call.callerInstance(), call.getParentPath(), tableMapper.apply(call)),
                new SpanKind.Rpc(call.instance(), 0, 0, null)));
        if (handlerResult != null) {
            addHandler(id, "handler", handlerResult, call, null);
        }
    }

    private static @Nullable String formatGroup(@Nullable String caller, String parentPath, String table) {
        if (!table.isEmpty()) {
            return CommandTables.formatGroup(table);
        }
        return caller == null || !parentPath.isEmpty() ? null : InjectionPoints.formatCallerGroup(caller);
    }
}
