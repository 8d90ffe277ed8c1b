package org.ldfi.campaign.simulation;

import java.util.List;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.Disposition;
import org.ldfi.campaign.proto.LogEntry;
import org.ldfi.campaign.proto.LogPosition;
import org.ldfi.campaign.proto.ReportRequest;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchVersion;
import org.ldfi.solver.SolverCodec;

/** A cluster of two workers with a deployed target, to which a test can send reports. */
abstract class DeployedTargetTestBase {
    static final long TIMEOUT_MS = 60_000;
    static final String TOLERATED_FAULT = "crash:ratings.0";

    final SimulatedCluster cluster = SimulatedCluster.start(2, CoordinatorOptions.DEFAULT);

    CampaignDefinition.Builder definePassingCampaign() {
        CampaignDefinition.Builder definition =
                cluster.defineDeployedCampaign("example", Meshes.EXAMPLE, 1, SearchOptions.Mode.WHOLE_RUN);
        definition.getSearchOptionsBuilder().addInclude(TOLERATED_FAULT);
        cluster.checker.comparesWithOracle = false;
        return definition;
    }

    List<LogEntry> listEntries() {
        return cluster.consensus.committed.stream()
                .map(entry -> SolverCodec.parseMessage(LogEntry.parser(), entry.data()))
                .toList();
    }

    Disposition sendReport(TaskReport.Builder report) {
        List<LogEntry> entries = listEntries();
        ReportRequest request = ReportRequest.newBuilder()
                .setWorker(report.getFailure().getWorker().toBuilder()
                        .setWorkerId("worker-0")
                        .setSearchVersion(SearchVersion.CURRENT))
                .setPosition(LogPosition.newBuilder()
                        .setLeaderNonce(entries.get(entries.size() - 1).getLeaderNonce()))
                .addReports(report)
                .build();
        return cluster.call(coordinator -> coordinator.reportResults(request)).getDispositions(0);
    }
}
