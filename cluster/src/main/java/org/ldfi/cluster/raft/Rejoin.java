package org.ldfi.cluster.raft;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.Blocker;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.Voters;
import org.ldfi.cluster.proto.Epoch;
import org.ldfi.cluster.proto.LogPosition;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.proto.Phase;
import org.ldfi.cluster.proto.RecoverRequest;
import org.ldfi.cluster.store.DamagedLogException;
import org.ldfi.cluster.store.Epochs;
import org.ldfi.cluster.store.LogPositions;
import org.ldfi.cluster.store.LogStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a voter's disk up to date by {@link RejoinRule}, before each start of Ratis. A node that is no voter stays in
 * this stage until it becomes one.
 */
public final class Rejoin {
    private static final Logger LOGGER = LoggerFactory.getLogger(Rejoin.class);

    private final RejoinEnvironment environment;
    private @Nullable NodeState previous;
    private Voters voters;
    private long startNanos;
    private volatile NodeState state;

    /** The epoch and the voters with which Ratis may start. */
    public record Admission(Epoch epoch, Voters voters) {}

    /**
     * Reads the disk.
     *
     * @param identity the fields of the state that do not depend on the disk
     * @param restart the planned restart that ended this process's previous run of Ratis, if one did
     */
    public Rejoin(Member member, NodeState identity, @Nullable Restart restart) throws IOException {
        this(member.config(), new MemberEnvironment(member), identity, restart);
    }

    Rejoin(ClusterConfig config, RejoinEnvironment environment, NodeState identity, @Nullable Restart restart)
            throws IOException {
        this.environment = environment;
        this.startNanos = environment.getNanoTime();
        this.previous = restart == null ? null : restart.syncedState();
        LogStore.Content content = LogStore.Content.EMPTY;
        boolean isDamaged = false;
        try {
            content = environment.inspectLog();
        } catch (DamagedLogException e) {
            LOGGER.error("the log is damaged and will be replaced by a copy: {}", e.getMessage());
            isDamaged = true;
        }
        voters = new Voters(config, content.voters());
        NodeState stored = identity.toBuilder()
                .setVoters(content.voters())
                .setEpoch(content.epoch())
                .setTerm(content.term())
                .setLastEntry(content.lastEntry())
                .setDamaged(isDamaged)
                .build();
        state = stored.toBuilder().setPhase(selectPhase(stored)).build();
        if (restart != null) {
            adoptVoters(restart.voters());
        }
    }

    /** Returns the state of the disk. Any thread may call it. */
    public NodeState getState() {
        return state;
    }

    /**
     * Asks the other coordinators once. Returns an admission if Ratis may start now.
     *
     * @throws IOException if the disk fails; this object must then be discarded
     */
    public Optional<Admission> attemptRejoin(@Nullable RecoverRequest recovery) throws IOException {
        // The recovery is published before the peers are asked, so a peer that abandons it later sees it here.
        state = state.toBuilder()
                .setRecoveryId(recovery == null ? 0 : recovery.getEpoch().getId())
                .setDiskFull(environment.isDiskFull())
                .build();
        if (recovery != null) {
            previous = null;
        }
        if (state.getDiskFull()) {
            state = state.toBuilder().setPhase(Phase.PHASE_REJOINING).build();
            return waitFor("its disk is full", "free space on the file system of " + state.getDataDirectory());
        }
        if (previous != null && isDiskCurrent(previous)) {
            return prepareStart(state.getEpoch(), Math.max(state.getTerm(), previous.getTerm()));
        }
        boolean haveElectionsEnded = haveElectionsEnded();
        List<NodeState> peers = environment.fetchStates();
        if (Histories.isRestoreBypassed(state, peers)) {
            Epoch rejected = state.getEpoch().toBuilder().setRejected(true).build();
            environment.writeHeader(rejected, voters);
            state = state.toBuilder().setEpoch(rejected).build();
            LOGGER.error("the restored backup is not applied, because other coordinators run with their own log");
        }
        if (adoptVoters(voters.selectLatest(peers))) {
            return Optional.empty();
        }
        state = state.toBuilder()
                .setPhase(selectPhase(state))
                .setHasLeader(peers.stream().anyMatch(NodeState::getLeader))
                .clearUnreachablePeers()
                .addAllUnreachablePeers(listUnreachableVoters(peers))
                .build();
        if (state.getPhase() == Phase.PHASE_REPLACED) {
            return waitFor(
                    "a standby has replaced it, so it is refused",
                    "to make it a standby, stop it, delete its data directory and start it");
        }
        if (state.getPhase() == Phase.PHASE_STANDBY) {
            return waitFor("it is a standby", "none is needed");
        }
        if (!haveElectionsEnded) {
            return Optional.empty();
        }
        RejoinRule rule = new RejoinRule(voters.listNames(), voters.listNonVoterNames(), state, peers);
        RejoinRule.Decision decision = recovery == null ? rule.decideRejoin() : rule.decideRecovery(recovery);
        if (recovery != null
                && recovery.hasReplacedHolder()
                && decision instanceof RejoinRule.StartEpoch start
                && start.epoch().equals(recovery.getEpoch())) {
            return startEpochFromCopy(start, recovery.getReplacedHolder());
        }
        return applyDecision(decision);
    }

    private List<String> listUnreachableVoters(List<NodeState> peers) {
        return RejoinRule.listMissingNames(voters.listNames(), peers).stream()
                .filter(name -> !name.equals(state.getName()))
                .toList();
    }

    private Optional<Admission> applyDecision(RejoinRule.Decision decision) throws IOException {
        if (decision instanceof RejoinRule.Keep keep) {
            LOGGER.info("the disk is current, at {}", LogPositions.describePosition(state.getLastEntry()));
            return prepareStart(state.getEpoch(), keep.term());
        }
        if (decision instanceof RejoinRule.Copy copy) {
            return copyLog(copy);
        }
        if (decision instanceof RejoinRule.StartEpoch start) {
            return startEpoch(start);
        }
        Blocker blocker = ((RejoinRule.Wait) decision).blocker();
        return waitFor(blocker.getReason(), blocker.getRemedy());
    }

    /**
     * A process that restarts Ratis remembers what it had synced, so it needs no peer to show that its disk is not old.
     * If it has missed a generation, another node may have had its Raft id meanwhile.
     */
    private boolean isDiskCurrent(NodeState synced) {
        return voters.contains(state.getName())
                && voters.set().getGeneration() <= synced.getVoters().getGeneration() + 1
                && state.getEpoch().equals(synced.getEpoch())
                && LogPositions.ORDER.compare(state.getLastEntry(), synced.getLastEntry()) >= 0;
    }

    /** Returns whether {@code latest} differs from the voters that this node knew. */
    private boolean adoptVoters(Voters latest) throws IOException {
        if (latest.equals(voters)) {
            return false;
        }
        LOGGER.info("the voters of generation {} are {}", latest.set().getGeneration(), latest.listNames());
        if (!Epochs.isEmpty(state.getEpoch())) {
            environment.writeHeader(state.getEpoch(), latest);
        }
        voters = latest;
        startNanos = environment.getNanoTime();
        state = state.toBuilder()
                .setVoters(latest.set())
                .setPhase(selectPhase(state))
                .build();
        return true;
    }

    private Phase selectPhase(NodeState disk) {
        if (voters.contains(disk.getName())) {
            return Phase.PHASE_REJOINING;
        }
        return Epochs.isEmpty(disk.getEpoch()) && !disk.getDamaged() ? Phase.PHASE_STANDBY : Phase.PHASE_REPLACED;
    }

    /**
     * With five or more coordinators, a candidate that holds a forgotten vote of this one may be missing from the
     * answers. Once its election has timed out, it has either lost or been voted for by one that answers.
     */
    private boolean haveElectionsEnded() {
        return voters.listNames().size() <= 3
                || TimeUnit.NANOSECONDS.toMillis(environment.getNanoTime() - startNanos)
                        > 2 * RatisSettings.MAX_ELECTION_TIMEOUT_MS;
    }

    private Optional<Admission> copyLog(RejoinRule.Copy copy) throws IOException {
        NodeState source = copy.source();
        setBlocker(Blockers.create("it is copying the log of " + source.getName(), "wait"));
        boolean isExtensible = !state.getDamaged() && state.getEpoch().equals(source.getEpoch());
        try {
            LogStore.Content content = environment.copyLog(source, voters, isExtensible ? state.getLastEntry() : null);
            LOGGER.info(
                    "the disk ended at {}; the copy ends at {}",
                    LogPositions.describePosition(state.getLastEntry()),
                    LogPositions.describePosition(content.lastEntry()));
            return prepareStart(content.epoch(), Math.max(copy.term(), content.term()));
        } catch (UnavailableException e) {
            return waitFor("the copy from " + source.getName() + " failed: " + e.getMessage(), "wait");
        }
    }

    private Optional<Admission> startEpochFromCopy(RejoinRule.StartEpoch start, NodeState holder) throws IOException {
        LogStore.Content content;
        try {
            content = environment.copyLog(holder, voters, null);
        } catch (UnavailableException e) {
            return waitFor("the copy from " + holder.getName() + " failed: " + e.getMessage(), "wait");
        }
        long term = Math.max(start.term(), Math.max(holder.getTerm(), content.term()));
        return prepareStart(createEpoch(start, content.epoch(), content.lastEntry(), term), term);
    }

    private Epoch createEpoch(RejoinRule.StartEpoch start, Epoch stored, LogPosition lastEntry, long term) {
        LOGGER.info("starting epoch {} after {}", start.epoch().getNumber(), LogPositions.describePosition(lastEntry));
        return start.epoch().toBuilder()
                .setSearchVersion(state.getSearchVersion())
                .setStart(lastEntry)
                .setStartTerm(term)
                .setRestoreId(stored.getRestoreId())
                .setMayBeOwnBackup(stored.getMayBeOwnBackup())
                .setIsOwnBackup(stored.getIsOwnBackup())
                .build();
    }

    private Optional<Admission> startEpoch(RejoinRule.StartEpoch start) throws IOException {
        Epoch epoch = createEpoch(start, state.getEpoch(), state.getLastEntry(), start.term());
        if (Epochs.isEmpty(state.getEpoch())) {
            environment.createLog(epoch, voters);
        }
        return prepareStart(epoch, start.term());
    }

    private Optional<Admission> prepareStart(Epoch epoch, long term) throws IOException {
        environment.prepareStart(epoch, voters, term);
        return Optional.of(new Admission(epoch, voters));
    }

    private Optional<Admission> waitFor(String reason, String remedy) {
        setBlocker(Blockers.create(reason, remedy));
        return Optional.empty();
    }

    private void setBlocker(Blocker blocker) {
        if (!blocker.equals(state.getBlocker())) {
            LOGGER.info("not voting: {}; remedy: {}", blocker.getReason(), blocker.getRemedy());
            state = state.toBuilder().setBlocker(blocker).build();
        }
    }
}
