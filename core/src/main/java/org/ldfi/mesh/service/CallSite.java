package org.ldfi.mesh.service;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** A node of the call tree: one call step under one call path. Immutable. */
public final class CallSite {
    private final int index;
    private final String callPath;
    private final String endpointName;
    private final @Nullable String link;
    private final CallPlan call;
    private final CompiledEndpoint endpoint;
    private final List<CallSite> children;

    CallSite(
            int index,
            String callPath,
            @Nullable String link,
            CallPlan call,
            CompiledEndpoint endpoint,
            List<CallSite> children) {
        this.index = index;
        this.callPath = callPath;
        this.endpointName = call.getAction().getTarget();
        this.link = link;
        this.call = call;
        this.endpoint = endpoint;
        this.children = children;
    }

    /** Returns the index for {@link CompiledMesh#getCallSite}, which is equal in every process. */
    public int getIndex() {
        return index;
    }

    /** Returns the called service. */
    public CompiledService getService() {
        return endpoint.service();
    }

    /** Returns {@code CALLER>CALLEE}, or null for a call of the client. */
    public @Nullable String getLink() {
        return link;
    }

    /** Returns {@code SERVICE.ENDPOINT} of the callee. */
    public String getEndpointName() {
        return endpointName;
    }

    /** Returns the attributes that the callee's own steps test. */
    public Set<String> getTestedAttributes() {
        return endpoint.testedAttributes();
    }

    public String getCallPath() {
        return callPath;
    }

    CallPlan getCall() {
        return call;
    }

    CompiledEndpoint getEndpoint() {
        return endpoint;
    }

    /** Returns the call sites of the called endpoint, in the order of {@link CompiledEndpoint#calls}. */
    public List<CallSite> getChildren() {
        return children;
    }

    int computeFirstReplica(long seed) {
        Integer pinnedReplica = call.getAction().replica();
        if (pinnedReplica != null) {
            return pinnedReplica;
        }
        CRC32 checksum = new CRC32();
        checksum.update((seed + ":" + callPath).getBytes(StandardCharsets.UTF_8));
        return (int) (checksum.getValue() % getService().instanceNames().size());
    }
}
