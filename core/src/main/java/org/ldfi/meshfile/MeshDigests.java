package org.ldfi.meshfile;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.MeshDocument;
import org.ldfi.model.Promises;
import org.ldfi.model.Request;
import tools.jackson.databind.json.JsonMapper;

/** Digests of the parts of a mesh that decide the behaviour of each service, and of the client. */
public final class MeshDigests {
    private MeshDigests() {}

    /** Returns the {@link Promises#serviceDigests} of {@code mesh}. */
    public static Map<String, String> computeDigests(Mesh mesh) {
        Map<String, Object> client =
                MeshWriter.toTree(new MeshDocument(List.of(mesh.withRequests(List.of(Request.EMPTY))), List.of()));
        Map<?, ?> services = (Map<?, ?>) client.getOrDefault("services", Map.of());
        client.remove("services");
        List<Object> network = List.of(mesh.version(), mesh.networkLatencyMs(), mesh.serviceDelayMs(), mesh.zones());
        Map<String, String> digests = new TreeMap<>();
        digests.put(Promises.CLIENT, computeDigest(List.of(network, client, mesh.listCriticalServices())));
        services.forEach((name, service) -> digests.put(name.toString(), computeDigest(List.of(network, service))));
        return digests;
    }

    private static String computeDigest(Object tree) {
        return UUID.nameUUIDFromBytes(JsonMapper.shared().writeValueAsBytes(tree))
                .toString();
    }
}
