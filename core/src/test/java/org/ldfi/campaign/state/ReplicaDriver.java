package org.ldfi.campaign.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.sun.management.ThreadMXBean;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.ldfi.campaign.ArchiveStore;
import org.ldfi.campaign.LogStateMachine;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.Command;
import org.ldfi.campaign.proto.ExportReply;
import org.ldfi.campaign.proto.ExportSection;
import org.ldfi.campaign.proto.LeaderStart;
import org.ldfi.campaign.proto.LogEntry;
import org.ldfi.campaign.proto.PinnedTarget;
import org.ldfi.campaign.proto.ReportRequest;
import org.ldfi.campaign.proto.StopProposal;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.Submission;
import org.ldfi.campaign.proto.SubmitReply;
import org.ldfi.campaign.proto.SubmitRequest;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.VerdictProposal;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.campaign.proto.WorkerRecord;
import org.ldfi.campaign.proto.WorkerState;
import org.ldfi.campaign.transfer.ResultPayloads;
import org.ldfi.differential.TaskExecutor;
import org.ldfi.model.Target;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchVersion;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Task;

/** Acts as the leader and the only worker of some state machines, and gives each command an entry of its own. */
final class ReplicaDriver {
    private static final WorkerIdentity WORKER =
            WorkerIdentity.newBuilder().setWorkerId("worker").build();
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    final List<CampaignStateMachine> replicas = new ArrayList<>();

    /** Receives each command with the bytes that the first replica allocated to apply it, which a coordinator does under its lock. */
    BiConsumer<Command, Long> allocationListener = (command, byteCount) -> {};

    /** The {@code free_heap_bytes} of the next entries. */
    long freeHeapBytes;

    private final Map<Long, Target> targetsById = new HashMap<>();
    private final Map<Long, SearchWorker> workersById = new HashMap<>();
    private final Map<Long, Integer> mergedCountsById = new HashMap<>();
    private long index;

    ReplicaDriver(int replicaCount) {
        for (int count = 0; count < replicaCount; count++) {
            replicas.add(new CampaignStateMachine(ArchiveStore.IN_MEMORY));
        }
        applyCommand(
                Command.newBuilder().setLeaderStart(LeaderStart.newBuilder().setInitialMinWorkers(1)));
        applyCommand(Command.newBuilder()
                .setWorkerChange(WorkerRecord.newBuilder().setWorker(WORKER).setState(WorkerState.WORKER_STATE_LIVE)));
    }

    Campaign getCampaign(long campaignId) {
        return replicas.get(0).getCampaign(campaignId);
    }

    /** Submits or resumes the campaign {@code key}. A {@code maxExperiments} of 0 is unlimited. */
    long submitCampaign(String key, SearchOptions options, Target target, long maxExperiments) {
        CampaignDefinition.Builder definition = CampaignDefinition.newBuilder()
                .setSubmissionKey(key)
                .setTarget(PinnedTarget.newBuilder().setName(key).setIsSelfContained(true))
                .setSearchOptions(SolverCodec.encodeOptions(options))
                .setMaxExperiments(maxExperiments);
        SubmitReply reply = (SubmitReply) applyCommand(Command.newBuilder()
                .setSubmission(Submission.newBuilder()
                        .setRequest(SubmitRequest.newBuilder()
                                .setDefinition(definition)
                                .setResume(true))));
        targetsById.put(reply.getCampaignId(), target);
        workersById.put(reply.getCampaignId(), new SearchWorker(options));
        mergedCountsById.put(reply.getCampaignId(), 0);
        return reply.getCampaignId();
    }

    /** Logs the next verdict, stop or result of a campaign. Returns false if it has ended. */
    boolean advanceCampaign(long campaignId) {
        Campaign campaign = getCampaign(campaignId);
        if (!campaign.isRunning()) {
            return false;
        }
        Search search = campaign.getSearch();
        if (campaign.getUnpublishedSize() >= 0) {
            applyCommand(Command.newBuilder()
                    .setVerdict(VerdictProposal.newBuilder()
                            .setCampaignId(campaignId)
                            .setCompleteUpTo(campaign.getUnpublishedSize())
                            .setBarrierIndex(index)
                            .setMembershipVersion(
                                    replicas.get(0).getMembership().getVersion())));
        } else if (search.getOpenTasks().isEmpty()) {
            stopCampaign(campaignId, StopReason.STOP_REASON_MAX_EXPERIMENTS);
        } else {
            Task task = search.getOpenTasks().iterator().next();
            SearchWorker worker = workersById.get(campaignId);
            int mergedCount = mergedCountsById.put(campaignId, search.getLineageVersion());
            worker.mergeDeltas(mergedCount, search.getDeltas(mergedCount, search.getLineageVersion()));
            TaskReport.Builder report = ResultPayloads.encodeReport(
                            TaskExecutor.executeTask(worker, () -> targetsById.get(campaignId), task, 0))
                    .setCampaignId(campaignId)
                    .setTaskId(task.id())
                    .setDiscoveryCount(
                            campaign.getDiscoveries().listDiscoveries(0).size());
            if (task instanceof Task.Run run) {
                report.setRun(SolverCodec.encodeRun(run).toByteString());
            }
            applyCommand(Command.newBuilder()
                    .setReports(ReportRequest.newBuilder().setWorker(WORKER).addReports(report)));
        }
        return true;
    }

    void finishCampaign(long campaignId) {
        while (advanceCampaign(campaignId)) {
            if (index > 100_000) {
                throw new AssertionError("campaign " + campaignId + " has not ended after " + index + " entries");
            }
        }
    }

    void stopCampaign(long campaignId, StopReason reason) {
        applyCommand(Command.newBuilder()
                .setStop(StopProposal.newBuilder().setCampaignId(campaignId).setReason(reason)));
    }

    Message applyCommand(Command.Builder command) {
        LogEntry entry = LogEntry.newBuilder()
                .setFormatVersion(CampaignStateMachine.FORMAT_VERSION)
                .setSearchVersion(SearchVersion.CURRENT)
                .setTerm(1)
                .setFreeHeapBytes(freeHeapBytes)
                .setTimeMs(100 * ++index)
                .addCommands(command)
                .build();
        // Only the first replica prepares searches, which must change nothing.
        PreparedSearches searches = new PreparedSearches(replicas.get(0).listNewDefinitions(1, entry));
        long startByteCount = THREADS.getCurrentThreadAllocatedBytes();
        Message outcome = replicas.get(0).applyEntry(index, 1, entry, searches).get(0);
        allocationListener.accept(entry.getCommands(0), THREADS.getCurrentThreadAllocatedBytes() - startByteCount);
        replicas.stream().skip(1).forEach(replica -> replica.applyEntry(index, 1, entry));
        return outcome;
    }

    static ByteString saveSnapshot(CampaignStateMachine replica) {
        try (LogStateMachine.Snapshot snapshot = replica.takeSnapshot()) {
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            snapshot.writeTo(output);
            return ByteString.copyFrom(output.toByteArray());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Restores the replica {@code replicaIndex} from a snapshot of itself. */
    void restartReplica(int replicaIndex) throws IOException {
        CampaignStateMachine restarted = new CampaignStateMachine(ArchiveStore.IN_MEMORY);
        restarted.restoreSnapshot(new ByteArrayInputStream(
                saveSnapshot(replicas.get(replicaIndex)).toByteArray()));
        replicas.set(replicaIndex, restarted);
    }

    static List<ByteString> readSection(Campaign campaign, ExportSection section) {
        List<ByteString> items = new ArrayList<>();
        ExportReply page;
        do {
            page = campaign.readPage(section, items.size());
            items.addAll(page.getItemsList());
        } while (!page.getLast());
        return items;
    }
}
