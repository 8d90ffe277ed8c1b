package org.ldfi.report.diagnosis;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Exchange;
import org.ldfi.model.Experiment;
import org.ldfi.model.Request;
import org.ldfi.report.store.OptionalKey;

/**
 * A finding's failing run beside a passing run, folded to the spans that explain the failure.
 *
 * @param passingExperiment the run that the nodes' {@code passing} observations come from, if there is one
 * @param root null if the failing run's trace is unavailable
 * @param limitation what the diagnosis lacks and why; empty if it is whole
 * @param clientSteps what the client sent and got in the failing run of real services; otherwise empty
 * @param failingCalls by attempt path, the method and path or the statement of each call to a real service in the failing run
 * @param passingCalls the same for the passing run, if it has the same request
 * @param assumptions the assumed values of an imported mesh on which the failing run rests
 */
public record Diagnosis(
        @Nullable Experiment passingExperiment,
        @Nullable Node root,
        String limitation,
        @OptionalKey List<ClientStep> clientSteps,
        @OptionalKey Map<String, String> failingCalls,
        @OptionalKey Map<String, String> passingCalls,

        @OptionalKey @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<String> assumptions) {

    /** @param response the status and the start of the body, or why there was no response */
    public record ClientStep(String request, String response) {}

    public static Diagnosis withoutTrace(String limitation) {
        return new Diagnosis(null, null, limitation, List.of(), Map.of(), Map.of(), List.of());
    }

    Diagnosis withAssumptions(List<String> newAssumptions) {
        return new Diagnosis(
                passingExperiment, root, limitation, clientSteps, failingCalls, passingCalls, newAssumptions);
    }

    /** Streams the nodes, parents first. */
    public Stream<Node> streamNodes() {
        return Stream.ofNullable(root).flatMap(Node::streamSubtree);
    }

    /** Returns the real service that received the request's first step, if the diagnosis names it. */
    public Optional<String> findEntryService() {
        return Stream.ofNullable(root)
                .flatMap(node -> Stream.concat(Stream.of(node), node.children().stream()))
                .map(Node::caller)
                .filter(caller -> !caller.isEmpty())
                .findFirst();
    }

    /** Returns the service at the caller's end of the first faulted message without a trace id, if that is known. */
    public Optional<String> findMessageCaller() {
        return streamNodes()
                .filter(node -> !node.faults().isEmpty())
                .findFirst()
                .filter(node -> node.isMessage()
                        && !node.caller().isEmpty()
                        && !node.caller().equals(Exchange.UNKNOWN_CALLER))
                .map(Node::caller);
    }

    /** Returns whether the cause's span has no fault, and the same result in the run of {@code request} without faults. */
    public boolean hasUnchangedOrigin(Request request) {
        return passingExperiment != null
                && passingExperiment.request().equals(request)
                && streamNodes()
                        .filter(Node::origin)
                        .anyMatch(node -> node.failing() != null
                                && node.passing() != null
                                && node.failing().result().equals(node.passing().result())
                                && node.streamSubtree()
                                        .allMatch(other -> other.faults().isEmpty()));
    }

    /** Returns the labels of the cause's node and of its ancestors. */
    public List<String> listOriginPath() {
        return root == null ? List.of() : listOriginPath(root);
    }

    private static List<String> listOriginPath(Node node) {
        List<String> labels = node.children().stream()
                .flatMap(child -> listOriginPath(child).stream())
                .toList();
        return node.origin() || !labels.isEmpty()
                ? Stream.concat(Stream.of(node.label()), labels.stream()).toList()
                : labels;
    }

    /** Returns the services whose counter additions the diagnosis shows. */
    public Set<String> findCountingServices() {
        return findServices(node -> node.kind() == Kind.COUNTER);
    }

    /** Returns the services whose retries the diagnosis shows in the failing run. */
    public Set<String> findRetryingServices() {
        return findServices(Node::isRetry);
    }

    private Set<String> findServices(Predicate<Node> filter) {
        Set<String> services = new TreeSet<>();
        if (root != null) {
            collectServices(root, "", filter, services);
        }
        return services;
    }

    private static void collectServices(Node node, String instance, Predicate<Node> filter, Set<String> services) {
        if (filter.test(node) && !instance.isEmpty()) {
            services.add(SpanNames.getServiceName(instance));
        }
        for (Node child : node.children()) {
            collectServices(child, node.kind() == Kind.CALL ? node.instance() : instance, filter, services);
        }
    }

    public enum Kind {
        STEP,
        CALL,
        COUNTER,
        CONDITION
    }

    /** What one run recorded for a span, in virtual time. */
    public record Observation(String result, long startMs, long endMs) {}

    /**
     * @param instance the callee of a call; otherwise empty
     * @param caller the service that made a call to a real service, or at the root the entry service; otherwise empty
     * @param request the method and path of such a call
     * @param failing null if only the passing run has the span
     * @param passing null if only the failing run has the span
     * @param faults the ids of the faults injected at this call
     * @param origin whether the finding's cause is this span
     * @param foldedCallCount the failing run's calls below this node that no child shows
     */
    public record Node(
            Kind kind,
            String label,
            String instance,
            @OptionalKey String caller,
            @OptionalKey String request,
            @Nullable Observation failing,
            @Nullable Observation passing,
            List<String> faults,
            String note,
            boolean origin,
            int foldedCallCount,
            List<Node> children) {
        /** Streams this node and its descendants, parents first. */
        public Stream<Node> streamSubtree() {
            return Stream.concat(Stream.of(this), children.stream().flatMap(Node::streamSubtree));
        }

        /** Returns whether the node is a message without a trace id. Its name begins with its instance. */
        boolean isMessage() {
            return !instance.isEmpty() && label.startsWith(instance + ".");
        }

        /** Returns who sent the {@code request} of this call, and to whom if it is a message. timeline.js does the same. */
        String describeRequest() {
            if (!isMessage()) {
                return caller + " sent " + request;
            }
            String service = SpanNames.getServiceName(instance);
            return label.contains(".receive")
                    ? service + " sent a message to " + caller
                    : caller + " sent " + (request.matches("TCP|SEND") ? "a message" : request) + " to " + service;
        }

        /** Returns whether the node stands for attempts of the failing run after the first. */
        @JsonIgnore
        public boolean isRetry() {
            return kind == Kind.CALL && failing != null && label.contains("@") && !label.endsWith("@1");
        }
    }
}
