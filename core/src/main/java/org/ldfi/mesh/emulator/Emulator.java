package org.ldfi.mesh.emulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.service.CompiledMesh;
import org.ldfi.mesh.service.CrashPoints;
import org.ldfi.mesh.service.RequestMessage;
import org.ldfi.mesh.service.ResponseMessage;
import org.ldfi.mesh.service.ServiceHost;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.InputException;
import org.ldfi.model.LimitExceededException;
import org.ldfi.model.Probe;
import org.ldfi.model.Promises;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;

/** Runs a mesh in this process. It keeps no state between runs, so any number of threads may share one instance. */
public final class Emulator implements Target {
    private final CompiledMesh mesh;
    private final Map<String, String> serviceDigests;

    public Emulator(Mesh mesh) {
        this(new CompiledMesh(mesh));
    }

    /** Creates an emulator whose evidence has {@code serviceDigests}, as {@link Promises} defines them. */
    public Emulator(Mesh mesh, Map<String, String> serviceDigests) {
        this(new CompiledMesh(mesh), serviceDigests);
    }

    Emulator(CompiledMesh mesh) {
        this(mesh, Map.of());
    }

    private Emulator(CompiledMesh mesh, Map<String, String> serviceDigests) {
        this.serviceDigests = serviceDigests;
        this.mesh = mesh;
    }

    @Override
    public Evidence run(Experiment experiment) throws TargetException {
        Evidence evidence =
                VirtualNetwork.runExperiment(mesh, experiment, (network, localHost) -> new InProcessHosts(localHost));
        return evidence.withPromises(evidence.promises().withServiceDigests(serviceDigests));
    }

    @Override
    public boolean offersProbes() {
        return true;
    }

    @Override
    public Optional<List<Evidence>> runProbe(Probe probe) throws TargetException {
        List<Evidence> traces = new ArrayList<>();
        for (Probe.Session session : probe.sessions()) {
            traces.add(runSession(probe.seed(), session));
        }
        return Optional.of(traces);
    }

    Evidence runSession(long seed, Probe.Session session) throws TargetException {
        try {
            return VirtualNetwork.runSession(mesh, seed, session);
        } catch (SpanLimitException exception) {
            throw new LimitExceededException("a probe exceeds " + exception.getMessage());
        }
    }

    /**
     * Checks a fault that a user typed; {@link #run} ignores a fault that it never reaches.
     *
     * @throws InputException if no run of the mesh can reach {@code fault}
     */
    public void checkFault(Fault fault) {
        mesh.checkFault(fault);
    }

    record InProcessHosts(ServiceHost host) implements Hosts {
        @Override
        public void deliverRequest(RequestMessage request, CrashPoints crashPoints) {
            host.receiveRequest(request, crashPoints);
        }

        @Override
        public void deliverResponse(ResponseMessage response) {
            host.receiveResponse(response);
        }

        @Override
        public long runCurrentTime() {
            return EventQueue.NEVER;
        }

        @Override
        public void collectSpans() {
            // The host has recorded its spans in the network directly.
        }
    }
}
