package org.ldfi.cluster.launch;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.cluster.client.CoordinatorChannels;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.Voters;
import org.ldfi.cluster.proto.AdminGrpc;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.proto.NodeStateRequest;
import org.ldfi.cluster.proto.Phase;
import org.ldfi.cluster.proto.RecoverRequest;
import org.ldfi.cluster.raft.Histories;
import org.ldfi.cluster.raft.RejoinRule;
import org.ldfi.cluster.rpc.Rpc;
import org.ldfi.cluster.store.Epochs;
import org.ldfi.cluster.store.LogPositions;
import org.ldfi.model.InputException;

/**
 * An operator's decision to continue from the most advanced log among {@code members}, although another coordinator
 * may hold, or may have held, acknowledged entries that it lacks.
 *
 * @param source the holder of that log; if no member has one, it may be a replaced coordinator
 */
public record Recovery(Voters voters, List<NodeState> members, NodeState source) {
    private static final long POLL_INTERVAL_MS = 100;

    public static Recovery planRecovery(ClusterConfig config, CoordinatorChannels channels) {
        return planRecovery(config, ClusterInspector.fetchStates(channels));
    }

    /** Plans from the {@code states} of the nodes that answer, or throws {@link InputException}. */
    public static Recovery planRecovery(ClusterConfig config, List<NodeState> states) {
        Voters voters = Voters.ofFirstGeneration(config).selectLatest(states);
        List<NodeState> members = selectMembers(voters, states);
        ClusterInspector.findLeader(members).ifPresent(leader -> {
            throw new InputException(leader.getName() + " leads, so there is nothing to recover");
        });
        int majority = voters.getMajority();
        if (members.size() < majority) {
            throw new InputException(
                    "%d coordinators answer, but recovery needs %d; start more, with empty disks if need be"
                            .formatted(members.size(), majority));
        }
        for (NodeState member : members) {
            if (member.getDiskFull()) {
                throw new InputException("the disk of " + member.getName() + " is full; free space on it first");
            }
        }
        if (!RejoinRule.hasLogMajority(members, majority)) {
            checkAnswers(voters.listNonVoterNames(), selectReadyNodes(config, states));
        }
        Optional<NodeState> source = Histories.selectRecoverySource(members, majority);
        if (source.isEmpty()) {
            // A backup that was restored on a node which does not vote never takes effect.
            List<NodeState> replacedNodes = selectReadyNodes(config, states).stream()
                    .filter(node -> node.getPhase() == Phase.PHASE_REPLACED
                            && !voters.contains(node.getName())
                            && !node.getEpoch().getPending())
                    .toList();
            boolean areDisksEmpty = members.stream().allMatch(node -> Epochs.isEmpty(node.getEpoch()));
            source = areDisksEmpty ? Histories.selectRecoverySource(replacedNodes, majority) : Optional.empty();
            if (source.isEmpty() && (!areDisksEmpty || members.stream().anyMatch(NodeState::getDamaged))) {
                throw new InputException("no coordinator that answers has a log; use 'ldfi cluster restore'");
            }
            checkAnswers(voters.listNames(), members);
        }
        return new Recovery(voters, members, source.orElse(members.get(0)));
    }

    private static void checkAnswers(List<String> names, List<NodeState> states) {
        String missingNames = String.join(", ", RejoinRule.listMissingNames(names, states));
        if (!missingNames.isEmpty()) {
            throw new InputException(("no majority of the coordinators answers with a log, and the log may be on %1$s;"
                            + " start %1$s, with an empty disk if need be")
                    .formatted(missingNames));
        }
    }

    /** Throws unless the coordinators other than {@code name} are a majority with logs, so that nothing is lost. */
    public static void checkReplaceable(ClusterConfig config, CoordinatorChannels channels, String name) {
        List<NodeState> states = ClusterInspector.fetchStates(channels);
        Voters voters = Voters.ofFirstGeneration(config).selectLatest(states);
        long holderCount = selectMembers(voters, states).stream()
                .filter(node -> !node.getName().equals(name) && node.getEpoch().getNumber() > 0)
                .filter(node -> !node.getEpoch().getPending())
                .count();
        int majority = voters.getMajority();
        if (holderCount < majority) {
            throw new InputException(
                    ("%d other coordinators answer with a log, but %d must, or %s may hold the only copy of"
                                    + " acknowledged results; start the others, or see 'ldfi cluster recover'")
                            .formatted(holderCount, majority, name));
        }
    }

    private static List<NodeState> selectMembers(Voters voters, List<NodeState> states) {
        return selectReadyNodes(voters.config(), states).stream()
                .filter(node -> voters.contains(node.getName()))
                .toList();
    }

    private static List<NodeState> selectReadyNodes(ClusterConfig config, List<NodeState> states) {
        return states.stream()
                .filter(node -> node.getPhase() != Phase.PHASE_STARTING)
                .filter(node -> node.getMembership().equals(config.describeMembership()))
                .toList();
    }

    public String describeLoss() {
        if (Epochs.isEmpty(source.getEpoch())) {
            return ("No coordinator has a log, so recovery starts an empty one.%nWhat is lost: every campaign. To"
                            + " continue from a backup, use 'ldfi cluster restore' instead.")
                    .formatted();
        }
        if (source.getEpoch().getPending()) {
            return ("Recovery continues from the backup that was restored on %s, which ends at %s.%nWhat is lost: results,"
                            + " submissions and verdicts that were acknowledged after that backup, also after the restore.")
                    .formatted(source.getName(), LogPositions.describePosition(source.getLastEntry()));
        }
        List<String> holderNames = members.stream()
                .filter(node -> node.getEpoch().equals(source.getEpoch()))
                .map(NodeState::getName)
                .toList();
        String otherNames = voters.listNames().stream()
                .filter(name -> !holderNames.contains(name))
                .collect(Collectors.joining(", "));
        return ("Recovery continues from the log of %s, which ends at %s.%nWhat may be lost: results, submissions and"
                        + " verdicts that were acknowledged after that entry.%nOnly these coordinators, which are missing"
                        + " or have no log, can have held them: %s.%nLost experiments of running campaigns run again.")
                .formatted(
                        source.getName(),
                        LogPositions.describePosition(source.getLastEntry()),
                        otherNames.isEmpty() ? "none" : otherNames);
    }

    /** Returns the request for a new epoch. */
    public RecoverRequest createRequest() {
        RecoverRequest.Builder request = RecoverRequest.newBuilder()
                .setEpoch(Epochs.createSuccessor(Stream.concat(members.stream(), Stream.of(source))
                        .map(NodeState::getEpoch)
                        .toList()))
                .addAllMembers(members);
        return members.contains(source)
                ? request.setSource(source.getName()).build()
                : request.setSource(members.get(0).getName())
                        .setReplacedHolder(source)
                        .build();
    }

    /** Starts the new epoch, and returns when it has a leader. Each round renews the members' leases. */
    public void startEpoch(CoordinatorChannels channels, Duration timeout) throws InterruptedException {
        RecoverRequest request = createRequest();
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        do {
            String cause = "";
            try {
                // Overlapping commands call the members in the same order, so the first member chooses between them.
                for (NodeState member : members) {
                    Rpc.awaitResult(Rpc.startCall(
                            channels.getChannel(member.getName()),
                            AdminGrpc.getRecoverMethod(),
                            request,
                            ClusterInspector.ANSWER_TIMEOUT));
                }
            } catch (UnavailableException e) {
                cause = ": " + e.getMessage();
            }
            if (System.nanoTime() > deadlineNanos) {
                throw new UnavailableException("no leader was elected within " + timeout.toSeconds() + " s" + cause);
            }
            Thread.sleep(POLL_INTERVAL_MS);
        } while (!hasLeader(channels, request));
    }

    private static boolean hasLeader(CoordinatorChannels channels, RecoverRequest request) {
        return channels
                .fetchStates(NodeStateRequest.getDefaultInstance(), ClusterInspector.ANSWER_TIMEOUT)
                .join()
                .stream()
                .anyMatch(node -> node.getLeader()
                        && node.getEpoch().getId() == request.getEpoch().getId());
    }
}
