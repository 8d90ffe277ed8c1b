package org.ldfi.targets.socket;

import java.time.Duration;
import java.util.List;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.service.CompiledMesh;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Fault;
import org.ldfi.model.Request;
import org.ldfi.model.Target;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.socket.proto.LoadMesh;

/** Opens targets that run a mesh on the hosts of a pool, which it closes. Their evidence equals the emulator's. */
public final class SocketMeshFactory implements TargetFactory {
    /** A host that is silent for this long counts as dead. */
    public static final Duration DEFAULT_REPLY_TIMEOUT = Duration.ofSeconds(30);

    private final CompiledMesh mesh;
    private final LoadMesh load;
    private final HostPool pool;
    private final Duration replyTimeout;

    public SocketMeshFactory(Mesh mesh, HostPool pool, Duration replyTimeout) {

        this.mesh = new CompiledMesh(mesh);
        this.pool = pool;
        this.replyTimeout = replyTimeout;
        // Each run brings its own request.
        Mesh hostedMesh = mesh.withRequests(List.of(Request.EMPTY));
        load = LoadMesh.newBuilder()
                .setProtocolVersion(Messages.PROTOCOL_VERSION)
                .setMeshText(MeshFile.formatYaml(hostedMesh))
                .build();
    }

    @Override
    public Target openTarget() {
        return new SocketTarget(mesh, load, pool, replyTimeout);
    }

    @Override
    public List<Request> getRequests() {
        return mesh.getMesh().requests();
    }

    @Override
    public void checkFault(Fault fault) {
        mesh.checkFault(fault);
    }

    @Override
    public void close() {
        pool.close();
    }
}
