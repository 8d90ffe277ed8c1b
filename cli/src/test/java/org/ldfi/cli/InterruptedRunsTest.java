package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;
import static org.ldfi.cli.Examples.EXAMPLE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.Definitions;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.cluster.embedded.EmbeddedCluster;
import org.ldfi.model.Evidence;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignDirectoryWriter;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.UnfinishedRun;
import org.ldfi.report.store.VersionedJson;
import org.ldfi.solver.SearchOptions;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;
import tools.jackson.databind.JsonNode;

class InterruptedRunsTest {
    @TempDir
    Path output;

    @Test
    void reportOfARunWithoutAResultShowsItsFindings() throws IOException {
        CampaignResult expected = runCampaign(10_000);
        Files.delete(output.resolve("result.json"));
        byte[] log = Files.readAllBytes(output.resolve("state/log"));

        runLdfi("report", output).assertExitCode(ExitCode.FINDINGS);

        assertThat(CampaignDirectory.open(output).readResult().findings()).isEqualTo(expected.findings());
        assertThat(output.resolve("state/log")).hasBinaryContent(log);
    }

    @Test
    void reportOfAnInterruptedResumeDoesNotRepeatTheEarlierResult() {
        CampaignResult earlier = runCampaign(1);
        runCampaign(5);
        CampaignDirectory directory = CampaignDirectory.open(output);
        try (CampaignDirectoryWriter writer = CampaignDirectoryWriter.open(output, directory.readManifest())) {
            writer.replaceResult(earlier);
            writer.recordRun(UnfinishedRun.of(UnfinishedRun.ResultLocation.EMBEDDED_LOG));
        }

        runLdfi("report", output).assertExitCode(ExitCode.FINDINGS);

        assertThat(directory.readResult().experimentCount()).isEqualTo(5);
    }

    @Test
    void aResumeThatCannotOpenItsLogKeepsTheReports() throws IOException {
        CampaignResult earlier = runCampaign(5);
        byte[] log = Files.readAllBytes(output.resolve("state/log"));
        log[log.length / 2] ^= 1;
        Files.write(output.resolve("state/log"), log);

        runLdfi("run", EXAMPLE, "--max-faults", 1, "--search", "whole-run", "-o", output)
                .assertExitCode(ExitCode.BAD_INPUT);

        assertThat(output.resolve("report.html")).isNotEmptyFile();
        runLdfi("report", output).assertExitCode(ExitCode.FINDINGS);
        assertThat(CampaignDirectory.open(output).readResult()).isEqualTo(earlier);
    }

    @Test
    @Timeout(300)
    void reportsShowAStoredFailureThatIsNoFindingYet() throws Exception {
        TargetSpec spec = TargetSpec.MeshText.read(EXAMPLE);
        Set<FaultSet> failedSets = ConcurrentHashMap.newKeySet();
        CountDownLatch confirmationStart = new CountDownLatch(1);
        try (TargetFactory factory = spec.createFactory();
                Target emulator = factory.openTarget()) {
            CampaignDefinition.Builder definition =
                    Definitions.createDefinition("example", 1, factory.getRequests(), SearchOptions.Mode.WHOLE_RUN, 1);
            Target target = experiment -> {
                Evidence evidence = emulator.run(experiment);
                if (Boolean.FALSE.equals(evidence.passed()) && !failedSets.add(experiment.faults())) {
                    confirmationStart.countDown();
                    throw TargetException.ofInfrastructure("the confirmation gets no answer");
                }
                return evidence;
            };
            try (CampaignDirectoryWriter writer = CampaignDirectoryWriter.open(
                            output, Manifests.createManifest(definition.build(), spec.toJson()));
                    EmbeddedCluster cluster =
                            EmbeddedCluster.open(output.resolve("state"), 1, pinned -> () -> target)) {
                new CampaignClient(cluster.getClient())
                        .submitOrResume(definition
                                .setSubmissionKey(writer.getManifest().submissionKey())
                                .build());
                confirmationStart.await();
            }
        }

        assertThat(runLdfi("report", output).assertExitCode(ExitCode.INCOMPLETE).out())
                .contains("Unconfirmed failure: [drop-response:gateway.play@1]");
        for (String name : List.of("summary.md", "junit.xml", "report.html")) {
            assertThat(output.resolve(name)).content().contains("Unconfirmed failure");
        }
    }

    @Test
    void anExportStartsAgainIfItsCampaignHasChangedAfterItsEnd() {
        TargetSpec spec = TargetSpec.MeshText.read(EXAMPLE);
        try (TargetFactory factory = spec.createFactory()) {
            CampaignDefinition.Builder definition =
                    Definitions.createDefinition("example", 1, factory.getRequests(), SearchOptions.Mode.WHOLE_RUN, 1);
            try (CampaignDirectoryWriter writer = CampaignDirectoryWriter.open(
                            output, Manifests.createManifest(definition.build(), spec.toJson()));
                    EmbeddedCluster cluster =
                            EmbeddedCluster.open(output.resolve("state"), 1, pinned -> factory::openTarget)) {
                CampaignClient client = new CampaignClient(cluster.getClient());
                List<CampaignStatus> ends = Stream.of(1, 5)
                        .map(budget -> client.submitOrResume(
                                definition.setMaxExperiments(budget).build()))
                        .map(reply -> client.awaitEnd(reply.getCampaignId(), Duration.ofSeconds(1), status -> {}))
                        .toList();

                ResultExporter.exportResult(client, ends.get(0), writer);
            }
        }

        assertThat(CampaignDirectory.open(output).readResult().experimentCount())
                .isEqualTo(5);
    }

    @Test
    void reportOfAnInterruptedRunAppliesItsAcceptedFindings(@TempDir Path inputs) throws IOException {
        List<String> entries = runCampaign(10_000).findings().stream()
                .map(finding -> "{id: '" + finding.id() + "', reason: Known., owner: shop, expires: 2999-01-01}")
                .toList();
        Path accepted = Files.writeString(inputs.resolve("accepted.yaml"), "{version: 1, accepted: " + entries + "}");
        runLdfi("report", output, "--accepted", accepted).assertExitCode(ExitCode.OK);
        Path acceptances = output.resolve(CampaignDirectory.ACCEPTANCES_FILE);
        try (CampaignDirectoryWriter writer = CampaignDirectoryWriter.open(
                output, CampaignDirectory.open(output).readManifest())) {
            writer.attachDocument(
                    CampaignDirectory.ACCEPTANCES_FILE, VersionedJson.readDocument(acceptances, JsonNode.class));
            writer.recordRun(UnfinishedRun.of(UnfinishedRun.ResultLocation.EMBEDDED_LOG));
        }
        Files.delete(acceptances);

        runLdfi("report", output).assertExitCode(ExitCode.OK);
    }

    private CampaignResult runCampaign(int maxExperiments) {
        runLdfi(
                "run",
                EXAMPLE,
                "--max-faults",
                1,
                "--search",
                "whole-run",
                "--workers",
                1,
                "--max-experiments",
                maxExperiments,
                "-o",
                output);
        return CampaignDirectory.open(output).readResult();
    }
}
