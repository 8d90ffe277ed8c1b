package org.ldfi.targets;

import java.util.List;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.mesh.emulator.PlainEmulator;
import org.ldfi.meshfile.MeshDigests;
import org.ldfi.model.Fault;
import org.ldfi.model.Request;
import org.ldfi.model.Target;

/** Gives every thread the same stateless emulator. */
final class EmulatorFactory implements TargetFactory {
    private final Mesh mesh;
    private final Emulator emulator;
    private final Target target;

    EmulatorFactory(Mesh mesh) {
        this.mesh = mesh;
        this.emulator = new Emulator(mesh, MeshDigests.computeDigests(mesh));
        this.target = emulator;
    }

    /** The targets report plain evidence, with each delay off by up to {@code noisePercent} percent. */
    EmulatorFactory(Mesh mesh, int noisePercent) {
        PlainEmulator plain = new PlainEmulator(mesh, noisePercent);
        this.mesh = mesh;
        this.emulator = plain.getEmulator();
        this.target = plain;
    }

    @Override
    public Target openTarget() {
        return target;
    }

    @Override
    public List<Request> getRequests() {
        return mesh.requests();
    }

    @Override
    public void checkFault(Fault fault) {
        emulator.checkFault(fault);
    }
}
