package org.ldfi.mesh.emulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import org.ldfi.mesh.Action;
import org.ldfi.mesh.Expectation;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.service.CompiledMesh;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.InputException;
import org.ldfi.model.Probe;
import org.ldfi.model.Promises;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;

/**
 * Runs a mesh, and reports only what a proxy and a tracing agent would see: the root, attempts and handlers. Without
 * noise it declares the {@link Promises} that the mesh keeps, and so reports the accesses to counters too. Any number of
 * threads may share one instance.
 */
public final class PlainEmulator implements Target {
    private final Emulator emulator;
    private final RequestDigests digests;
    private final int noisePercent;
    private final Promises promises;

    /** Each reported delay is off by up to {@code noisePercent} percent. Equal experiments get equal noise. */
    public PlainEmulator(Mesh mesh, int noisePercent) {
        if (mesh.version() > 1) {
            throw new InputException("--evidence plain supports only a mesh of version 1");
        }
        CompiledMesh compiled = new CompiledMesh(mesh);
        this.emulator = new Emulator(compiled);
        this.digests = new RequestDigests(compiled);
        this.noisePercent = noisePercent;
        this.promises = noisePercent > 0
                ? Promises.NONE
                : new Promises(
                        true,
                        !hasRace(mesh),
                        compiled.listCounterNames(),
                        mesh.expectation().counters().stream()
                                .map(Expectation.CounterBound::counter)
                                .toList());
    }

    /** A race or a hedged call acts on which of its attempts ends first. */
    private static boolean hasRace(Mesh mesh) {
        List<Action> actions = new ArrayList<>();
        mesh.visitSteps(step -> actions.add(step.action()));
        return actions.stream()
                .anyMatch(action -> (action instanceof Action.Parallel parallel && parallel.isRace())
                        || (action instanceof Action.Call call && call.hedgeDelayMs() != null));
    }

    public Emulator getEmulator() {
        return emulator;
    }

    @Override
    public Evidence run(Experiment experiment) throws TargetException {
        SplittableRandom random = new SplittableRandom(
                Objects.hash(experiment.seed(), experiment.request().attributes(), experiment.faults()));
        return new PlainTrace(digests, experiment.request(), noisePercent, random)
                .convert(emulator.run(experiment))
                .withPromises(promises);
    }

    @Override
    public boolean offersProbes() {
        return noisePercent == 0;
    }

    @Override
    public Optional<List<Evidence>> runProbe(Probe probe) throws TargetException {

        SplittableRandom random = new SplittableRandom(0);
        List<Evidence> traces = new ArrayList<>(probe.sessions().size());
        for (Probe.Session session : probe.sessions()) {
            traces.add(new PlainTrace(digests, session.invocation().request(), noisePercent, random)
                    .convert(emulator.runSession(probe.seed(), session)));
        }
        return Optional.of(traces);
    }
}
