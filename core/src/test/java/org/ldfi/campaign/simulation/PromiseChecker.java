package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.ldfi.campaign.ArchiveStore;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.CampaignUpdate;
import org.ldfi.campaign.proto.Command;
import org.ldfi.campaign.proto.Disposition;
import org.ldfi.campaign.proto.ExportReply;
import org.ldfi.campaign.proto.ExportSection;
import org.ldfi.campaign.proto.Lease;
import org.ldfi.campaign.proto.LogEntry;
import org.ldfi.campaign.proto.PollReply;
import org.ldfi.campaign.proto.ReportReply;
import org.ldfi.campaign.proto.ReportRequest;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.campaign.proto.WorkerState;
import org.ldfi.campaign.state.Campaign;
import org.ldfi.campaign.state.CampaignStateMachine;
import org.ldfi.model.Experiment;
import org.ldfi.model.Outcome;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.solver.FailingSet;
import org.ldfi.solver.FailingSetCodec;
import org.ldfi.solver.Finding;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Task;
import org.ldfi.solver.proto.CountedExperimentMessage;
import org.ldfi.solver.proto.JudgementMessage;

/**
 * Checks the five promises after every event, against what the simulation knows to be true: the committed log, the
 * delivered messages, the target's runs and the oracle. It follows the log on a replica of its own.
 */
final class PromiseChecker {
    static final String DURABILITY = "promise 1: an acknowledged result is durable";
    static final String REPLAY = "promise 2: a finding replays";
    static final String COMPLETENESS = "promise 3: a verdict covers every minimal fault set";
    static final String COUNTED_ONCE = "promise 4: a fault set is counted once";
    static final String NO_VERDICT_WHILE_DEGRADED = "promise 5: no verdict while degraded";
    static final String FRESH_READS = "a read holds everything committed before it";

    /** Turned off by tests whose target is not the emulator that the oracle runs. */
    boolean comparesWithOracle = true;

    private final SimulatedCluster cluster;
    private final Set<Probe> probes;
    private final Map<TaskKey, Experiment> experimentsByTask = new HashMap<>();
    private final Set<TaskKey> committedTasks = new HashSet<>();
    private final Set<TaskKey> countedTasks = new HashSet<>();
    private final Map<TaskKey, JudgementMessage> acknowledgedJudgements = new LinkedHashMap<>();
    private final Map<Long, Integer> publishedSizes = new HashMap<>();
    private final Map<Long, Commit> lastResultCommits = new HashMap<>();
    private final Set<Experiment> replayedExperiments = new HashSet<>();
    private final Queue<Runnable> pendingChecks = new ArrayDeque<>();
    private CampaignStateMachine replica = new CampaignStateMachine(ArchiveStore.IN_MEMORY);
    private int entryCount;

    private record TaskKey(long campaignId, long taskId) {}

    private record Commit(int index, long timeMs) {}

    PromiseChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.probes = cluster.simulator.probes;
    }

    /** Returns the state that the whole committed log gives. */
    CampaignStateMachine getState() {
        return replica;
    }

    /** Runs after every event. */
    void checkInvariants() {
        while (entryCount < cluster.consensus.committed.size()) {
            checkEntry(cluster.consensus.committed.get(entryCount++));
        }
        while (!pendingChecks.isEmpty()) {
            pendingChecks.remove().run();
        }
    }

    /** Starts again on a log that has lost its end, which voids the promises about that end. */
    void forgetHistory() {
        List.of(experimentsByTask, acknowledgedJudgements, publishedSizes, lastResultCommits)
                .forEach(Map::clear);
        countedTasks.clear();
        replica = new CampaignStateMachine(ArchiveStore.IN_MEMORY);
        entryCount = 0;
    }

    void onPollReply(PollReply reply) {
        for (CampaignUpdate update : reply.getCampaignsList()) {
            for (Lease lease : update.getLeasesList()) {
                if (SolverCodec.decodeTask(lease.getTask()) instanceof Task.Run run) {
                    experimentsByTask.put(new TaskKey(update.getCampaignId(), run.id()), run.experiment());
                } else {
                    probes.add(Probe.SOLVER_JOB);
                }
            }
        }
    }

    /** The check runs at the end of the current event, because a future's callback would swallow its failure. */
    void onAcknowledged(ReportRequest request, ReportReply reply) {
        for (int index = 0; index < request.getReportsCount(); index++) {
            TaskReport report = request.getReports(index);
            Disposition disposition = reply.getDispositions(index);
            pendingChecks.add(() -> checkAcknowledgement(report, disposition));
        }
    }

    /** Checks a status that a client asked for when the log held {@code minExperimentCount} experiments. */
    void onStatus(CampaignStatus status, long minExperimentCount) {
        pendingChecks.add(() -> {
            assertThat(status.getSummary().getExperimentCount())
                    .as(FRESH_READS)
                    .isGreaterThanOrEqualTo(minExperimentCount);
            Campaign campaign = replica.getCampaign(status.getSummary().getCampaignId());
            if (status.getVerdictBlockersCount() > 0 && campaign.isRunning() && campaign.getUnpublishedSize() >= 0) {
                probes.add(Probe.VERDICT_WITHHELD);
            }
            checkFindings(status);
        });
    }

    /** Checks the counted experiments of every campaign against the acknowledgements, and the replicas' states. */
    void checkFinalState() {
        checkInvariants();
        for (Campaign campaign : replica.getCampaigns()) {
            Map<Experiment, JudgementMessage> counted = new HashMap<>();
            for (ByteString item : readSection(campaign, ExportSection.EXPORT_SECTION_EXPERIMENTS)) {
                CountedExperiment experiment = SolverCodec.decodeCountedExperiment(
                        SolverCodec.parseMessage(CountedExperimentMessage.parser(), item));
                assertThat(counted.put(experiment.experiment(), SolverCodec.encodeJudgement(experiment.judgement())))
                        .as(COUNTED_ONCE)
                        .isNull();
            }
            CampaignStatus status = campaign.getStatus(0).build();
            assertThat(status.getSummary().getExperimentCount())
                    .as(COUNTED_ONCE)
                    .isEqualTo(counted.size());
            checkFindings(status);
            acknowledgedJudgements.forEach((task, judgement) -> {
                if (task.campaignId() == campaign.getId()) {
                    assertThat(counted.get(experimentsByTask.get(task)))
                            .as(DURABILITY)
                            .isEqualTo(judgement);
                }
            });
        }
        for (SimulatedCoordinator node : cluster.consensus.nodes) {
            if (node.getProcess().isAlive() && node.getAppliedCount() == entryCount) {
                assertThat(describeState(parseSnapshot(node.writeSnapshot())))
                        .as("the state of " + node.host)
                        .isEqualTo(describeState(replica));
            }
        }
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

    /** A search that starts again uses its task ids again. */
    void clearCountedTasks() {
        countedTasks.clear();
    }

    private void checkAcknowledgement(TaskReport report, Disposition disposition) {
        TaskKey task = new TaskKey(report.getCampaignId(), report.getTaskId());
        switch (disposition) {
            case DISPOSITION_COUNTED ->
                assertThat(countedTasks.add(task)).as(COUNTED_ONCE).isTrue();
            case DISPOSITION_DUPLICATE ->
                probes.add(
                        replica.getCampaign(task.campaignId()).isRunning()
                                ? Probe.DUPLICATE_RESULT
                                : Probe.DUPLICATE_AFTER_END);
            case DISPOSITION_DISCARDED -> probes.add(Probe.DISCARDED_RESULT);
            case DISPOSITION_FAILED_ATTEMPT -> probes.add(Probe.FAILED_ATTEMPT);
            case DISPOSITION_CONTROL_FAILED -> probes.add(Probe.CONTROL_FAILED);
            default -> {}
        }
        if (disposition == Disposition.DISPOSITION_COUNTED || disposition == Disposition.DISPOSITION_DUPLICATE) {
            assertThat(committedTasks.contains(task)).as(DURABILITY).isTrue();
            if (report.getResult().hasRan() && comparesWithOracle) {
                acknowledgedJudgements.put(task, report.getResult().getRan().getJudgement());
            }
        }
    }

    private void checkEntry(CommittedEntry committed) {
        LogEntry entry = SolverCodec.parseMessage(LogEntry.parser(), committed.data());
        cluster.simulator.recordTrace(committed.data().hashCode());
        List<Message> outcomes = replica.applyEntry(entryCount, committed.term(), entry);
        if (entry.hasChunk()) {
            probes.add(Probe.CHUNKED_ENTRY);
        }
        if (outcomes == null) {
            return;
        }
        List<Command> commands = entry.hasChunk() ? joinChunks(entry).getCommandsList() : entry.getCommandsList();
        for (int index = 0; index < commands.size(); index++) {
            Command command = commands.get(index);
            if (outcomes.get(index) instanceof ReportReply reply) {
                recordReports(command.getReports(), reply);
            } else if (command.getWorkerChange().getState() == WorkerState.WORKER_STATE_EVICTED) {
                probes.add(Probe.WORKER_EVICTED);
            } else if (command.getWorkerChange().getState() == WorkerState.WORKER_STATE_LEFT) {
                probes.add(Probe.WORKER_LEFT);
            }
        }
        boolean hasNewVerdict = false;
        for (Campaign campaign : replica.getCampaigns()) {
            CampaignSummary summary = campaign.getStatus(0).getSummary();
            int size = summary.hasCompleteUpTo() ? summary.getCompleteUpTo() : -1;
            Integer previousSize = publishedSizes.put(campaign.getId(), size);
            if (size > (previousSize == null ? -1 : previousSize)) {
                hasNewVerdict = true;
                checkClusterHealth(summary, committed);
                checkCompleteness(campaign, summary);
            }
            if (summary.getVerdict() == Verdict.VERDICT_NO_BUG || summary.getVerdict() == Verdict.VERDICT_BUGS_FOUND) {
                assertThat(size).as(COMPLETENESS).isEqualTo(summary.getMaxFaults());
            }
        }
        if (!hasNewVerdict && commands.stream().anyMatch(Command::hasVerdict)) {
            probes.add(Probe.VERDICT_REFUSED_BY_STATE_MACHINE);
        }
    }

    private LogEntry joinChunks(LogEntry lastChunk) {
        Map<Integer, ByteString> parts = new TreeMap<>();
        for (CommittedEntry committed : cluster.consensus.committed) {
            LogEntry entry = SolverCodec.parseMessage(LogEntry.parser(), committed.data());
            if (entry.getLeaderNonce() == lastChunk.getLeaderNonce()
                    && entry.getSequence() == lastChunk.getSequence()) {
                parts.put(entry.getChunk().getIndex(), entry.getChunk().getData());
            }
        }
        return SolverCodec.parseMessage(LogEntry.parser(), ByteString.copyFrom(parts.values()));
    }

    private void recordReports(ReportRequest request, ReportReply reply) {
        for (int index = 0; index < request.getReportsCount(); index++) {
            TaskReport report = request.getReports(index);
            if (report.hasResult()) {
                committedTasks.add(new TaskKey(report.getCampaignId(), report.getTaskId()));
            }
            if (reply.getDispositions(index) == Disposition.DISPOSITION_COUNTED) {
                lastResultCommits.put(report.getCampaignId(), new Commit(entryCount, cluster.simulator.getTimeMs()));
            }
        }
    }

    /** Every coordinator and member must have been heard just before the verdict, and after the last result. */
    private void checkClusterHealth(CampaignSummary summary, CommittedEntry verdict) {
        Commit lastResult = summary.getCompleteUpTo() == summary.getMaxFaults()
                ? lastResultCommits.getOrDefault(summary.getCampaignId(), new Commit(0, 0))
                : new Commit(0, 0);
        long sinceMs = Math.max(verdict.appendTimeMs() - cluster.options.barrierTimeoutMs(), lastResult.timeMs());
        List<String> requiredHosts = replica.getMembership().getRecords().stream()
                .filter(worker -> worker.getState() == WorkerState.WORKER_STATE_LIVE)
                .map(worker -> worker.getWorker().getWorkerId())
                .collect(Collectors.toCollection(ArrayList::new));
        assertThat(requiredHosts)
                .as(NO_VERDICT_WHILE_DEGRADED)
                .hasSizeGreaterThanOrEqualTo(replica.getMembership().getMinWorkers());
        assertThat(verdict.voters()).as(NO_VERDICT_WHILE_DEGRADED).anyMatch(node -> node.host.equals(verdict.host()));
        for (SimulatedCoordinator node : verdict.voters()) {
            assertThat(node.getMaxStoredCount())
                    .as(NO_VERDICT_WHILE_DEGRADED)
                    .isGreaterThanOrEqualTo(lastResult.index());
            requiredHosts.add(node.host);
        }
        requiredHosts.remove(verdict.host());
        assertThat(requiredHosts)
                .as(NO_VERDICT_WHILE_DEGRADED)
                .allMatch(host -> cluster.network.hasDeliveredSince(host, verdict.host(), sinceMs));
    }

    private void checkCompleteness(Campaign campaign, CampaignSummary summary) {
        if (!comparesWithOracle) {
            return;
        }
        SimulatedTarget target = cluster.getTarget(summary.getTargetName());
        int size = summary.getCompleteUpTo();
        List<FailingSet> sets = FailingSetCodec.decodeItems(
                        readSection(campaign, ExportSection.EXPORT_SECTION_FAILING_SETS))
                .streamSets()
                .toList();
        for (int index = 0; index < target.requests.size(); index++) {
            int requestIndex = index;
            assertThat(sets.stream()
                            .filter(set -> set.requests().get(requestIndex)
                                    && set.faults().size() <= size)
                            .map(FailingSet::faults)
                            .sorted()
                            .toList())
                    .as(COMPLETENESS)
                    .isEqualTo(target.findMinimalFailingSets(index, summary.getMaxFaults()).stream()
                            .filter(faults -> faults.size() <= size)
                            .sorted()
                            .toList());
        }
        if (!campaign.isRunning()) {
            assertThat(summary.getVerdict())
                    .as(COMPLETENESS)
                    .isEqualTo(sets.isEmpty() ? Verdict.VERDICT_NO_BUG : Verdict.VERDICT_BUGS_FOUND);
            probes.add(sets.isEmpty() ? Probe.NO_BUG_VERDICT : Probe.BUGS_FOUND_VERDICT);
        }
    }

    private void checkFindings(CampaignStatus status) {
        SimulatedTarget target = cluster.getTarget(status.getSummary().getTargetName());
        for (Finding finding : CampaignClient.decodeFindings(status)) {
            if (comparesWithOracle && replayedExperiments.add(finding.experiment())) {
                assertThat(target.replayExperiment(finding.experiment()))
                        .as(REPLAY)
                        .isEqualTo(finding.judgement())
                        .matches(judgement -> judgement.outcome() != Outcome.PASS);
                assertThat(target.findRuns(finding.experiment()))
                        .as(REPLAY)
                        .hasSizeGreaterThanOrEqualTo(2)
                        .anyMatch(SimulatedTarget.Run::isFresh);
            }
        }
    }

    private static CampaignStateMachine parseSnapshot(byte[] snapshot) {
        CampaignStateMachine state = new CampaignStateMachine(ArchiveStore.IN_MEMORY);
        try {
            state.restoreSnapshot(new ByteArrayInputStream(snapshot));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return state;
    }

    private static List<Object> describeState(CampaignStateMachine state) {
        List<Object> parts = new ArrayList<>(state.getMembership().getRecords());
        state.getGroups().getGroups().forEach(group -> parts.add(group.toRecord()));
        for (Campaign campaign : state.getCampaigns()) {
            parts.add(campaign.getStatus(state.getTimeMs()).build());
            EnumSet.range(ExportSection.EXPORT_SECTION_EXPERIMENTS, ExportSection.EXPORT_SECTION_REQUEST_CLASSES)
                    .forEach(section -> parts.add(readSection(campaign, section)));
        }
        return parts;
    }
}
