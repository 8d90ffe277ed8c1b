package org.ldfi.importer;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.ldfi.importer.TraceSpan.Kind;
import org.ldfi.model.InputException;

/** Drafts a services file from traces. They show who calls whom, and not how a service is started. */
final class TraceDrafter {
    private static final Pattern URL_ORIGIN = Pattern.compile("\\w+://[^/?#]+");
    private static final Set<String> HTTP_METHODS = Set.of("GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS");

    /** What the traces show of one service. */
    private static final class Observed {
        final Set<String> callees = new TreeSet<>();
        final Set<String> instances = new HashSet<>();
        final Set<String> routes = new TreeSet<>();
        boolean hasSpans;
        boolean hasServerSpans;
        boolean isCalled;
        boolean isStore;
        boolean isConsumer;

        boolean usesTcp() {
            return isStore && !hasServerSpans;
        }
    }

    private final Map<String, Observed> services = new TreeMap<>();

    /** The name of each peer whose host cannot be told from its credentials. */
    private final Map<String, String> unknownPeerNames = new TreeMap<>();

    private @Nullable TraceTree largestTrace;
    private long traceCount;
    private long spanCount;
    private long unnamedCount;

    private TraceDrafter() {}

    static Draft createDraft(TraceGrouper traces, String sourceName) {
        TraceDrafter drafter = new TraceDrafter();
        traces.forEachTrace(drafter::addTrace);
        if (drafter.largestTrace == null) {
            throw new InputException(sourceName
                    + ": the file has no span with a service name; in OpenTelemetry, OTEL_SERVICE_NAME sets it");
        }
        // The most frequent request is often a health check, so the largest trace decides.
        TraceSpan entry = drafter.largestTrace.findEntry();
        drafter.getService(entry.service()).isCalled = true;
        ServiceNames names = new ServiceNames(drafter.services.keySet(), sourceName);
        List<String> tasks = new ArrayList<>();
        if (drafter.unnamedCount > 0) {
            tasks.add("Add the services that are missing because their spans have no service name: "
                    + drafter.unnamedCount + " of " + drafter.spanCount + " spans.");
        }
        tasks.add("Give each service either 'start: COMMAND', which must listen on $PORT, or"
                + " 'instances: [{listen: PROXY_PORT, upstream: PORT}]' if something else starts it.");
        return new Draft(
                Map.of(),
                drafter.services.entrySet().stream()
                        .map(service -> drafter.createService(service.getKey(), service.getValue(), names))
                        .toList(),
                createRequest(entry, names),
                List.of("Traces: " + drafter.traceCount + "; spans: " + drafter.spanCount
                        + ". A service that only a retry or a fallback calls may be missing from them."),
                tasks,
                Map.of());
    }

    private void addTrace(List<TraceSpan> spans) {
        List<TraceSpan> namedSpans =
                spans.stream().filter(TraceSpan::hasServiceName).toList();
        spanCount += spans.size();
        unnamedCount += spans.size() - namedSpans.size();
        if (namedSpans.isEmpty()) {
            return;
        }
        traceCount++;
        TraceTree trace = new TraceTree(namedSpans);
        if (largestTrace == null || namedSpans.size() > largestTrace.getSpans().size()) {
            largestTrace = trace;
        }
        namedSpans.forEach(span -> addSpan(span, trace));
    }

    private Observed getService(String name) {
        return services.computeIfAbsent(name, key -> new Observed());
    }

    private void addSpan(TraceSpan span, TraceTree trace) {
        Observed service = getService(span.service());
        service.hasSpans = true;
        service.isConsumer |= span.kind() == Kind.CONSUMER;
        service.isCalled |= span.kind() == Kind.SERVER;
        service.hasServerSpans |= span.kind() == Kind.SERVER;
        // Some callers record their queries under the name of the database, as if it were a traced service.
        service.isStore |= span.kind() == Kind.CLIENT
                && KnownSoftware.findTcpPort(span.service()).isPresent();
        if (!span.instance().isEmpty()) {
            service.instances.add(span.instance());
        }
        if (span.kind() == Kind.SERVER) {
            UrlPaths.findGlob(span.findTag("http.route")).ifPresent(service.routes::add);
        }
        TraceSpan parent = trace.findParent(span);
        if (parent != null && !parent.isMessaging() && !span.isMessaging()) {
            addCall(parent.service(), span.service(), false);
        }
        boolean isQuery = span.isQuery();
        boolean hasTracedCallee = trace.getChildren(span).stream()
                .anyMatch(child -> !child.service().equals(span.service())
                        || child.isQuery()
                        || (child.kind() != Kind.INTERNAL && !isQuery));
        if (span.isMessaging() || ((span.kind() == Kind.CLIENT || isQuery) && !hasTracedCallee)) {
            addUntracedCall(span);
        }
    }

    /** Adds the callee that only {@code span} shows. */
    private void addUntracedCall(TraceSpan span) {
        String store = span.findStoreType();
        String peerTag = span.findPeerTag();
        Matcher origin = URL_ORIGIN.matcher(span.findTag("url.full", "http.url"));
        String peer = getPeerName(peerTag.isEmpty() && origin.lookingAt() ? origin.group() : peerTag);
        if (peer.isEmpty() && span.isEmbeddedQuery()) {
            return;
        }
        String type = store.isEmpty() && span.isQuery() ? "database" : store;
        String callee = peer.isEmpty() || (!type.isEmpty() && peer.matches("localhost|[\\d.]+")) ? type : peer;
        boolean isStore = span.isMessaging()
                || !type.isEmpty()
                || KnownSoftware.findTcpPort(callee).isPresent();
        boolean usesTcp =
                isStore && span.findTag("http.request.method", "http.method").isEmpty();
        if (callee.equals(span.service())) {
            getService(callee).isStore |= usesTcp;
        }
        addCall(span.service(), callee, usesTcp);
    }

    private String getPeerName(String peer) {
        return UrlPaths.removeCredentials(peer).orElseGet(() -> {
            String suffix = unknownPeerNames.isEmpty() ? "" : "-" + (unknownPeerNames.size() + 1);
            return unknownPeerNames.computeIfAbsent(peer, key -> "unknown-peer" + suffix);
        });
    }

    private void addCall(String caller, String callee, boolean isStore) {
        if (!callee.isBlank() && !callee.equals(caller)) {
            getService(caller).callees.add(callee);
            getService(callee).isCalled = true;
            getService(callee).isStore |= isStore;
        }
    }

    private Draft.Service createService(String name, Observed service, ServiceNames names) {
        Map<String, Object> settings = new LinkedHashMap<>();
        List<String> notes = new ArrayList<>();
        List<String> tasks = new ArrayList<>();
        if (!name.equals(names.getName(name))) {
            notes.add("The traces name it '" + name + "'.");
        }
        if (!service.hasSpans) {
            notes.add("Only its callers traced it. If it is another name of a service in this file, delete it.");
        }
        if (service.instances.size() > 1) {
            notes.add("The traces show " + service.instances.size() + " instances; set 'replicas' to test failover.");
        }
        if (service.isConsumer) {
            notes.add("It consumes messages, possibly after the client has its response.");
        }
        if (!service.isCalled) {
            notes.add("No traced service calls it. If it only generates load, delete it.");
            settings.put("proxy", false);
        } else if (service.usesTcp()) {
            settings.put("protocol", "tcp");
        } else if (!service.routes.isEmpty()) {
            settings.put("routes", List.copyOf(service.routes));
        }
        tasks.add(
                service.callees.isEmpty()
                        ? "Add 'start' or 'instances'."
                        : "Add 'start' or 'instances'. Send its calls to " + names.joinNames(service.callees)
                                + " through their proxies: "
                                + service.callees.stream()
                                        .map(callee -> names.getAddressVariable(
                                                callee, getService(callee).usesTcp()))
                                        .collect(joining(", "))
                                + ".");
        return new Draft.Service(names.getName(name), settings, notes, tasks);
    }

    private static Draft.Request createRequest(TraceSpan entry, ServiceNames names) {
        Optional<String> grpcPath =
                entry.findTag("rpc.system.name", "rpc.system").equals("grpc")
                        ? UrlPaths.findPath("/" + entry.findRpcMethod())
                        : Optional.empty();
        if (grpcPath.isPresent()) {
            return new Draft.Request(
                    names.getName(entry.service()),
                    "POST",
                    grpcPath.get(),
                    "This gRPC call began the largest trace. Add 'grpc_descriptors: FILE', and its message in JSON as 'body'.");
        }
        String method = entry.findTag("http.request.method", "http.method").toUpperCase(Locale.ROOT);
        Optional<String> path = UrlPaths.findPath(
                entry.findTag("url.path", "http.target", "http.path", "url.full", "http.url", "http.uri"));
        boolean hasMethod = HTTP_METHODS.contains(method);
        if (path.filter(UrlPaths::mayHoldToken).isPresent()) {
            return new Draft.Request(
                    names.getName(entry.service()),
                    hasMethod ? method : "GET",
                    "/",
                    "This request began the largest trace. Check its method, and add its path, which may hold a token, and its query, headers and body.");
        }
        return new Draft.Request(
                names.getName(entry.service()),
                hasMethod ? method : "GET",
                path.orElse("/"),
                hasMethod && path.isPresent()
                        ? "This request began the largest trace. Add its query, headers and body, which were not copied."
                        : "The largest trace began at this service, and lacks the HTTP method or path. Set both.");
    }
}
