package org.ldfi.mesh.service;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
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

    int computeFirstReplica(long seed, int meshVersion) {
        Integer pinnedReplica = call.getAction().replica();
        if (pinnedReplica != null) {
            return pinnedReplica;
        }
        byte[] key = (seed + ":" + callPath).getBytes(StandardCharsets.UTF_8);
        int replicaCount = getService().instanceNames().size();
        if (meshVersion == 1) {
            CRC32 checksum = new CRC32();
            checksum.update(key);
            return (int) (checksum.getValue() % replicaCount);
        }
        return seed == 0 ? 0 : (int) Long.remainderUnsigned(computeSha256Prefix(key), replicaCount);
    }

    private static long computeSha256Prefix(byte[] key) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(key))
                    .getLong();
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("every Java runtime provides SHA-256", exception);
        }
    }
}
