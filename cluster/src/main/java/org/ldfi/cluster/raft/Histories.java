package org.ldfi.cluster.raft;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.ldfi.cluster.proto.Epoch;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.proto.Phase;
import org.ldfi.cluster.store.Epochs;
import org.ldfi.cluster.store.LogPositions;

/**
 * Resolves the epochs on the disks that answer into one line of descent, along which epoch numbers order the logs.
 * Epochs diverge if a recovery does not see an earlier recovery, upgrade or restore.
 */
public final class Histories {
    private Histories() {}

    /** Returns the nodes whose restored backup may still take effect, ordered by name. */
    static List<NodeState> listPendingRestores(List<NodeState> nodes) {
        return nodes.stream()
                .filter(node ->
                        hasUnappliedBackup(node, nodes) && !node.getEpoch().getRejected())
                .sorted(Comparator.comparing(NodeState::getName))
                .toList();
    }

    /** Returns whether {@code node} has a restored backup that no epoch of {@code nodes} supersedes. */
    public static boolean hasUnappliedBackup(NodeState node, List<NodeState> nodes) {
        return node.getEpoch().getPending()
                && nodes.stream()
                        .map(NodeState::getEpoch)
                        .noneMatch(epoch -> !epoch.getPending() && Epochs.isSuccessor(epoch, node.getEpoch()));
    }

    /** Returns whether one of {@code peers} may have acknowledged entries since a backup was restored on {@code node}. */
    static boolean isRestoreBypassed(NodeState node, List<NodeState> peers) {
        return hasUnappliedBackup(node, peers)
                && !node.getEpoch().getRejected()
                && peers.stream().anyMatch(peer -> peer.getPhase() == Phase.PHASE_ACTIVE);
    }

    /** Returns whether the log of {@code node} has no entry beyond those that the restore of {@code pending} read. */
    static boolean isLogReplacedBy(NodeState node, Epoch pending) {
        return Epochs.isEmpty(node.getEpoch())
                || (Epochs.isSuccessor(pending, node.getEpoch())
                        && LogPositions.ORDER.compare(node.getLastEntry(), pending.getReplacedEntry()) <= 0);
    }

    /** Returns the node with a restored backup, or else the one with the most advanced log, if any has a log. */
    public static Optional<NodeState> selectRecoverySource(List<NodeState> nodes, int majority) {
        List<NodeState> holders = discardDivergedLogs(nodes, majority).stream()
                .filter(node -> !Epochs.isEmpty(node.getEpoch()))
                .toList();
        List<Epoch> latestEpochs = listLatestEpochs(holders);
        // Every failed recovery raises the epoch number, so the entries order diverged epochs.
        return listPendingRestores(nodes).stream()
                .findFirst()
                .or(() -> holders.stream()
                        .filter(node -> latestEpochs.contains(node.getEpoch()))
                        .max(Comparator.comparing(NodeState::getLastEntry, LogPositions.ORDER)));
    }

    /**
     * Returns whether the coordinator {@code active} must leave Raft because of the epoch of {@code peer}. A diverged
     * epoch wins only if a majority runs it, which its leader shows.
     */
    static boolean isSupersededBy(NodeState active, NodeState peer) {
        Epoch own = active.getEpoch();
        Epoch other = peer.getEpoch();
        if (Epochs.isSuccessor(other, own)) {
            return !other.getPending() && !isAbandoned(other, List.of(active, peer));
        }
        return !isSameEpoch(own, other) && !Epochs.isSuccessor(own, other) && peer.getLeader();
    }

    /** Returns whether none of {@code nodes} has an entry that was appended in {@code epoch}, or a later epoch. */
    static boolean isEpochUnused(Epoch epoch, List<NodeState> nodes) {
        return nodes.stream()
                .allMatch(node -> isSameEpoch(node.getEpoch(), epoch)
                        ? node.getLastEntry().equals(node.getEpoch().getStart())
                        : node.getEpoch().getPending() || !Epochs.isSuccessor(node.getEpoch(), epoch));
    }

    /**
     * Returns whether {@code epoch} has no entry, while an epoch that it superseded has elected a later leader. That
     * happens if the only disk with {@code epoch} is absent for a time.
     */
    private static boolean isAbandoned(Epoch epoch, List<NodeState> nodes) {
        return epoch.hasStartTerm()
                && isEpochUnused(epoch, nodes)
                && nodes.stream()
                        .anyMatch(node -> Epochs.isSuccessor(epoch, node.getEpoch())
                                && node.getLastEntry().getTerm() > epoch.getStartTerm());
    }

    /** Returns the epochs of {@code nodes} that none of the others supersedes; more than one if they have diverged. */
    static List<Epoch> listLatestEpochs(List<NodeState> nodes) {
        return nodes.stream()
                .map(NodeState::getEpoch)
                .filter(epoch -> nodes.stream().noneMatch(other -> Epochs.isSuccessor(other.getEpoch(), epoch)))
                .collect(Collectors.toMap(Epochs::getId, epoch -> epoch, (first, second) -> first))
                .values()
                .stream()
                .toList();
    }

    /**
     * Returns {@code nodes}, with an empty disk for each restored backup, each abandoned epoch and each epoch that lost
     * to a majority's.
     */
    static List<NodeState> discardDivergedLogs(List<NodeState> nodes, int majority) {
        List<NodeState> started = discardLogs(nodes, epoch -> epoch.getPending() || isAbandoned(epoch, nodes));
        return listLatestEpochs(started).stream()
                .filter(latest -> started.stream()
                                .filter(node -> isSameEpoch(node.getEpoch(), latest))
                                .count()
                        >= majority)
                .findFirst()
                .map(chosen -> discardLogs(
                        started, epoch -> !isSameEpoch(chosen, epoch) && !Epochs.isSuccessor(chosen, epoch)))
                .orElse(started);
    }

    static boolean isSameEpoch(Epoch first, Epoch second) {
        return Epochs.getId(first) == Epochs.getId(second);
    }

    private static List<NodeState> discardLogs(List<NodeState> nodes, Predicate<Epoch> isDiscarded) {
        return nodes.stream()
                .map(node -> isDiscarded.test(node.getEpoch())
                        ? node.toBuilder()
                                .clearEpoch()
                                .setLastEntry(LogPositions.EMPTY)
                                .setDamaged(true)
                                .build()
                        : node)
                .toList();
    }
}
