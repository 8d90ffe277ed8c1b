package org.ldfi.cluster.raft;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.Futures;
import org.ldfi.campaign.LogStateMachine;
import org.ldfi.campaign.NotLeaderException;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.Blocker;
import org.ldfi.cluster.config.Voters;
import org.ldfi.cluster.proto.CopyRequest;
import org.ldfi.cluster.proto.LogPart;
import org.ldfi.cluster.proto.LogPosition;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.proto.Phase;
import org.ldfi.cluster.rpc.Rpc;
import org.ldfi.cluster.store.CommitMark;
import org.ldfi.cluster.store.LogPositions;
import org.ldfi.cluster.thread.Threads;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of Ratis on a disk that {@link Rejoin} has prepared. After a failure it is closed, and never restarted. */
public final class Replica implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

    /** In calls of {@link #checkHealth}. */
    private static final int MAX_LEADER_STALL_CHECK_COUNT = 100;

    private static final int MAX_FOLLOWER_STALL_CHECK_COUNT = 300;
    private static final long APPLY_TIMEOUT_S = 30;

    private final Member member;
    private final NodeState identity;
    private final RatisLog log;
    private final CommitMark commitMark;
    private final Scrubber scrubber;
    private final VoterChange voterChange;
    private final RatisStateMachine stateMachine;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final List<PeerMonitor> monitors;
    private final List<Reconnector> reconnectors;
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final ExecutorService appender = Executors.newSingleThreadExecutor(Threads.createFactory("append"));
    private final ExecutorService requestExecutor = Executors.newSingleThreadExecutor(Threads.createFactory("raft"));
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong callCount = new AtomicLong();
    private final StallDetector leaderStall = new StallDetector(MAX_LEADER_STALL_CHECK_COUNT);
    private final StallDetector followerStall = new StallDetector(MAX_FOLLOWER_STALL_CHECK_COUNT);
    private @Nullable NodeState syncedState;

    /** {@code leadershipListener} receives the term in which this coordinator leads, or 0. */
    public Replica(
            Member member,
            NodeState identity,
            Rejoin.Admission admission,
            RatisLog log,
            LogStateMachine delegate,
            LongConsumer leadershipListener)
            throws IOException {
        Voters voters = admission.voters();
        this.member = member;
        this.identity = identity.toBuilder()
                .setPhase(Phase.PHASE_ACTIVE)
                .setEpoch(admission.epoch())
                .setVoters(voters.set())
                .setIncarnation(ThreadLocalRandom.current().nextLong())
                .clearBlocker()
                .build();
        this.log = log;
        this.commitMark = member.store().openCommitMark();
        if (voters.listNames().size() == 1) {
            commitMark.syncEachAdvance();
        }
        this.scrubber = new Scrubber(member.store(), commitMark, failure::complete);
        this.voterChange = new VoterChange(member, voters);
        this.stateMachine = new RatisStateMachine(
                delegate,
                voterChange,
                commitMark,
                member.config().snapshotThresholdBytes(),
                leadershipListener,
                failure::complete);
        RaftGroup group = RatisSettings.createGroup(member, admission.epoch(), voters);
        this.server = RatisSettings.createServer(
                member, RaftPeerId.valueOf(voters.getRaftId(member.getName())), group, stateMachine, requestExecutor);
        this.division = server.getDivision(group.getGroupId());
        this.monitors = member.selectPeers(voters).getNames().stream()
                .map(name -> new PeerMonitor(name, member.peers()))
                .toList();
        this.reconnectors = monitors.stream()
                .map(monitor -> new Reconnector(division, monitor, voters.getRaftId(monitor.getName())))
                .toList();
    }

    public void start() throws IOException {
        log.attachReplica(this);
        server.start();
        scrubber.start(division.getInfo()::getCurrentTerm);
    }

    /** Returns whether the snapshot is still being loaded into the state machine, which answers no call meanwhile. */
    public boolean isLoadingSnapshot() {
        return stateMachine.isLoadingSnapshot();
    }

    /** Any thread may call this once {@link #start} has loaded the log. A failed replica reports no log. */
    public NodeState getState() {
        try {
            if (!failure.isDone()) {
                return readState();
            }
        } catch (IllegalStateException e) {
            // Ratis closes its log after a write error, and every accessor throws from then on.
            failure.complete(e);
        }
        return identity.toBuilder()
                .setPhase(Phase.PHASE_STARTING)
                .setBlocker(Blockers.forFailure(failure.join()))
                .build();
    }

    private NodeState readState() {
        RaftLog raftLog = division.getRaftLog();
        long leaderTerm = stateMachine.getLeaderTerm();
        LogPosition lastEntry = LogPositions.selectLater(
                LogPositions.of(raftLog.getLastEntryTermIndex()),
                stateMachine.getStateMachineStorage().getLatestPosition());
        long term = division.getInfo().getCurrentTerm();
        NodeState.Builder state = identity.toBuilder()
                .setTerm(term)
                .setLastEntry(lastEntry)
                .setCommitIndex(raftLog.getLastCommittedIndex())
                .setAcknowledgedIndex(stateMachine.getAcknowledgements().limitIndex(raftLog.getLastCommittedIndex()))
                .setAppliedIndex(stateMachine.getAppliedIndex())
                .setLeader(leaderTerm != 0 && leaderTerm == term);
        monitors.stream()
                .filter(monitor -> monitor.getState().isEmpty())
                .forEach(monitor -> state.addUnreachablePeers(monitor.getName()));
        return state.setHasLeader(state.getLeader() || listPeerStates().stream().anyMatch(NodeState::getLeader))
                .build();
    }

    private List<NodeState> listPeerStates() {
        return monitors.stream().flatMap(monitor -> monitor.getState().stream()).toList();
    }

    /** Returns the state with the last entry that is synced or, once Ratis has closed its log, the last such state. */
    public Optional<NodeState> findSyncedState() {
        try {
            RaftLog raftLog = division.getRaftLog();
            LogPosition synced = LogPositions.selectLater(
                    LogPositions.of(raftLog.getTermIndex(raftLog.getFlushIndex())),
                    stateMachine.getStateMachineStorage().getLatestPosition());
            syncedState = readState().toBuilder().setLastEntry(synced).build();
        } catch (IllegalStateException e) {
            failure.complete(e);
        }
        return Optional.ofNullable(syncedState);
    }

    /** Returns the voters with which Ratis must be restarted, if they have changed. */
    public Optional<Voters> findNextVoters() {
        return voterChange.findSuccessors();
    }

    /**
     * Writes the next voters, if there are any, to the header. Closing Ratis takes seconds, and no other node may know
     * that they are committed, so a crash meanwhile would leave the cluster waiting for the replaced node.
     */
    public void saveNextVoters() throws IOException {
        Optional<Voters> next = findNextVoters();
        if (next.isPresent()) {
            member.store().writeHeader(identity.getEpoch(), next.get().set());
        }
    }

    /** Returns the damage that the files of the log have suffered while Ratis ran, if any. */
    public Optional<IOException> findDamage() {
        return scrubber.findDamage();
    }

    /**
     * Probes the peers. The owner calls it about ten times a second.
     *
     * @throws IOException if this replica must be closed
     */
    public void checkHealth() throws IOException {
        if (failure.isDone()) {
            throw new IOException(String.valueOf(failure.join()), failure.join());
        }
        if (!division.getInfo().isAlive()) {
            throw new IOException("Ratis has stopped; the log of the process has the cause");
        }
        if (!member.store().isPresent()) {
            throw new IOException("the data directory was deleted");
        }
        monitors.forEach(monitor -> monitor.startProbe(division.getRaftLog().getLastCommittedIndex()));
        List<NodeState> peers = listPeerStates();
        NodeState state = getState();
        for (NodeState peer : peers) {
            if (Histories.isSupersededBy(state, peer)) {
                throw new IOException(peer.getName() + " is in the later epoch "
                        + peer.getEpoch().getNumber());
            }
        }
        voterChange.checkVoters(state, peers, this::appendEntry);
        reconnectors.forEach(Reconnector::checkPeer);
        checkProgress(peers);
    }

    /** Heartbeats continue while a disk or a replication stream is stuck, so Raft itself would never react. */
    private void checkProgress(List<NodeState> peers) throws IOException {
        long appliedIndex = stateMachine.getAppliedIndex();
        boolean isLeading = division.getInfo().isLeader();
        long commitIndex = division.getRaftLog().getLastCommittedIndex();
        // If every coordinator is still applying the same entry, a successor would be no faster.
        boolean isStuck = commitIndex > appliedIndex
                ? peers.stream().anyMatch(peer -> peer.getAppliedIndex() > appliedIndex)
                : division.getRaftLog().getNextIndex() - 1 > appliedIndex;
        if (leaderStall.isStalled(appliedIndex, isLeading && isStuck)) {
            LOGGER.warn("stepping down, because entry {} is not committed and applied", appliedIndex + 1);
            server.transferLeadership(new TransferLeadershipRequest(
                    clientId,
                    server.getId(),
                    division.getGroup().getGroupId(),
                    callCount.incrementAndGet(),
                    null,
                    RatisSettings.MAX_ELECTION_TIMEOUT_MS));
        }
        // A follower restarts only if it could rejoin at once.
        boolean canRejoin = peers.size() == monitors.size() && peers.stream().anyMatch(NodeState::getLeader);
        long acknowledgedIndex = stateMachine.getAcknowledgements().limitIndex(commitIndex);
        boolean isBehind =
                peers.stream().anyMatch(peer -> peer.getLeader() && peer.getCommitIndex() > acknowledgedIndex);
        if (followerStall.isStalled(acknowledgedIndex, canRejoin && isBehind)) {
            throw new IOException(
                    "entry " + (acknowledgedIndex + 1) + " does not arrive from the leader, or is not acknowledged");
        }
    }

    double getMinHeapRatio() {
        long ownBytes = Runtime.getRuntime().maxMemory();
        return (double) monitors.stream()
                        .mapToLong(PeerMonitor::getMaxHeapBytes)
                        .reduce(ownBytes, Math::min)
                / ownBytes;
    }

    List<Blocker> getBlockers() {
        NodeState state = getState();
        return monitors.stream()
                .flatMap(monitor -> monitor.findBlocker(state).stream())
                .toList();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // thenCompose consumes the nested future.
    CompletableFuture<Void> appendEntry(ByteString entry) {
        // Ratis blocks the caller until the entry is in its queue. After close, the executor fails the future.
        CompletableFuture<RaftClientReply> reply =
                CompletableFuture.completedFuture(entry).thenComposeAsync(this::submitEntry, appender);
        return reply.handle((value, error) -> {
            if (error != null) {
                throw new UnavailableException("cannot append: " + Futures.unwrapFailure(error), error);
            }
            if (!value.isSuccess()) {
                throw value.getNotLeaderException() != null
                        ? new NotLeaderException()
                        : new UnavailableException("cannot append: " + value.getException());
            }
            return null;
        });
    }

    private CompletableFuture<RaftClientReply> submitEntry(ByteString entry) {
        // A recovery by a majority of the next voters would not stop a majority of these.
        if (findNextVoters().isPresent()) {
            return CompletableFuture.failedFuture(new UnavailableException("the voters are changing"));
        }
        try {
            return server.submitClientRequestAsync(RaftClientRequest.newBuilder()
                    .setClientId(clientId)
                    .setServerId(server.getId())
                    .setGroupId(division.getGroup().getGroupId())
                    .setCallId(callCount.incrementAndGet())
                    .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry.toByteArray())))
                    .setType(RaftClientRequest.writeRequestType())
                    .build());
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    CompletableFuture<Void> awaitApplied(long index) {
        return stateMachine
                .awaitApplied(index)
                .copy()
                .orTimeout(APPLY_TIMEOUT_S, TimeUnit.SECONDS)
                .exceptionally(error -> {
                    throw new UnavailableException(
                            "entry " + index + " was not applied within " + APPLY_TIMEOUT_S + " s");
                });
    }

    /** Passes a copy of the log or a backup to {@code sink}, which may block. */
    public void uploadLog(CopyRequest request, Consumer<LogPart> sink) throws IOException {
        if (request.getIncarnation() != identity.getIncarnation()) {
            throw new UnavailableException(member.getName() + " has restarted");
        }
        SnapshotWriter snapshots = stateMachine.getStateMachineStorage();
        LogUpload upload = new LogUpload(sink);
        try {
            if (request.getBackup()) {
                Rpc.awaitResult(log.awaitReadIndex());
                upload.sendSnapshot(snapshots.getFiles(), Rpc.awaitResult(stateMachine.writeSnapshot(false)));
            } else {
                upload.sendLog(request, snapshots.getFiles(), snapshots.getLatestPosition(), division.getRaftLog());
            }
        } catch (IOException e) {
            scrubber.requestPass();
            throw e;
        }
    }

    /** Writes a snapshot of the applied entries, and returns when it is synced. */
    public void saveSnapshot() {
        Rpc.awaitResult(stateMachine.writeSnapshot(false));
    }

    /** Writes the header and a snapshot from the state in memory, which makes most of the other files unnecessary. */
    public void rewriteFiles() throws IOException {
        member.store().writeHeader(identity.getEpoch(), identity.getVoters());
        Rpc.awaitResult(stateMachine.writeSnapshot(true));
    }

    @Override
    public void close() throws IOException {
        failure.complete(new IOException("the replica is closed"));
        stateMachine.stopLeading();
        appender.shutdown();
        reconnectors.forEach(Reconnector::close);
        scrubber.close();
        try (commitMark) {
            server.close();
        } finally {
            stateMachine.stopLeading();
            stateMachine.close();
            Threads.interruptAndAwait(requestExecutor);
        }
    }
}
