package org.ldfi.importer;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import org.ldfi.importer.CallTree.Attempt;
import org.ldfi.importer.CallTree.Handler;
import org.ldfi.importer.TraceSpan.Kind;
import org.ldfi.mesh.MeshLimits;
import org.ldfi.model.InputException;

/** Reduces traces to a {@link TraceProfile} whose size does not grow with their number. A first pass learns names, and a second counts. */
final class TraceProfiler {
    private static final int MAX_SHAPE_COUNT = 2_000;
    private static final int MAX_REQUEST_COUNT = 5_000;

    private record Instance(String zone, LongSummaryStatistics timesUs) {}

    private final CalleeResolver resolver = new CalleeResolver();
    private final RequestAttributes attributes = new RequestAttributes();
    private final Map<EndpointId, EndpointProfile> profilesByEndpoint = new HashMap<>();
    private final Map<String, Map<String, Instance>> instancesByService = new HashMap<>();
    private final SpanSummaries summaries = new SpanSummaries();
    private final Set<String> detachedCallers = new ConcurrentSkipListSet<>();
    private final SpanNames names;
    private long traceCount;
    private long spanCount;
    private long unnamedCount;
    private long omittedRequestCount;

    private TraceProfiler(Set<String> knownEndpointNames) {
        names = new SpanNames(knownEndpointNames);
    }

    /**
     * @param sources files or directories
     * @param knownEndpointNames those of the mesh that the traces are compared with
     * @throws InputException if one is unreadable or malformed, or none has a span with a service name
     */
    static TraceProfile readProfile(List<Path> sources, Set<String> knownEndpointNames) {
        TraceProfiler profiler = new TraceProfiler(knownEndpointNames);
        try (TraceGrouper traces = new TraceGrouper(TraceGrouper.DEFAULT_BUFFER_SPAN_COUNT)) {
            profiler.readSummaries(sources, traces);
            profiler.forEachTrace(traces, profiler::learnNames);
            profiler.forEachTrace(traces, profiler::addTrace);
        }
        if (profiler.profilesByEndpoint.isEmpty()) {
            throw new InputException(
                    sources.get(0) + ": "
                            + (profiler.unnamedCount == profiler.spanCount
                                    ? "no span has a service name; in OpenTelemetry, OTEL_SERVICE_NAME sets it"
                                    : "no span is that of a server or starts a trace; trace the services that receive the requests too"));
        }
        return profiler.createProfile();
    }

    /** The parts of a span are merged first, since its summary depends on all its tags. */
    private void readSummaries(List<Path> sources, TraceGrouper traces) {
        try (TraceGrouper parts = new TraceGrouper(TraceGrouper.DEFAULT_BUFFER_SPAN_COUNT)) {
            BackgroundConsumer.<TraceSpan>transferItems(
                    consumer -> sources.forEach(source -> readSpans(source, consumer)), span -> 1, span -> {
                        if (span.tags().containsKey(TraceSpan.PART_TAG)) {
                            parts.addSpan(span);
                        } else {
                            addSummary(span, traces);
                        }
                    });
            BackgroundConsumer.<TraceSpan>transferItems(
                    consumer -> parts.forEachTrace(
                            records -> SpanParts.mergeRecords(records).forEach(consumer)),
                    span -> 1,
                    span -> addSummary(span, traces));
        }
    }

    private void addSummary(TraceSpan span, TraceGrouper traces) {
        spanCount++;
        if (span.hasServiceName()) {
            TraceSpan summary = summaries.summarizeSpan(span);
            names.addSpan(summary);
            traces.addSpan(summary);
        } else {
            unnamedCount++;
        }
    }

    private static void readSpans(Path source, Consumer<TraceSpan> consumer) {
        if (!TraceFiles.readSpans(source, consumer)) {
            throw new InputException(
                    source + ": expected traces in OTLP, Jaeger or Zipkin JSON, but this is a Compose file");
        }
    }

    private void forEachTrace(TraceGrouper traces, Consumer<List<Handler>> consumer) {
        BackgroundConsumer.transferItems(
                queue -> traces.forEachTrace(spans -> queue.accept(
                        CallTree.findHandlers(SpanParts.mergeRecords(names.renameSpans(spans)), detachedCallers::add))),
                handlers -> 1
                        + handlers.stream()
                                .mapToInt(handler -> 1 + handler.attempts().size())
                                .sum(),
                consumer);
    }

    private void learnNames(List<Handler> handlers) {
        for (Handler handler : handlers) {
            EndpointId endpoint = resolver.addHandler(handler);
            if (HandlerAnalysis.getOutcome(handler.span()) == SpanOutcome.OK) {
                getProfile(endpoint).hasSuccessStatus = true;
            }
            if (handler.attempts().size() > 1) {
                HandlerAnalysis.learnIterations(handler, getProfile(endpoint));
            }
        }
        attributes.addTrace(handlers);
    }

    private void addTrace(List<Handler> handlers) {
        traceCount++;
        Map<String, String> request = attributes.selectAttributes(handlers);
        IdentityHashMap<TraceSpan, Attempt> attemptsByCallee = new IdentityHashMap<>();
        for (Handler handler : handlers) {
            TraceSpan span = handler.span();
            EndpointProfile profile = getProfile(resolver.getEndpoint(span));
            List<EndpointId> callees = new ArrayList<>();
            for (Attempt attempt : handler.attempts()) {
                callees.add(addAttempt(span, attempt, request));
                attempt.callees().forEach(callee -> attemptsByCallee.put(callee, attempt));
            }
            Attempt servedAttempt = attemptsByCallee.get(span);
            addShape(
                    profile,
                    new HandlerAnalysis(
                                    handler, servedAttempt == null ? null : servedAttempt.client(), callees, profile)
                            .createShape(),
                    request);
            addInstance(span);
            if (servedAttempt == null) {
                profile.rootCount += handler.isRoot() ? 1 : 0;
                profile.orphanCount += handler.isRoot() ? 0 : 1;
                if (profile.requestCounts.size() < MAX_REQUEST_COUNT || profile.requestCounts.containsKey(request)) {
                    profile.requestCounts.merge(request, 1L, Long::sum);
                } else {
                    omittedRequestCount++;
                }
            }
        }
    }

    /** Returns the callee of {@code attempt}. A broker becomes a handler that calls the consumers, and does not await them. */
    private EndpointId addAttempt(TraceSpan handler, Attempt attempt, Map<String, String> request) {
        EndpointId callee = resolver.findCallee(handler, attempt);
        EndpointProfile profile = getProfile(callee);
        profile.isCalled = true;
        TraceSpan span = attempt.getSpan();
        if (span.kind() == Kind.PRODUCER && !attempt.callees().isEmpty()) {
            List<HandlerShape.Call> calls = attempt.callees().stream()
                    .map(resolver::getEndpoint)
                    .distinct()
                    .sorted()
                    .map(consumer -> new HandlerShape.Call(consumer, List.of(), true, 0, false, null))
                    .toList();
            calls.forEach(call -> getProfile(call.callee()).isCalled = true);
            addShape(profile, new HandlerShape(SpanOutcome.OK, calls, false), request);
        } else if (attempt.callees().isEmpty()
                && span.hasEnd()
                && !HandlerAnalysis.getOutcome(span).isFailure()) {
            profile.callTimesUs.accept(span.getDurationUs());
        }
        return callee;
    }

    private static void addShape(EndpointProfile profile, HandlerShape shape, Map<String, String> request) {
        if (profile.occurrencesByShape.size() >= MAX_SHAPE_COUNT && !profile.occurrencesByShape.containsKey(shape)) {
            profile.omittedCount++;
            return;
        }
        EndpointProfile.Occurrences occurrences =
                profile.occurrencesByShape.computeIfAbsent(shape, key -> new EndpointProfile.Occurrences());
        occurrences.count++;
        request.forEach((key, value) -> occurrences
                .valueCountsByAttribute
                .computeIfAbsent(key, newKey -> new HashMap<>())
                .merge(value, 1L, Long::sum));
    }

    private void addInstance(TraceSpan span) {
        if (!span.instance().isEmpty() && span.startUs() > 0) {
            Map<String, Instance> instancesByName =
                    instancesByService.computeIfAbsent(resolver.getServiceName(span), key -> new TreeMap<>());
            if (instancesByName.size() < MeshLimits.MAX_REPLICAS || instancesByName.containsKey(span.instance())) {
                instancesByName
                        .computeIfAbsent(
                                span.instance(),
                                key -> new Instance(span.findTag(TraceSpan.ZONE_TAG), new LongSummaryStatistics()))
                        .timesUs()
                        .accept(span.startUs());
            }
        }
    }

    private EndpointProfile getProfile(EndpointId endpoint) {
        return profilesByEndpoint.computeIfAbsent(endpoint, key -> new EndpointProfile());
    }

    private TraceProfile createProfile() {
        List<String> omissions = new ArrayList<>(resolver.listOmissions());
        if (unnamedCount > 0) {
            omissions.add(unnamedCount + " of " + spanCount + " spans have no service name");
        }
        if (!detachedCallers.isEmpty()) {
            omissions.add("some calls of "
                    + String.join(
                            ", ",
                            detachedCallers.stream().map(MeshNames::formatName).toList())
                    + " have lost a span above them, and are left out");
        }
        if (omittedRequestCount > 0) {
            omissions.add("the attributes of " + omittedRequestCount + " requests are left out, since a flow has over "
                    + MAX_REQUEST_COUNT + " combinations");
        }
        TreeMap<EndpointId, EndpointProfile> endpoints = new TreeMap<>(profilesByEndpoint);
        endpoints.forEach((endpoint, profile) -> {
            if (profile.omittedCount > 0) {
                omissions.add(endpoint + ": " + profile.omittedCount + " invocations are left out, since it makes over "
                        + MAX_SHAPE_COUNT + " different sequences of calls");
            }
        });
        Map<String, List<String>> replicaZones = new TreeMap<>();
        instancesByService.forEach(
                (service, instances) -> replicaZones.put(service, listConcurrentZones(instances.values())));
        return new TraceProfile(endpoints, replicaZones, names.listSidecars(), traceCount, spanCount, omissions);
    }

    /** An instance that replaces another, as in a rollout, is no further replica. */
    private static List<String> listConcurrentZones(Collection<Instance> instances) {
        return instances.stream()
                .map(instance -> instance.timesUs().getMin())
                .map(timeUs -> instances.stream()
                        .filter(other -> other.timesUs().getMin() <= timeUs
                                && timeUs <= other.timesUs().getMax())
                        .map(Instance::zone)
                        .sorted()
                        .toList())
                .max(Comparator.comparingInt(List::size))
                .orElseThrow();
    }
}
