package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.ldfi.cli.CommandResult.runLdfi;
import static org.ldfi.cli.Examples.CHECKOUT_COMMAND;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.campaign.proto.PinnedTarget;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.TargetRegistry;
import org.ldfi.cluster.node.SpecTargetProvider;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.StopReason;
import org.ldfi.targets.TargetSpec;

/** A cluster gives no verdict from the results of two builds. */
@Timeout(600)
class ClusterBuildsIT {
    private static final String CORRECT_COMMAND = CHECKOUT_COMMAND + " --idempotent";

    private static Shell shell;
    private static Path cluster;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster(@TempDir Path root) throws Exception {
        shell = Shell.createInCheckout(root);
        cluster = root.resolve("cluster");
        shell.runCommand("ldfi cluster up --dir cluster --coordinators 1 --workers 1")
                .assertExitCode(ExitCode.OK);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        shell.runCommand("ldfi cluster down --dir cluster").assertExitCode(ExitCode.OK);
    }

    @Test
    void theVerdictOfACampaignThatFinishedWithoutItsClientIsNotRepeated() throws IOException {
        registerTarget("finished", "--target-command", CORRECT_COMMAND);
        runCampaign("finished").assertExitCode(ExitCode.OK);
        // An interrupted client leaves only the manifest.
        Path finished = Files.move(getOutput(), directory.resolve("finished"));
        Files.copy(
                finished.resolve("campaign.json"),
                Files.createDirectory(getOutput()).resolve("campaign.json"));

        runCampaign("finished").assertRefused("has finished", "export");
    }

    @Test
    void registrationOfAnEditedServicesFileIsRefused() throws IOException {
        String text = "{version: 1, services: {shop: {start: sleep %d}}, request: {service: shop, path: /}}";
        Path file = Files.writeString(directory.resolve("services.yaml"), text.formatted(1));
        registerTarget("edited", "--services", file.toString());
        Files.writeString(file, text.formatted(2));
        var workerResolver = SpecTargetProvider.forCluster(new TargetRegistry(new ClusterDirectory(cluster)))
                .resolver();
        PinnedTarget target = PinnedTarget.newBuilder().setName("edited").build();

        runLdfi("submit", "--cluster", cluster, "--target", "edited").assertRefused("has changed", "register-target");
        assertThatThrownBy(() -> workerResolver.apply(target)).hasMessageContaining("has changed");

        registerTarget("edited", "--services", file.toString());
        assertThat(workerResolver.apply(target)).isEqualTo(TargetSpec.HttpServices.read(file));
    }

    @Test
    void aRepeatedSubmissionWithResumeNamesTheFinishedCampaign() {
        registerTarget("retried", "--target-command", CORRECT_COMMAND);
        Object[] arguments = {
            "submit", "--cluster", cluster, "--target=retried", "--max-faults=1", "--key=job", "--resume"
        };
        String id = runLdfi(arguments).assertExitCode(ExitCode.OK).out().strip();
        awaitStatus(id, "no-bug");

        assertThat(runLdfi(arguments).assertExitCode(ExitCode.OK).out().strip()).isEqualTo(id);
    }

    @Test
    void theTimeoutOfARegisteredCommandBelongsToItsRegistration() {
        registerTarget("timed", "--target-command", CORRECT_COMMAND, "--experiment-timeout=10m");

        runCampaign("timed", "--experiment-timeout=20m").assertRefused("--experiment-timeout", "register-target");
    }

    @Test
    void aCampaignWithoutAVersionDoesNotResume() {
        registerTarget("unversioned", "--target-command", CORRECT_COMMAND + " | sed -u 's/\"version\"/\"ignored\"/'");
        runCampaign("unversioned", "--max-experiments=1").assertExitCode(ExitCode.INCOMPLETE);

        runCampaign("unversioned").assertRefused("no version");
    }

    /** The missing worker withholds the verdict, so the campaign still runs when the command is repeated. */
    @Test
    void aRunningCampaignWithoutAVersionDoesNotResume() throws Exception {
        registerTarget("detached", "--target-command", CORRECT_COMMAND + " | sed -u 's/\"version\"/\"ignored\"/'");
        runLdfi("cluster", "set-min-workers", "--dir", cluster, 2).assertExitCode(ExitCode.OK);
        Process client = shell.createBuilder(
                        "exec ldfi run --cluster cluster --target detached --max-faults=1 -o " + getOutput())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try (ClusterConnection connection = new ClusterConnection(cluster)) {
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> connection.getClient().listCampaigns().stream()
                            .anyMatch(summary ->
                                    summary.getTargetName().equals("detached") && summary.getExperimentCount() > 0));
            client.destroyForcibly().waitFor();

            runCampaign("detached", "--max-duration=1m").assertRefused("is still running", "no version", "wait");
        } finally {
            client.destroyForcibly();
            runLdfi("cluster", "set-min-workers", "--dir", cluster, 1).assertExitCode(ExitCode.OK);
        }
    }

    @ParameterizedTest
    @CsvSource({"first, COMPLETE", "second, MIXED_VERSIONS"})
    void aCampaignWithAVersionResumesOnlyOverUnchangedFiles(String content, StopReason expectedReason)
            throws IOException {
        Path file = Files.writeString(directory.resolve("topology.json"), "first");
        registerTarget(content, "--target-command", "TOPOLOGY=" + file + " " + CORRECT_COMMAND);
        runCampaign(content, "--max-experiments=1").assertExitCode(ExitCode.INCOMPLETE);

        Files.writeString(file, content);
        runCampaign(content);

        assertThat(CampaignDirectory.open(getOutput()).readResult().stopReason())
                .isEqualTo(expectedReason);
    }

    @Test
    void aStalledCampaignContinuesOnceItsVersionIsDeployed() throws IOException {
        // The command does not name this file, so only the version shows the deployment.
        Path flags = Files.writeString(directory.resolve("flags"), "");
        Path script = Files.writeString(directory.resolve("target.sh"), CHECKOUT_COMMAND + " $(cat " + flags + ")");
        registerTarget("deployed", "--target-command", "sh " + script);
        String id = runLdfi(
                        "submit",
                        "--cluster",
                        cluster,
                        "--target=deployed",
                        "--max-faults=1",
                        "--target-version=checkout-idempotent")
                .assertExitCode(ExitCode.OK)
                .out()
                .strip();
        awaitStatus(id, "reports version 'checkout'");

        Files.writeString(flags, "--idempotent");

        awaitStatus(id, "no-bug");
    }

    @ParameterizedTest
    @CsvSource({"mesh, examples/example.yaml", "services, --services=examples/tutorial/services.yaml"})
    void aClientWithoutTheRegistrationDoesNotGuessIt(String name, String target) throws IOException {
        registerTarget(name, target);
        Files.createDirectory(directory.resolve("tls"));
        for (String file : List.of("cluster.json", "tls/ca.crt", "tls/client.crt", "tls/client.key")) {
            Files.copy(cluster.resolve(file), directory.resolve(file));
        }
        Path requests = Files.writeString(directory.resolve("requests.jsonl"), "{}\n");

        runLdfi("submit", "--cluster", directory, "--target", name, "--requests", requests, "--max-faults=0")
                .assertRefused("targets/" + name + ".json");
    }

    private static void awaitStatus(String id, String expectedText) {
        await().atMost(Duration.ofMinutes(2))
                .pollInterval(Duration.ofMillis(500))
                .untilAsserted(() -> assertThat(
                                runLdfi("status", id, "--cluster", cluster).out())
                        .contains(expectedText));
    }

    private static void registerTarget(String name, String... target) {
        runLdfi(Stream.concat(
                                Stream.of("cluster", "register-target", "--dir", cluster, "--name", name),
                                Stream.of(target))
                        .toArray())
                .assertExitCode(ExitCode.OK);
    }

    private CommandResult runCampaign(String name, String... options) {
        return runLdfi(Stream.concat(
                        Stream.of("run", "--cluster", cluster, "--target", name, "--max-faults=1", "-o", getOutput()),
                        Stream.of(options))
                .toArray());
    }

    private Path getOutput() {
        return directory.resolve("output");
    }
}
