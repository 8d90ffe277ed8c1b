package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ldfi.cli.CommandResult.runLdfi;
import static org.ldfi.cli.PartEquivalenceTest.describePart;
import static org.ldfi.cli.PartEquivalenceTest.findPart;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.ClientService;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.ExportRequest;
import org.ldfi.campaign.proto.SubmitRequest;
import org.ldfi.cluster.embedded.EmbeddedCluster;
import org.ldfi.model.CapacityException;
import org.ldfi.model.InputException;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.report.store.StopReason;
import org.ldfi.report.store.UnfinishedRun;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs campaigns on a coordinator whose calls fail, as those of a shared cluster do. */
@Timeout(300)
class CampaignDriverTest {
    private static final PrintWriter DISCARDED = new PrintWriter(Writer.nullWriter());
    private static final long DURATION_MS = 3_600_000;

    @TempDir
    Path directory;

    private final AtomicLong elapsedMs = new AtomicLong();
    private EmbeddedCluster cluster;
    private Path mesh;
    private Path output;

    /** Stands between the driver and the coordinator. It may throw, and may or may not make the call. */
    private interface Interceptor {
        CompletableFuture<?> interceptCall(Object request, Supplier<CompletableFuture<?>> call);
    }

    /** The end of the client's process. */
    private static final class KillException extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }

    @Command
    private static final class Arguments {
        @Mixin
        OutputOptions outputOptions;

        @Mixin
        SubmissionOptions submissionOptions;
    }

    private record Host(CampaignClient client, Path directory) implements CampaignHost {
        @Override
        public CampaignClient getClient() {
            return client;
        }

        @Override
        public boolean isShared() {
            return true;
        }

        @Override
        public boolean canRecover() {
            return true;
        }

        @Override
        public UnfinishedRun describeRun() {
            return UnfinishedRun.ofCluster(directory);
        }

        @Override
        public CampaignManifest createManifest(CampaignDefinition definition) {
            return Manifests.createManifest(definition);
        }
    }

    @BeforeEach
    void startCluster() throws IOException {
        Path stateDirectory = directory.resolve("cluster");
        EmbeddedTarget emulators = new EmbeddedTarget.Emulators(baselinePath -> {
            throw new UnsupportedOperationException();
        });
        cluster = EmbeddedCluster.open(stateDirectory, 2, emulators.createProvider(stateDirectory));
        mesh = Files.writeString(directory.resolve("mesh.yaml"), CampaignPartsTest.MESH);
        output = directory.resolve("output");
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    private CampaignClient createClient(Interceptor interceptor) {
        ClientService service = (ClientService) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ClientService.class},
                (proxy, method, parameters) -> interceptor.interceptCall(parameters[0], () -> {
                    try {
                        return (CompletableFuture<?>) method.invoke(cluster.getClient(), parameters);
                    } catch (ReflectiveOperationException e) {
                        throw new LinkageError(method.getName(), e);
                    }
                }));
        return new CampaignClient(service, Duration.ZERO);
    }

    private int runCampaign(Interceptor interceptor, String... options) {
        Arguments arguments = CommandLine.populateCommand(
                new Arguments(),
                Stream.concat(Stream.of(mesh.toString(), "--workers=2", "--output=" + output), Stream.of(options))
                        .toArray(String[]::new));
        Host host = new Host(createClient(interceptor), directory.resolve("absent"));
        RunDeadline deadline = new RunDeadline(DURATION_MS, elapsedMs::get);
        try (EmbeddedTarget target = arguments.submissionOptions.openLocalTarget(DISCARDED)) {
            CampaignPlan plan =
                    target.createPlan(arguments.outputOptions.getReportOptions().getBaselinePath());
            try (CampaignOutput campaignOutput = arguments.outputOptions.openOutput(
                    path -> plan.createLayout(path, host::createManifest), deadline)) {
                CampaignDriver driver = new CampaignDriver(plan, campaignOutput, host, deadline, DISCARDED);
                try {
                    driver.runParts();
                } catch (UnavailableException e) {
                    return driver.publishOutage("no leader", DISCARDED);
                }
                return campaignOutput.publishResult(DISCARDED);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void killsOutagesAndRefusalsChangeNoAnswer(long seed) throws IOException {
        GeneratedFlow flow = GeneratedFlow.generateFlow(seed);
        Path reference = directory.resolve("reference");
        int expectedExitCode = runLdfi("run", Files.writeString(mesh, flow.alone()), "--output", reference)
                .exitCode();

        for (String text : new String[] {flow.alone(), flow.divided()}) {
            Files.writeString(mesh, text);
            output = directory.resolve("output-" + text.length());
            Random random = new Random(seed);
            AtomicInteger faultCount = new AtomicInteger(6);
            Interceptor interceptor = (request, call) -> {
                if (random.nextInt(3) > 0 || faultCount.getAndDecrement() <= 0) {
                    return call.get();
                }
                int kind = random.nextInt(3);
                if (kind == 0 && request instanceof SubmitRequest) {
                    throw new CapacityException("100 campaigns are running");
                }
                // The coordinator may have executed a call whose reply is lost.
                if (random.nextBoolean()) {
                    call.get().join();
                }
                throw kind == 1 ? new KillException() : new UnavailableException("no leader");
            };

            assertThat(runUntilFinished(interceptor)).isEqualTo(expectedExitCode);
            assertThat(describePart(findPart(output))).isEqualTo(describePart(findPart(reference)));
            assertThat(PartsDirectory.listCampaigns(output))
                    .hasSize(text.equals(flow.alone()) ? 1 : 2)
                    .allMatch(CampaignDirectory::isComplete);
        }
    }

    private int runUntilFinished(Interceptor interceptor) {
        try {
            return runCampaign(interceptor);
        } catch (KillException e) {
            return runUntilFinished(interceptor);
        }
    }

    @Test
    void partThatAnOutageOrAFullClusterRefusesStartsLater() {
        AtomicInteger submissionCount = new AtomicInteger();

        int exitCode = runCampaign(
                (request, call) -> switch (request instanceof SubmitRequest ? submissionCount.incrementAndGet() : 0) {
                    case 3 -> throw new UnavailableException("no leader");
                    case 5 -> throw new CapacityException("100 campaigns are running");
                    default -> call.get();
                });

        assertThat(exitCode).isEqualTo(ExitCode.FINDINGS);
        assertThat(PartsDirectory.listCampaigns(output)).hasSize(5).allMatch(CampaignDirectory::isComplete);
    }

    @Test
    void rerunWaitsForAFullCluster() {
        runCampaign((request, call) -> call.get(), "--flow=browse");
        AtomicBoolean isFull = new AtomicBoolean(true);
        CampaignClient client = createClient((request, call) -> {
            if (request instanceof SubmitRequest && isFull.getAndSet(false)) {
                throw new CapacityException("100 campaigns are running");
            }
            return call.get();
        });
        FindingRecord finding = findPart(output).readResult().findings().get(0);

        assertThat(new ClusterRerunner(client, client.getDefinition(1), null, () -> DURATION_MS, DISCARDED)
                        .rerunExperiments(List.of(finding.toExperiment())))
                .anyMatch(rerun -> rerun.findingId().equals(finding.id()));
    }

    @Test
    void outageUntilTheDeadlineKeepsTheFindingsThatWereSeen() {
        int exitCode = runCampaign((request, call) -> {
            if (request instanceof ExportRequest) {
                elapsedMs.set(DURATION_MS);
                throw new UnavailableException("no leader");
            }
            return call.get();
        });

        assertThat(exitCode).isEqualTo(ExitCode.FINDINGS);
        assertThat(PartsDirectory.listCampaigns(output))
                .hasSize(2)
                .allMatch(part -> part.readResult().stopReason() == StopReason.CLUSTER_UNAVAILABLE);
        assertThat(runLdfi("show", output).out()).contains("INCOMPLETE: no verdict for 5 of 5 parts; 1 problem so far");
    }

    @Test
    void resumeThatEndsEarlyExportsThePartsOfTheKilledCommand() {
        assertThatThrownBy(() -> runCampaign((request, call) -> {
                    if (request instanceof ExportRequest) {
                        throw new KillException();
                    }
                    return call.get();
                }))
                .isInstanceOf(KillException.class);
        elapsedMs.set(DURATION_MS);

        runCampaign((request, call) -> call.get());

        assertThat(PartsDirectory.listCampaigns(output)).hasSize(2);
    }

    @Test
    void clusterThatIsFullUntilTheDeadlineGivesAnIncompleteResult() {
        int exitCode = runCampaign(
                (request, call) -> {
                    elapsedMs.set(DURATION_MS);
                    throw new CapacityException("100 campaigns are running");
                },
                "--flow=browse");

        assertThat(exitCode).isEqualTo(ExitCode.INCOMPLETE);
        assertThat(output.resolve("result.json")).content().contains("max-duration", "100 campaigns are running");
    }

    @Test
    void noPartStartsAfterACancellationUntilTheCommandIsRepeated() {
        CampaignClient client = new CampaignClient(cluster.getClient());
        AtomicBoolean isCancelled = new AtomicBoolean();

        runCampaign((request, call) -> {
            if (request instanceof ExportRequest export && !isCancelled.getAndSet(true)) {
                client.cancelGroup(export.getCampaignId());
            }
            return call.get();
        });

        assertThat(client.listCampaigns()).hasSize(2);
        assertThat(runLdfi("show", output).out()).contains("INCOMPLETE", "cancelled before 3 parts started");
        runCampaign((request, call) -> call.get());
        assertThat(PartsDirectory.listCampaigns(output)).hasSize(5).allMatch(CampaignDirectory::isComplete);
    }

    @Test
    void failedCommandsLeaveTheReports() throws IOException {
        runCampaign((request, call) -> call.get(), "--max-experiments=1");
        String result = Files.readString(output.resolve("result.json"));

        assertThatThrownBy(() -> runCampaign((request, call) -> {
                    throw new InputException("the submission is refused");
                }))
                .hasMessage("the submission is refused");
        Path nodes = Files.createDirectory(directory.resolve("nodes"));
        UnfinishedRun.ofCluster(nodes).write(output);
        runLdfi("report", output).assertExitCode(ExitCode.BAD_INPUT);

        assertThat(output.resolve("result.json")).hasContent(result);
        assertThat(output.resolve("report.html")).isNotEmptyFile();
    }

    @ParameterizedTest
    @ValueSource(strings = {"--scope=instances", "--flow=play --scope=instances"})
    void retryInAnOutageKeepsTheLocationOfTheInterruptedRun(String options) {
        assertThatThrownBy(() -> runCampaign(
                        (request, call) -> {
                            if (request instanceof SubmitRequest) {
                                return call.get();
                            }
                            throw new KillException();
                        },
                        options.split(" ")))
                .isInstanceOf(KillException.class);
        UnfinishedRun interrupted = UnfinishedRun.find(output).orElseThrow();
        elapsedMs.set(DURATION_MS);

        int exitCode = runCampaign(
                (request, call) -> CompletableFuture.failedFuture(new UnavailableException("no leader")),
                options.split(" "));

        assertThat(exitCode).isEqualTo(ExitCode.INCOMPLETE);
        assertThat(UnfinishedRun.find(output)).contains(interrupted);
    }

    @Test
    void finishedPartsGetTheirReportsWhileTheOthersRun() throws IOException {
        runLdfi("run", mesh, "--scope=instances", "--output", output);
        Path finishedReport = output.resolve("parts/play.instances/report.html");
        Files.delete(finishedReport);
        Files.delete(output.resolve("parts/browse.instances/result.json"));
        AtomicBoolean hadReport = new AtomicBoolean();

        runCampaign(
                (request, call) -> {
                    hadReport.set(Files.exists(finishedReport));
                    return call.get();
                },
                "--scope=instances");

        assertThat(hadReport).as("at the last call of the coordinator").isTrue();
    }

    @Test
    void unchangedReportOfAFinishedPartIsNotReplaced() throws IOException {
        runLdfi("run", mesh, "--scope=instances", "--output", output);
        Path report = output.resolve("parts/play.instances/junit.xml");
        Path link = Files.createLink(directory.resolve("link"), report);
        Files.setLastModifiedTime(report, FileTime.fromMillis(0));
        Path damaged = Files.writeString(output.resolve("parts/play.instances/summary.md"), "damaged");
        Files.delete(output.resolve("parts/browse.instances/result.json"));

        runCampaign((request, call) -> call.get(), "--scope=instances");

        assertThat(Files.isSameFile(report, link)).isTrue();
        assertThat(Files.getLastModifiedTime(report).toMillis()).isPositive();
        assertThat(damaged).content().doesNotContain("damaged");
    }

    @Test
    void partOfAResumeStoresTheWarmStartOfItsLoggedDefinition() {
        Path monday = directory.resolve("monday");
        runLdfi("run", mesh, "--scope=instances", "--no-probes", "--output", monday);
        assertThatThrownBy(() -> runCampaign(
                        (request, call) -> {
                            if (request instanceof SubmitRequest) {
                                return call.get();
                            }
                            throw new KillException();
                        },
                        "--scope=instances",
                        "--no-probes",
                        "--baseline=" + monday))
                .isInstanceOf(KillException.class);

        runCampaign((request, call) -> call.get(), "--scope=instances", "--no-probes");

        assertThat(findPart(output).readManifest().options().warmStart()).isNotEmpty();
        runLdfi(
                        "run",
                        mesh,
                        "--scope=instances",
                        "--no-probes",
                        "--baseline",
                        output,
                        "--output",
                        directory.resolve("wednesday"))
                .assertExitCode(ExitCode.FINDINGS);
    }
}
