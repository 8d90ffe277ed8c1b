package org.ldfi.mesh.service;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import org.ldfi.model.Request;

/** The message handlers of any number of service instances, for one run. Used by one thread at a time. */
public final class ServiceHost {
    private final CompiledMesh mesh;
    private final Request request;
    private final Network network;
    private final int[] firstReplicas;
    private final Int2ObjectMap<Attempt> pendingAttempts = new Int2ObjectOpenHashMap<>();
    private final BitSet failedTelemetrySteps = new BitSet();

    public ServiceHost(CompiledMesh mesh, long seed, Request request, Network network) {
        this.mesh = mesh;
        this.request = request;
        this.network = network;
        firstReplicas = mesh.getFirstReplicas(seed);
    }

    /** Starts the handler of the called endpoint. */
    public void receiveRequest(RequestMessage message) {
        CallSite site = message.site();
        Scope scope = new Scope(this, site.getService().index(), message.attemptId(), site.getChildren());
        site.getEndpoint().handler().start(new RemoteParent(scope, message.attemptId()), 0, 0);
    }

    /** Ends the attempt, unless it has timed out. */
    public void receiveResponse(ResponseMessage message) {
        pendingAttempts.remove(message.attemptId()).acceptChildResult(0, message.result());
    }

    void registerAttempt(Attempt attempt) {
        pendingAttempts.put(attempt.spanId, attempt);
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
