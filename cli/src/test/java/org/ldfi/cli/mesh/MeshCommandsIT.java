package org.ldfi.cli.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cli.CommandResult;
import org.ldfi.cli.ExitCode;
import org.ldfi.mesh.Mesh;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Target;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.socket.SocketMeshFactory;

class MeshCommandsIT {
    private static String executeCommand(int expectedExitCode, Object... arguments) {
        return CommandResult.runLdfi(arguments).assertExitCode(expectedExitCode).out();
    }

    private static List<ProcessHandle> findHostProcesses() {
        return ProcessHandle.current()
                .children()
                .filter(child -> child.info().command().orElse("").endsWith("java"))
                .toList();
    }

    @Test
    void campaignOnHostProcessesGivesTheExpectedSets(@TempDir Path directory) throws Exception {
        String output = directory.resolve("output").toString();
        List<ProcessHandle> earlierProcesses = findHostProcesses();

        executeCommand(
                ExitCode.FINDINGS,
                "run",
                "examples/example.yaml",
                "--mesh-processes=3",
                "--workers=4",
                "--output",
                output);

        assertThat(executeCommand(ExitCode.OK, "fault-sets", output))
                .isEqualTo(Files.readString(Path.of("examples/expected/example.seed1.request0.k3.txt")));
        assertThat(findHostProcesses()).isSubsetOf(earlierProcesses);
    }

    @Test
    void killedHostsAreReplaced() throws Exception {
        Mesh mesh = MeshFile.read(Path.of("examples/example.yaml"));
        Experiment experiment = new Experiment(1, mesh.requests().get(0), FaultSet.EMPTY);
        List<ProcessHandle> earlierProcesses = findHostProcesses();
        try (TargetFactory factory =
                        new SocketMeshFactory(mesh, new LocalHostPool(2), SocketMeshFactory.DEFAULT_REPLY_TIMEOUT);
                Target target = factory.openTarget()) {
            Evidence evidence = target.run(experiment);
            List<ProcessHandle> hosts = findHostProcesses().stream()
                    .filter(process -> !earlierProcesses.contains(process))
                    .toList();
            assertThat(hosts).hasSize(2);
            for (ProcessHandle host : hosts) {
                host.destroyForcibly();
                host.onExit().join();
            }

            assertThat(target.run(experiment)).isEqualTo(evidence);
        }
    }

    @Test
    void campaignIsIncompleteIfItsHostsKeepDying(@TempDir Path directory) throws Exception {
        List<ProcessHandle> earlierProcesses = findHostProcesses();
        FutureTask<CommandResult> run = new FutureTask<>(() -> CommandResult.runLdfi(
                "run",
                "examples/example.yaml",
                "--mesh-processes=1",
                "--workers=1",
                "--output",
                directory.resolve("output")));
        new Thread(run).start();

        Awaitility.await()
                .pollInterval(Duration.ofMillis(10))
                .atMost(Duration.ofMinutes(5))
                .until(() -> {
                    findHostProcesses().stream()
                            .filter(process -> !earlierProcesses.contains(process))
                            .forEach(ProcessHandle::destroyForcibly);
                    return run.isDone();
                });

        assertThat(run.get().assertExitCode(ExitCode.INCOMPLETE).err()).contains("the target cannot run");
    }

    @Test
    void generatedMeshIsValidAndHasTheRequestedSize() {
        String yaml = executeCommand(
                ExitCode.OK, "mesh", "generate", "--shape=deep", "--services=60", "--points=900", "--request-count=7");

        Mesh mesh = MeshFile.parse(yaml, "generated");
        assertThat(mesh.services()).hasSize(60);
        assertThat(mesh.requests()).hasSize(7);
    }

    @Test
    void invalidHostOptionsAreRefused(@TempDir Path directory) {
        CommandResult.runLdfi("inject", "examples/example.yaml", "--mesh-processes=0")
                .assertRefused("from 1 to 256");
        CommandResult.runLdfi("inject", "--target-command=cat", "--mesh-processes=2")
                .assertRefused("needs a MESH file");
        CommandResult.runLdfi("mesh", "host", "--dir", directory, "--listen=7450")
                .assertRefused("expected HOST:PORT");
        CommandResult.runLdfi("mesh", "host", "--dir", directory).assertRefused("ca.crt");
        CommandResult.runLdfi("mesh", "register-hosts", "--dir", directory).assertRefused("or --none");
    }
}
