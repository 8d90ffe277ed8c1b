package org.ldfi.cluster.launch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.proto.Blocker;
import org.ldfi.campaign.proto.ClusterStatus;
import org.ldfi.campaign.proto.ClusterStatusRequest;
import org.ldfi.campaign.proto.WorkerState;
import org.ldfi.campaign.proto.WorkerStatus;
import org.ldfi.cluster.client.CoordinatorChannels;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.CoordinatorAddress;
import org.ldfi.cluster.config.PidFile;
import org.ldfi.cluster.config.Voters;
import org.ldfi.cluster.launch.ClusterReport.Node;
import org.ldfi.cluster.node.WorkerNode;
import org.ldfi.cluster.proto.CampaignsGrpc;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.proto.NodeStateRequest;
import org.ldfi.cluster.proto.Phase;
import org.ldfi.cluster.raft.Blockers;
import org.ldfi.cluster.raft.Histories;
import org.ldfi.cluster.raft.RejoinRule;
import org.ldfi.cluster.rpc.Rpc;

/** Combines each coordinator's own state, the leader's view and the local pid files into a report. */
public final class ClusterInspector {
    /** It includes the first TLS handshake of a JVM that has just started. */
    static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(3);

    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final int MAX_UNANSWERED_ATTEMPT_COUNT = 7;

    private final ClusterDirectory directory;
    private final ClusterConfig config;
    private final Set<Blocker> blockers = new LinkedHashSet<>();
    private final List<Node> nodes = new ArrayList<>();

    private ClusterInspector(ClusterDirectory directory) {
        this.directory = directory;
        this.config = directory.readConfig();
    }

    public static ClusterReport inspectCluster(ClusterDirectory directory, CoordinatorChannels channels) {
        return new ClusterInspector(directory).createReport(channels);
    }

    static List<NodeState> fetchStates(CoordinatorChannels channels) {
        return fetchStates(
                () -> channels.fetchStates(NodeStateRequest.getDefaultInstance(), ANSWER_TIMEOUT)
                        .join(),
                System::nanoTime);
    }

    /** Repeats an attempt that timed out without finding a leader, because this machine may have been the slow one. */
    static List<NodeState> fetchStates(Supplier<List<NodeState>> attempt, LongSupplier nanoClock) {
        for (int attemptCount = 1; ; attemptCount++) {
            long startNanos = nanoClock.getAsLong();
            List<NodeState> states = attempt.get();
            boolean hasTimedOut = nanoClock.getAsLong() - startNanos >= ANSWER_TIMEOUT.toNanos();
            int maxAttemptCount = states.isEmpty() ? MAX_UNANSWERED_ATTEMPT_COUNT : MAX_ATTEMPT_COUNT;
            if (!hasTimedOut || findLeader(states).isPresent() || attemptCount >= maxAttemptCount) {
                return states;
            }
        }
    }

    static Optional<NodeState> findLeader(List<NodeState> states) {
        return states.stream().filter(NodeState::getLeader).max(RejoinRule.LOG_ORDER);
    }

    private ClusterReport createReport(CoordinatorChannels channels) {
        List<NodeState> states = fetchStates(channels);
        Optional<NodeState> leader = findLeader(states);
        ClusterStatus status = leader.map(state -> Rpc.startCall(
                                channels.getChannel(state.getName()),
                                CampaignsGrpc.getGetClusterStatusMethod(),
                                ClusterStatusRequest.getDefaultInstance(),
                                ANSWER_TIMEOUT)
                        .exceptionally(failure -> null)
                        .join())
                .orElse(null);
        Voters voters = Voters.ofFirstGeneration(config).selectLatest(states);
        boolean isBusy = status == null && leader.isPresent() && hasMajority(leader.get(), states, voters);
        for (CoordinatorAddress address : config.listNodes()) {
            Optional<NodeState> state = states.stream()
                    .filter(node -> node.getName().equals(address.name()))
                    .findFirst();
            if (voters.contains(address.name())) {
                addCoordinator(address, state.orElse(null), (status != null || isBusy) && state.equals(leader));
            } else {
                addStandby(address, state.orElse(null), states);
            }
        }
        if (isBusy) {
            String name = leader.orElseThrow().getName();
            blockers.add(Blockers.create(
                    name + " leads, but is busy and did not answer within " + ANSWER_TIMEOUT.toSeconds() + " s",
                    "repeat this command; if it stays busy, see the log of " + name));
        } else if (status == null) {
            blockers.add(Blockers.create(
                    "no coordinator leads",
                    "start or reconnect a majority of the coordinators, and wait for an election"));
        } else {
            blockers.addAll(status.getBlockersList());
        }
        addWorkers(status);
        return new ClusterReport(
                ClusterReport.FORMAT_VERSION,
                blockers.isEmpty() ? "healthy" : "degraded",
                blockers.stream()
                        .map(blocker -> new ClusterReport.Problem(blocker.getReason(), blocker.getRemedy()))
                        .toList(),
                status == null ? null : status.getTerm(),
                status == null ? null : status.getMinWorkers(),
                status == null ? null : status.getLiveWorkerCount(),
                status == null ? null : status.getRunningCampaignCount(),
                nodes);
    }

    /** A leader that has lost its majority still claims to lead until its next heartbeats time out. */
    private static boolean hasMajority(NodeState leader, List<NodeState> states, Voters voters) {
        long followerCount = states.stream()
                .filter(state -> voters.contains(state.getName())
                        && state.getPhase() == Phase.PHASE_ACTIVE
                        && state.getTerm() == leader.getTerm())
                .count();
        return followerCount >= voters.getMajority();
    }

    private void addCoordinator(CoordinatorAddress address, @Nullable NodeState state, boolean isLeader) {
        String name = address.name();
        String hostAndPort = address.formatAddress(address.port());
        if (state == null) {
            blockers.add(Blockers.forUnreachable(name));
            addUnreachable(address, "coordinator");
            return;
        }
        Blockers.findBlocker(state, config.describeMembership()).ifPresent(blockers::add);
        boolean isActive = state.getPhase() == Phase.PHASE_ACTIVE;
        boolean hasLog = state.getPhase() != Phase.PHASE_STARTING;
        nodes.add(new Node(
                name,
                "coordinator",
                isActive ? "active" : "rejoining",
                state.getPid(),
                isLeader,
                state.getDataDirectory(),
                hostAndPort,
                hasLog ? state.getTerm() : null,
                hasLog ? state.getLastEntry().getIndex() : null,
                isActive ? state.getCommitIndex() : null));
    }

    /** A node that does not vote never degrades the cluster. */
    private void addStandby(CoordinatorAddress address, @Nullable NodeState state, List<NodeState> states) {
        if (state == null) {
            addUnreachable(address, "standby");
            return;
        }
        boolean isCompatible = state.getMembership().equals(config.describeMembership());
        String stateName = switch (state.getPhase()) {
            case PHASE_STANDBY -> isCompatible ? "standby" : "unready";
            case PHASE_REPLACED -> Histories.hasUnappliedBackup(state, states) ? "unused-backup" : "replaced";
            default -> "unready";
        };
        nodes.add(new Node(
                address.name(),
                "standby",
                stateName,
                state.getPid(),
                false,
                state.getDataDirectory(),
                address.formatAddress(address.port()),
                null,
                null,
                null));
    }

    private void addUnreachable(CoordinatorAddress address, String role) {
        String name = address.name();
        String dataDirectory = directory.getDataDirectory(name).toString();
        nodes.add(new Node(
                name,
                role,
                "unreachable",
                findLocalPid(name),
                false,
                dataDirectory,
                address.formatAddress(address.port()),
                null,
                null,
                null));
    }

    private void addWorkers(@Nullable ClusterStatus status) {
        Map<String, WorkerStatus> workers = new LinkedHashMap<>();
        // Workers on other machines may have names of their own.
        boolean areAllKnown = status != null && status.getWorkersCount() >= config.workerCount();
        config.listWorkerNames().stream()
                .filter(name -> !areAllKnown || new PidFile(directory, name).exists())
                .forEach(name -> workers.put(name, WorkerStatus.getDefaultInstance()));
        if (status != null) {
            status.getWorkersList().forEach(worker -> workers.put(worker.getWorkerId(), worker));
        }
        workers.forEach((name, worker) -> addWorker(name, worker, status != null));
    }

    private void addWorker(String name, WorkerStatus worker, boolean hasLeader) {
        Long localPid = findLocalPid(name);
        String reportedPid = worker.getLabelsOrDefault(WorkerNode.PID_LABEL, "");
        boolean isLive = worker.getState() == WorkerState.WORKER_STATE_LIVE;
        String state = worker.getState().name().replace("WORKER_STATE_", "").toLowerCase(Locale.ROOT);
        // A worker of this name may have moved to another machine, so an unlocked file counts only for its own pid.
        boolean hasEnded = localPid == null
                ? new PidFile(directory, name).containsPid(reportedPid)
                : !reportedPid.equals(localPid.toString());
        Long pid = localPid;
        if (worker.getState() == WorkerState.WORKER_STATE_UNSPECIFIED) {
            state = hasLeader ? "absent" : "unknown";
        } else if (isLive && hasEnded) {
            // The leader has not yet noticed that this process has ended.
            state = "silent";
            blockers.add(Blockers.create(name + " has stopped", "run 'ldfi cluster up', or wait for its eviction"));
        } else if (isLive && pid == null && reportedPid.matches("\\d{1,18}")) {
            pid = Long.valueOf(reportedPid);
        }
        String dataDirectory = worker.getLabelsOrDefault(
                WorkerNode.DATA_DIRECTORY_LABEL,
                directory.getDataDirectory(name).toString());
        nodes.add(new Node(name, "worker", state, pid, false, dataDirectory, null, null, null, null));
    }

    private @Nullable Long findLocalPid(String name) {
        OptionalLong pid = new PidFile(directory, name).findPid();
        return pid.isPresent() ? pid.getAsLong() : null;
    }
}
