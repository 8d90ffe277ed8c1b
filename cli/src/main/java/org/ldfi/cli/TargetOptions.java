package org.ldfi.cli;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.cli.mesh.LocalHostPool;
import org.ldfi.mesh.MeshLimits;
import org.ldfi.model.InputException;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;
import org.ldfi.targets.socket.SocketMeshFactory;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that choose a target. The mesh file follows the command's own positional parameters. */
public final class TargetOptions {
    private static final int MAX_NOISE_PERCENT = 20;

    @Parameters(index = "+", arity = "0..1", paramLabel = "MESH", description = "A mesh file, for the emulator.")
    private @Nullable Path meshFile;

    @Option(
            names = "--target-command",
            paramLabel = "CMD",
            description = "Instead of MESH, without --cluster: a shell command that speaks the target protocol.")
    private @Nullable String command;

    @Option(
            names = "--services",
            paramLabel = "FILE",
            description = "Instead of MESH, without --cluster: a services file, which describes real HTTP services.")
    private @Nullable Path servicesFile;

    @Option(
            names = "--experiment-timeout",
            paramLabel = "D",
            description = "How long --target-command may take for one experiment. Default: 5m.")
    private @Nullable Duration experimentTimeout;

    @Option(
            names = "--mesh-processes",
            paramLabel = "N",
            description = "Run MESH's service instances in N local processes that talk over sockets.")
    private @Nullable Integer meshProcessCount;

    @Option(
            names = "--evidence",
            paramLabel = "structured|plain",
            description =
                    "What the emulator reports of MESH. plain is only calls and counter accesses. Default: structured.")
    private EvidenceKind evidence = EvidenceKind.STRUCTURED;

    @Option(
            names = "--time-noise",
            paramLabel = "PERCENT",
            description = "With --evidence plain: misreport each delay by up to this much, from 0 to 20. Default: 0.")
    private int noisePercent;

    @Option(
            names = "--flow",
            paramLabel = "NAME",
            description =
                    "One of MESH's flows. Default: all of them for run, submit and validate; otherwise its only one.")
    private @Nullable String flowName;

    @Option(
            names = "--service-delay",
            paramLabel = "D",
            description =
                    "How late a response is under a service-delay fault. Default: MESH's service_delay_ms, or 10s.")
    private @Nullable Duration serviceDelay;

    /** The file is read once, since it may be a pipe. */
    private TargetSpec.@Nullable MeshText cachedMesh;

    /** What the emulator reports. */
    public enum EvidenceKind {
        STRUCTURED,
        PLAIN
    }

    /** Returns the factory of {@code spec} for a command that runs its experiments on this machine. */
    public TargetFactory createFactory(TargetSpec spec) {
        if (meshProcessCount == null) {
            return spec.createFactory();
        }
        if (!(spec instanceof TargetSpec.MeshText meshText)) {
            throw new InputException("--mesh-processes needs a MESH file, but the target is " + spec.describeSource());
        }
        return new SocketMeshFactory(
                meshText.parseMesh(), new LocalHostPool(meshProcessCount), SocketMeshFactory.DEFAULT_REPLY_TIMEOUT);
    }

    /** Refuses the options that cannot apply to a cluster. */
    public void checkForCluster() {
        if (meshProcessCount != null) {
            throw new InputException(
                    "--mesh-processes does not apply to a cluster; start 'ldfi mesh host' processes and list them with 'ldfi mesh register-hosts'");
        }
        if (experimentTimeout != null && command == null) {
            throw new InputException(
                    "--experiment-timeout needs --target-command; for a registered command, give it to 'ldfi cluster register-target'");
        }
    }

    /** Refuses the options that cannot apply to a campaign with several parts. */
    void checkForParts() {
        if (meshProcessCount != null) {
            throw new InputException(
                    "--mesh-processes runs one flow in one scope, with at most one given fault; select them with --flow, --scope and --given");
        }
    }

    /** Returns the chosen target, or null if the arguments name none. */
    public @Nullable TargetSpec findSpec() {
        if (experimentTimeout != null && experimentTimeout.isZero()) {
            throw new InputException("--experiment-timeout is 0; expected at least 1ms");
        }
        boolean isPlain = evidence == EvidenceKind.PLAIN;
        if (isPlain && (meshFile == null || meshProcessCount != null)) {
            throw new InputException("--evidence plain needs a MESH file, and does not go with --mesh-processes");
        }
        if (noisePercent < 0 || noisePercent > MAX_NOISE_PERCENT || (noisePercent > 0 && !isPlain)) {
            throw new InputException("--time-noise is " + noisePercent + "; expected 0 to " + MAX_NOISE_PERCENT
                    + ", with --evidence plain");
        }
        List<TargetSpec> specs = new ArrayList<>();
        if (meshFile == null && (flowName != null || serviceDelay != null)) {
            throw new InputException("--flow and --service-delay need a MESH file");
        }
        if (meshFile != null) {
            TargetSpec.MeshText mesh = cachedMesh == null ? readMesh(meshFile) : cachedMesh;
            cachedMesh = mesh;
            specs.add(isPlain ? new TargetSpec.PlainMesh(mesh, noisePercent) : mesh);
        }
        if (command != null) {
            specs.add(TargetSpec.Command.of(
                    command, Objects.requireNonNullElse(experimentTimeout, TargetSpec.Command.DEFAULT_TIMEOUT)));
        }
        if (servicesFile != null) {
            specs.add(TargetSpec.HttpServices.read(servicesFile));
        }
        if (specs.size() > 1) {
            throw new InputException("more than one target is given: "
                    + specs.stream().map(TargetSpec::describeSource).toList());
        }
        return specs.isEmpty() ? null : specs.get(0);
    }

    public TargetSpec readSpec() {
        TargetSpec spec = findSpec();
        if (spec == null) {
            throw new InputException(
                    "no target is given; expected a MESH file, --services FILE or --target-command CMD");
        }
        return spec;
    }

    private TargetSpec.MeshText readMesh(Path file) {
        if (serviceDelay != null && (serviceDelay.toMillis() < 1 || serviceDelay.toMillis() > MeshLimits.MAX_NUMBER)) {
            throw new InputException("--service-delay is " + serviceDelay.toMillis() + "ms; expected 1ms to "
                    + MeshLimits.MAX_NUMBER + "ms");
        }
        TargetSpec.MeshText spec =
                TargetSpec.MeshText.read(file, flowName, serviceDelay == null ? null : (int) serviceDelay.toMillis());
        if (spec.parseDocument().flows().get(0).version() == 1 && serviceDelay != null) {
            throw new InputException("--service-delay needs a mesh of version 2, but " + file + " has version 1");
        }
        return spec;
    }
}
