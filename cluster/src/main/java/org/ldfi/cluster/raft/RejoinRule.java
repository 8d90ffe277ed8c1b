package org.ldfi.cluster.raft;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.campaign.proto.Blocker;
import org.ldfi.cluster.proto.Epoch;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.proto.Phase;
import org.ldfi.cluster.proto.RecoverRequest;
import org.ldfi.cluster.store.Epochs;
import org.ldfi.cluster.store.LogPositions;

/**
 * Decides when a coordinator whose disk may be empty or old can take part in Raft again.
 *
 * <p>Raft is safe if no member forgets a term, a vote or an entry that it acknowledged. A coordinator therefore first
 * obtains a term and a log that are at least what it could have had. With 2f+1 coordinators it gets them from
 *
 * <ol>
 *   <li>all coordinators, of which at most f have lost data: the highest term and the most advanced log; or
 *   <li>f+1 other active coordinators, among them the leader of their highest term. They intersect every majority that
 *       this coordinator was part of, and that leader holds every entry that it may still count as acknowledged.
 * </ol>
 *
 * <p>What a coordinator makes of the entries of another search version depends on where its snapshot ends. So each epoch
 * has one search version, and after an upgrade all coordinators continue from the snapshot and log of one of them.
 *
 * <p>A standby that has become a voter joins like any coordinator with an empty disk. Only answers with the same voters
 * count. Their senders have left the Raft group of the replaced node, which can therefore form no majority any more.
 * An emptied node forgets that it was replaced, so without a majority of logs the non-voters must confirm the voters.
 *
 * <p>A recovery stores its epoch only after a majority has left Raft for it. None of these can return by the second
 * rule, and by the first it sees the source's recovery or its epoch. So the old epoch acknowledges nothing afterwards.
 */
public final class RejoinRule {
    /** Orders logs from the least to the most advanced. */
    public static final Comparator<NodeState> LOG_ORDER = Comparator.comparingLong(RejoinRule::getEpochNumber)
            .thenComparing(NodeState::getLastEntry, LogPositions.ORDER);

    private final List<String> names;
    private final List<String> missingNonVoterNames;
    private final List<NodeState> members;
    private final NodeState self;
    private final List<NodeState> answers;
    private final List<Epoch> storedEpochs;
    private final List<NodeState> pendingRestores;
    private final List<String> otherVersionNames;

    /** What the coordinator does next. */
    sealed interface Decision {}

    record Wait(Blocker blocker) implements Decision {}

    /** Start Raft in {@code term} with the log on the disk. */
    record Keep(long term) implements Decision {}

    /** Start Raft in {@code term} with a copy of the log of {@code source}. */
    record Copy(NodeState source, long term) implements Decision {}

    /** Start {@code epoch} with the log on the disk. */
    record StartEpoch(Epoch epoch, long term) implements Decision {}

    /**
     * Creates the rule for one round of answers.
     *
     * @param names every voter, in the same order on each of them
     * @param nonVoterNames every other node that may have become a voter
     * @param peers the other coordinators' answers, all requested after this coordinator last ran Raft
     */
    RejoinRule(List<String> names, List<String> nonVoterNames, NodeState self, List<NodeState> peers) {
        this.names = names;
        this.members = Stream.concat(
                        Stream.of(self),
                        peers.stream()
                                .filter(peer -> peer.getPhase() != Phase.PHASE_STARTING)
                                .filter(peer -> peer.getSearchVersion() == self.getSearchVersion())
                                .filter(peer -> peer.getMembership().equals(self.getMembership()))
                                .filter(peer -> peer.getVoters().equals(self.getVoters())))
                .toList();
        this.missingNonVoterNames = listMissingNames(nonVoterNames, members);
        this.storedEpochs = members.stream().map(NodeState::getEpoch).toList();
        this.pendingRestores = Histories.listPendingRestores(members);
        this.answers = Histories.discardDivergedLogs(
                members.stream().filter(node -> names.contains(node.getName())).toList(), names.size() / 2 + 1);
        this.self = answers.get(0);
        this.otherVersionNames = peers.stream()
                .filter(peer -> names.contains(peer.getName()) && peer.getSearchVersion() != self.getSearchVersion())
                .map(NodeState::getName)
                .sorted()
                .toList();
    }

    Decision decideRejoin() {
        boolean isAnyActive = answers.stream().anyMatch(node -> node.getPhase() == Phase.PHASE_ACTIVE);
        NodeState disk = members.get(0);
        if (Histories.hasUnappliedBackup(disk, members)
                && (isAnyActive || disk.getEpoch().getRejected())) {
            return waitFor(
                    "its restored backup is not in use, because other coordinators have run with their own log since",
                    "to apply the backup, stop every coordinator and restore it again; to keep the cluster's log, stop this coordinator and delete its data directory");
        }
        for (NodeState peer : answers.subList(1, answers.size())) {
            if (peer.getRecoveryId() != 0
                    && storedEpochs.stream().noneMatch(epoch -> epoch.getId() == peer.getRecoveryId())) {
                return waitFor(peer.getName() + " takes part in a recovery", "wait");
            }
        }
        if (answers.size() == names.size()
                && !hasLogMajority(answers, getMajority())
                && !missingNonVoterNames.isEmpty()) {
            String missingNames = String.join(", ", missingNonVoterNames);
            return waitFor(
                    "no majority of the coordinators has a log, and the log may be on " + missingNames,
                    "start " + missingNames + " with the same cluster.json and version, with an empty disk if need be");
        }
        if (answers.size() == names.size() && !isAnyActive && !pendingRestores.isEmpty()) {
            return decideRestore();
        }
        if (Histories.listLatestEpochs(answers).size() > 1) {
            return waitFor(
                    "the coordinators' logs come from different recoveries or restores, and none has a majority",
                    "start every coordinator, or run 'ldfi cluster recover'");
        }
        NodeState best = findMostAdvanced();
        if (answers.size() < names.size()) {
            return decideWithLeader(getEpochNumber(best));
        }
        if (getEpochNumber(best) == 0 && answers.stream().noneMatch(NodeState::getDamaged)) {
            return decideCreation();
        }
        if (getEpochNumber(best) == 0) {
            return waitFor("no coordinator has an undamaged log", "restore a backup with 'ldfi cluster restore'");
        }
        List<String> lostNames = answers.stream()
                .filter(node -> getEpochNumber(node) < getEpochNumber(best))
                .map(NodeState::getName)
                .sorted()
                .toList();
        // A new epoch is on one disk only, until the others have copied it.
        if (lostNames.size() >= getMajority() && !isEpochNew(best.getEpoch())) {
            return waitFor(
                    "a majority of the coordinators have lost their logs (" + String.join(", ", lostNames)
                            + "), so acknowledged results may be missing from the others",
                    "restore one of those disks, or run 'ldfi cluster recover'");
        }
        return best.getEpoch().getSearchVersion() == self.getSearchVersion() ? followSource(best) : decideUpgrade(best);
    }

    /** Returns whether {@code epoch} has no entry, and supersedes every other log, also on the non-voters. */
    private boolean isEpochNew(Epoch epoch) {
        return Histories.isEpochUnused(epoch, members)
                && storedEpochs.stream()
                        .filter(other -> !other.getPending() && !Histories.isSameEpoch(epoch, other))
                        .allMatch(other -> Epochs.isSuccessor(epoch, other));
    }

    /** Every node has answered, and the voters' disks are empty. */
    private Decision decideCreation() {
        if (self.getVoters().getGeneration() > 0
                || members.stream()
                        .anyMatch(node -> node.getHadLog() || node.getDamaged() || getEpochNumber(node) > 0)) {
            return waitFor(
                    "the cluster has had a log, but the data directory of every coordinator is empty",
                    "start the coordinators with the data directories that hold the log, or run 'ldfi cluster restore';"
                            + " to continue without any campaign, run 'ldfi cluster recover'");
        }
        return self.getName().equals(names.get(0))
                ? startEpoch()
                : waitFor(names.get(0) + " has not created the log yet", "wait");
    }

    /** Decides under an operator's recovery, which names the log to continue from. */
    Decision decideRecovery(RecoverRequest recovery) {
        Epoch epoch = recovery.getEpoch();
        if (!Histories.isEpochUnused(epoch, members)) {
            return decideRejoin();
        }
        if (self.getName().equals(recovery.getSource())) {
            return answers.stream()
                                    .filter(node -> node.getRecoveryId() == epoch.getId())
                                    .count()
                            >= getMajority()
                    ? new StartEpoch(epoch, findHighestTerm())
                    : waitFor("no majority of the coordinators takes part in the recovery yet", "wait");
        }
        return answers.stream()
                .filter(node -> node.getPhase() == Phase.PHASE_ACTIVE && Histories.isSameEpoch(node.getEpoch(), epoch))
                .max(LOG_ORDER)
                .<Decision>map(source -> new Copy(source, findHighestTerm()))
                .orElseGet(() -> waitFor(recovery.getSource() + " has not started the recovery yet", "wait"));
    }

    /** Every voter has answered. Only the operator may discard entries that can be later than the restore. */
    private Decision decideRestore() {
        NodeState source = pendingRestores.get(0);
        if (!names.contains(source.getName())) {
            return waitFor(
                    "a backup was restored on " + source.getName() + ", which does not vote",
                    "delete the data directory of " + source.getName() + ", and restore the backup on one of "
                            + String.join(", ", names));
        }
        if (pendingRestores.stream().anyMatch(node -> !node.getLastEntry().equals(source.getLastEntry()))) {
            return waitFor(
                    "different backups were restored on "
                            + pendingRestores.stream().map(NodeState::getName).collect(Collectors.joining(", ")),
                    "stop the coordinators with the unwanted backup, and delete their data directories");
        }
        String advancedNames = answers.stream()
                .filter(node -> pendingRestores.stream()
                        .noneMatch(restored -> Histories.isLogReplacedBy(node, restored.getEpoch())))
                .map(NodeState::getName)
                .sorted()
                .collect(Collectors.joining(", "));
        if (!advancedNames.isEmpty()) {
            return waitFor(
                    advancedNames + " may have acknowledged entries after the backup was restored on "
                            + source.getName(),
                    "to apply the backup, run 'ldfi cluster recover'; to keep the cluster's log, stop "
                            + source.getName() + " and delete its data directory");
        }
        return self.getName().equals(source.getName())
                ? startEpoch()
                : waitFor(source.getName() + " has not applied the restored backup yet", "wait");
    }

    private StartEpoch startEpoch() {
        return new StartEpoch(Epochs.createSuccessor(storedEpochs).build(), findHighestTerm());
    }

    /** No coordinator is active, so all see the same logs and choose the same source. */
    private Decision decideUpgrade(NodeState best) {
        String sourceName = answers.stream()
                .filter(node -> LOG_ORDER.compare(node, best) == 0)
                .map(NodeState::getName)
                .min(Comparator.naturalOrder())
                .orElseThrow();
        return self.getName().equals(sourceName)
                ? startEpoch()
                : waitFor(sourceName + " has not upgraded the log yet", "wait");
    }

    private Decision decideWithLeader(long epochNumber) {
        List<NodeState> active = answers.stream()
                .filter(node -> node.getPhase() == Phase.PHASE_ACTIVE && getEpochNumber(node) == epochNumber)
                .toList();
        long activeTerm = active.stream().mapToLong(NodeState::getTerm).max().orElse(0);
        if (active.size() >= getMajority()) {
            for (NodeState node : active) {
                if (node.getLeader() && node.getTerm() == activeTerm) {
                    return followSource(node);
                }
            }
        }
        if (!otherVersionNames.isEmpty()) {
            return waitFor(
                    "its version of ldfi differs from that of " + String.join(", ", otherVersionNames),
                    "restart every coordinator with the same version");
        }
        String missingNames = String.join(", ", listMissingNames(names, answers));
        return waitFor(
                "it cannot verify that its disk is current without an answer from " + missingNames,
                "start " + missingNames + " with the same cluster.json; if a disk or machine is lost, run 'ldfi cluster"
                        + " replace'; to continue without it, run 'ldfi cluster recover'");
    }

    private Decision followSource(NodeState source) {
        if (LOG_ORDER.compare(self, source) >= 0) {
            return new Keep(findHighestTerm());
        }
        return source.getPhase() == Phase.PHASE_ACTIVE
                ? new Copy(source, findHighestTerm())
                : waitFor(source.getName() + " has the most advanced log and is not active yet", "wait");
    }

    private NodeState findMostAdvanced() {
        return answers.stream()
                .max(LOG_ORDER.thenComparing(node -> node.getPhase() == Phase.PHASE_ACTIVE))
                .orElseThrow();
    }

    private long findHighestTerm() {
        return answers.stream().mapToLong(NodeState::getTerm).max().orElseThrow();
    }

    private int getMajority() {
        return names.size() / 2 + 1;
    }

    /** Returns whether {@code majority} of {@code voters} have a log, so that one would know of a replacement. */
    public static boolean hasLogMajority(List<NodeState> voters, int majority) {
        return voters.stream()
                        .filter(node ->
                                getEpochNumber(node) > 0 && !node.getEpoch().getPending())
                        .count()
                >= majority;
    }

    /** Returns those of {@code names} that have no state in {@code states}. */
    public static List<String> listMissingNames(List<String> names, List<NodeState> states) {
        return names.stream()
                .filter(name ->
                        states.stream().noneMatch(state -> state.getName().equals(name)))
                .toList();
    }

    private static long getEpochNumber(NodeState node) {
        return node.getEpoch().getNumber();
    }

    private static Wait waitFor(String reason, String remedy) {
        return new Wait(Blockers.create(reason, remedy));
    }
}
