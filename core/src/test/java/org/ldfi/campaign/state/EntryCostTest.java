package org.ldfi.campaign.state;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.Command;
import org.ldfi.campaign.proto.ExportSection;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.transfer.ResultPayloads;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Request;
import org.ldfi.model.Target;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;

/** The bytes that an entry allocates stand for its work. Unlike its time, they do not depend on the machine's load. */
class EntryCostTest {
    private static final long BASE_BYTES = 8 << 20;
    private static final long BYTES_PER_PAYLOAD_BYTE = 200;
    private static final long BYTES_PER_REQUEST = 2_000;
    private static final long BYTES_PER_FINDING = 10_000;
    private static final long BYTES_PER_EXPERIMENT = 2_000;

    /**
     * One drop in each of {@code maxFaults} alternative endpoints fails a request, so the sets grow with a power of {@code callCount}.
     * The last endpoint's callee gives the finding, and each flag doubles the request classes.
     */
    record Scale(
            int maxFaults,
            int callCount,
            int findingCount,
            int requestCount,
            int flagCount,
            SearchOptions.Mode mode,
            int confirmCount) {
        Target createTarget() {
            String calls = IntStream.range(0, callCount)
                    .mapToObj("{name: c%d, call: store.get, timeout_ms: 10}"::formatted)
                    .collect(joining(", "));
            String flagCalls = IntStream.range(0, flagCount)
                    .mapToObj(
                            "{name: f%1$d, call: store.get, timeout_ms: 10, map: {timeout: ok, unavailable: ok}, when: {attribute: f%1$d, in: ['1']}}, "
                                    ::formatted)
                    .collect(joining());
            String step = "{call: backend.last}";
            for (int index = 1; index < maxFaults; index++) {
                step = "{call: backend.e%d, fallback: %s}".formatted(index, step);
            }
            return new Emulator(MeshFile.parse(
                    """
                    version: 1
                    entry: {call: gateway.main, timeout_ms: 100000}
                    services:
                      gateway: {endpoints: {main: {steps: [%s%s]}}}
                      backend: {endpoints: {%slast: {steps: [%s]}}}
                      store: {endpoints: {get: {}, %s}}
                    """.formatted(
                                    flagCalls,
                                    step,
                                    IntStream.range(1, maxFaults)
                                            .mapToObj(index -> "e%d: {steps: [%s]}, ".formatted(index, calls))
                                            .collect(joining()),
                                    IntStream.range(0, findingCount)
                                            .mapToObj("{call: store.row%d, timeout_ms: 10}"::formatted)
                                            .collect(joining(", ")),
                                    IntStream.range(0, findingCount)
                                            .mapToObj("row%d: {}"::formatted)
                                            .collect(joining(", "))),
                    "test mesh"));
        }

        SearchOptions createOptions() {
            SplittableRandom random = new SplittableRandom(requestCount);
            List<Request> requests = IntStream.range(0, requestCount)
                    .mapToObj(index -> {
                        Map<String, String> attributes = IntStream.range(0, flagCount)
                                .boxed()
                                .collect(Collectors.toMap(
                                        flag -> "f" + flag, flag -> String.valueOf(random.nextInt(2))));
                        attributes.put("user", "u" + index);
                        return new Request(attributes);
                    })
                    .toList();
            return new OptionsBuilder(requests, maxFaults)
                    .setMode(mode)
                    .setConfirmCount(confirmCount)
                    .setWorkerCount(4)
                    .setAuditCount(10)
                    .build();
        }
    }

    static Stream<Scale> listScales() {
        SearchOptions.Mode guarded = SearchOptions.Mode.GUARDED;
        Stream<Scale> extremes = Stream.of(
                new Scale(3, 40, 20, 1, 0, guarded, 1),
                new Scale(3, 30, 20, 1, 0, guarded, Integer.MAX_VALUE),
                new Scale(1, 1, 300, 40_000, 0, guarded, 1),
                new Scale(0, 1, 1, 50_000, 18, guarded, 1),
                new Scale(1, 1, 1, 40_000, 18, SearchOptions.Mode.WHOLE_RUN, 1));
        return Stream.concat(
                extremes,
                LongStream.rangeClosed(1, 6)
                        .mapToObj(SplittableRandom::new)
                        .map(random -> new Scale(
                                1 + random.nextInt(3),
                                1 << random.nextInt(6),
                                1 << random.nextInt(7),
                                1 << random.nextInt(15),
                                random.nextInt(8),
                                random.nextInt(4) == 0 ? SearchOptions.Mode.WHOLE_RUN : guarded,
                                List.of(1, 3, Integer.MAX_VALUE).get(random.nextInt(3)))));
    }

    @ParameterizedTest
    @MethodSource("listScales")
    void anEntryCostsItsOwnSizePlusTheRequestsFindingsAndExperiments(Scale scale) {
        ReplicaDriver driver = new ReplicaDriver(1);
        long campaignId = driver.submitCampaign("large", scale.createOptions(), scale.createTarget(), 500);
        driver.allocationListener = (command, byteCount) -> assertThat(byteCount)
                .as("bytes allocated for a %s command", command.getKindCase())
                .isLessThan(BASE_BYTES
                        + BYTES_PER_PAYLOAD_BYTE * countPayloadBytes(command)
                        + BYTES_PER_REQUEST * scale.requestCount()
                        + BYTES_PER_FINDING * scale.findingCount()
                        + BYTES_PER_EXPERIMENT * (scale.confirmCount() == Integer.MAX_VALUE ? 10_000 : 1_000));

        driver.finishCampaign(campaignId);

        Campaign campaign = driver.getCampaign(campaignId);
        CampaignSummary summary = campaign.getStatus(0).getSummary();
        assertThat(summary.getStopReason())
                .as(summary.getStopMessage())
                .isIn(StopReason.STOP_REASON_COMPLETE, StopReason.STOP_REASON_MAX_EXPERIMENTS);
        assertThat(campaign.getStatus(0).build().getSerializedSize())
                .isLessThan(2_000 * (summary.getConfirmedFindingCount() + 1));
        assertThat(ReplicaDriver.readSection(campaign, ExportSection.EXPORT_SECTION_REQUEST_CLASSES))
                .isEmpty();
    }

    @Test
    void aLargeAuditRequestsItsRunsAsTheyFinish() {
        Scale scale = new Scale(4, 8, 1, 1, 0, SearchOptions.Mode.GUARDED, 1);
        SearchOptions options = new OptionsBuilder(scale.createOptions().requests(), 3)
                .setWorkerCount(4)
                .setAuditCount(8_000)
                .build();
        ReplicaDriver driver = new ReplicaDriver(1);
        long campaignId = driver.submitCampaign("large", options, scale.createTarget(), 0);

        while (driver.getCampaign(campaignId).isRunning()) {
            assertThat(driver.getCampaign(campaignId).getSearch().getOpenTasks().size())
                    .isLessThan(6_000);
            driver.advanceCampaign(campaignId);
        }

        CampaignSummary summary = driver.getCampaign(campaignId).getStatus(0).getSummary();
        assertThat(summary.getStopReason()).isEqualTo(StopReason.STOP_REASON_COMPLETE);
        assertThat(summary.getExperimentCount()).isGreaterThan(7_000);
    }

    @Test
    void aResumeIndexesItsRequestsBeforeItsEntryIsApplied() {
        Scale scale = new Scale(1, 1, 1, 40_000, 0, SearchOptions.Mode.GUARDED, 1);
        ReplicaDriver driver = new ReplicaDriver(1);
        driver.stopCampaign(
                driver.submitCampaign("large", scale.createOptions(), scale.createTarget(), 0),
                StopReason.STOP_REASON_CANCELLED);
        driver.allocationListener =
                (command, byteCount) -> assertThat(byteCount).isLessThan(200L * scale.requestCount());

        long campaignId = driver.submitCampaign("large", scale.createOptions(), scale.createTarget(), 0);

        assertThat(driver.getCampaign(campaignId).isRunning()).isTrue();
    }

    @Test
    void aSelectionThatIsTooLargeEndsItsCampaignWithItsResults() {
        Scale scale = new Scale(3, 40, 20, 1, 0, SearchOptions.Mode.GUARDED, 1_000_000);
        ReplicaDriver driver = new ReplicaDriver(1);
        long campaignId = driver.submitCampaign("large", scale.createOptions(), scale.createTarget(), 0);

        driver.finishCampaign(campaignId);

        CampaignSummary summary = driver.getCampaign(campaignId).getStatus(0).getSummary();
        assertThat(summary.getStopReason()).isEqualTo(StopReason.STOP_REASON_LIMIT_EXCEEDED);
        assertThat(summary.getStopMessage()).contains("--confirm 1000000");
        assertThat(summary.getConfirmedFindingCount()).isPositive();
        assertThat(summary.getCompleteUpTo()).isPositive();
    }

    @Test
    void aSelectionBeyondTheLoggedHeapEndsOnEveryReplicaAndResumesWithALargerOne() throws IOException {
        Scale scale = new Scale(3, 6, 4, 1, 0, SearchOptions.Mode.GUARDED, 200);
        ReplicaDriver driver = new ReplicaDriver(2);
        driver.freeHeapBytes = 50_000;
        long campaignId = driver.submitCampaign("large", scale.createOptions(), scale.createTarget(), 0);
        long otherId = driver.submitCampaign(
                "other",
                new Scale(3, 6, 4, 1, 0, SearchOptions.Mode.GUARDED, 1).createOptions(),
                scale.createTarget(),
                0);
        driver.finishCampaign(campaignId);
        driver.finishCampaign(otherId);

        CampaignSummary summary = driver.getCampaign(campaignId).getStatus(0).getSummary();
        assertThat(summary.getStopReason()).isEqualTo(StopReason.STOP_REASON_LIMIT_EXCEEDED);
        assertThat(summary.getStopMessage()).contains("the coordinator's heap");
        assertThat(summary.getConfirmedFindingCount()).isPositive();
        assertThat(summary.getCompleteUpTo()).isPositive();
        assertThat(ReplicaDriver.saveSnapshot(driver.replicas.get(1)))
                .isEqualTo(ReplicaDriver.saveSnapshot(driver.replicas.get(0)));

        driver.restartReplica(1);
        driver.freeHeapBytes = 1_000_000;
        driver.submitCampaign("large", scale.createOptions(), scale.createTarget(), 0);
        long maxPendingBytes = 0;
        while (driver.getCampaign(campaignId).isRunning()) {
            maxPendingBytes = Math.max(
                    maxPendingBytes, driver.getCampaign(campaignId).getSearch().estimatePendingBytes());
            driver.advanceCampaign(campaignId);
        }

        assertThat(maxPendingBytes).isGreaterThan(500_000);
        assertThat(driver.replicas.get(1).getCampaigns())
                .allMatch(campaign ->
                        campaign.getStatus(0).getSummary().getStopReason() == StopReason.STOP_REASON_COMPLETE);
    }

    private static long countPayloadBytes(Command command) {
        long byteCount = 0;
        for (TaskReport report : command.getReports().getReportsList()) {
            byteCount += SolverCodec.encodeResult(
                            ResultPayloads.decodeResult(report.getResult(), report.getIsCompressed()))
                    .getSerializedSize();
        }
        return byteCount;
    }
}
