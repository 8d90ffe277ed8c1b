package org.ldfi.mesh.service;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Request;
import org.ldfi.model.Span;

/** The message handlers of any number of service instances, for one run. Used by one thread at a time. */
public final class ServiceHost {
    private final CompiledMesh mesh;
    private final Request request;
    private final boolean hasMidRunCrash;
    private final Network network;
    private final Map<String, Instance> instances = new HashMap<>();
    private final int[] firstReplicas;
    private final Int2ObjectMap<Attempt> pendingAttempts = new Int2ObjectOpenHashMap<>();
    private final BitSet failedTelemetrySteps = new BitSet();
    private final BulkheadTable bulkheads = new BulkheadTable();
    private @Nullable Set<String> trueTests;

    /** {@code hasMidRunCrash} must be true if any request can come with crash points. */
    public ServiceHost(CompiledMesh mesh, long seed, Request request, boolean hasMidRunCrash, Network network) {
        this.hasMidRunCrash = hasMidRunCrash;
        this.mesh = mesh;
        this.request = request;
        this.network = network;
        firstReplicas = mesh.getFirstReplicas(seed);
    }

    /** Starts the handler of the called endpoint. */
    public void receiveRequest(RequestMessage message, CrashPoints crashPoints) {
        Instance instance = hasMidRunCrash
                ? instances.computeIfAbsent(message.getInstanceName(), name -> new Instance(name, network))
                : null;
        CallSite site = message.site();
        Scope scope = new Scope(
                this, site.getService().index(), message.attemptId(), site.getChildren(), instance, crashPoints);
        site.getEndpoint().handler().start(new RemoteParent(scope, message.attemptId()), 0, 0);
    }

    /** Starts the handler of {@code site} as the root of the run. Its response has {@link RequestMessage#NO_ATTEMPT}. */
    public void startIsolatedHandler(CallSite site) {
        Scope scope = new Scope(
                this, site.getService().index(), RequestMessage.NO_ATTEMPT, site.getChildren(), null, CrashPoints.NONE);
        site.getEndpoint().handler().start(new RemoteParent(scope, Span.NO_PARENT), 0, 0);
    }

    /** Ends the attempt, unless it has timed out. */
    public void receiveResponse(ResponseMessage message) {
        pendingAttempts.remove(message.attemptId()).acceptChildResult(0, message.result());
    }

    /** Records a truncated span for each span that a dead instance left open, after all work has ended. */
    public void recordTruncatedSpans() {
        instances.values().forEach(Instance::recordTruncatedSpans);
    }

    /** Replaces the results of the counter tests of the client or the isolated handler, unless the set is null. */
    public void forceTests(@Nullable Set<String> newTrueTests) {
        trueTests = newTrueTests;
    }

    @Nullable
    Set<String> getTrueTests() {
        return trueTests;
    }

    void registerAttempt(Attempt attempt, RequestMessage message) {
        pendingAttempts.put(attempt.spanId, attempt);
        if (mesh.hasBulkhead()) {
            bulkheads.registerAttempt(message);
        }
    }

    /** Returns the bulkheads. Only those of the client's host decide. */
    public BulkheadTable getBulkheads() {
        return bulkheads;
    }

    CompiledMesh getMesh() {
        return mesh;
    }

    Request getRequest() {
        return request;
    }

    Network getNetwork() {
        return network;
    }

    int getFirstReplica(CallSite site) {
        return firstReplicas[site.getIndex()];
    }

    /** Returns the mutable set of the client's failed steps, as indexes into the mesh's telemetry steps. */
    BitSet getFailedTelemetrySteps() {
        return failedTelemetrySteps;
    }
}
