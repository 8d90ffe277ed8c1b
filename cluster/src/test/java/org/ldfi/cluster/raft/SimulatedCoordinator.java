package org.ldfi.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.cluster.config.Voters;
import org.ldfi.cluster.proto.Epoch;
import org.ldfi.cluster.proto.LogPosition;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.proto.Phase;
import org.ldfi.cluster.proto.VoterSet;
import org.ldfi.cluster.store.LogPositions;
import org.ldfi.cluster.store.LogStore;

/** A coordinator of {@link RepairSimulation}: the real {@link Rejoin} and {@link RecoveryLease} on a disk in memory. */
final class SimulatedCoordinator implements RejoinEnvironment {
    final String name;
    Disk disk = Disk.EMPTY;
    boolean hadLog;
    boolean isRunning;
    boolean isPaused;
    boolean isLeader;

    /** The coordinator has its peers' answers, and has not acted on them yet. */
    boolean isDeciding;

    private final RepairSimulation simulation;
    private RecoveryLease lease;
    private Rejoin rejoin;
    private long incarnation;

    /** {@code nextVoters} is the default instance unless the entry replaces a voter. */
    record Entry(long term, int id, VoterSet nextVoters) {}

    record Disk(Epoch epoch, VoterSet voters, long term, List<Entry> entries) {
        static final Disk EMPTY = new Disk(Epoch.getDefaultInstance(), VoterSet.getDefaultInstance(), 0, List.of());

        LogPosition getLastEntry() {
            return entries.isEmpty()
                    ? LogPositions.EMPTY
                    : LogPositions.of(entries.get(entries.size() - 1).term(), entries.size() - 1);
        }

        boolean containsEntry(LogPosition position) {
            long index = position.getIndex();
            return index >= 0
                    && index < entries.size()
                    && entries.get((int) index).term() == position.getTerm();
        }

        boolean isEpochUnused() {
            return epoch.hasStart() && epoch.getStart().equals(getLastEntry());
        }

        boolean hasOwnEntries() {
            return epoch.hasStart() && !epoch.getStart().equals(getLastEntry());
        }

        Disk withLog(long newTerm, List<Entry> newEntries) {
            return new Disk(epoch, voters, newTerm, newEntries);
        }
    }

    SimulatedCoordinator(String name, RepairSimulation simulation) {
        this.name = name;
        this.simulation = simulation;
    }

    void startProcess() {
        isPaused = false;
        if (!isRunning) {
            isRunning = true;
            incarnation++;
            lease = new RecoveryLease(this::getNanoTime);
            leaveRaft(null);
        }
    }

    void killProcess() {
        isRunning = false;
        isLeader = false;
    }

    void writeLog(long term, List<Entry> entries) {
        isLeader &= term == disk.term();
        disk = disk.withLog(term, entries);
    }

    boolean isReachable() {
        return isRunning && !isPaused;
    }

    boolean isActive() {
        return isReachable() && rejoin == null;
    }

    Voters getVoters() {
        return new Voters(simulation.config, disk.voters());
    }

    RecoveryLease getLease() {
        return lease;
    }

    NodeState getState() {
        return rejoin != null
                ? rejoin.getState()
                : createIdentity()
                        .setPhase(Phase.PHASE_ACTIVE)
                        .setIncarnation(incarnation)
                        .setEpoch(disk.epoch())
                        .setVoters(disk.voters())
                        .setTerm(disk.term())
                        .setLastEntry(disk.getLastEntry())
                        .setLeader(isLeader)
                        .build();
    }

    private NodeState.Builder createIdentity() {
        return NodeState.newBuilder()
                .setName(name)
                .setMembership(simulation.membership)
                .setRunId(incarnation)
                .setHadLog(hadLog);
    }

    /** Runs one iteration of the loops of {@code Lifecycle}. */
    void runStep() {
        if (!isReachable() || isDeciding) {
            return;
        }
        if (rejoin == null) {
            checkHealth();
            return;
        }
        try {
            if (rejoin.attemptRejoin(lease.findRequest(getState()).orElse(null)).isPresent()) {
                rejoin = null;
                hadLog = true;
                incarnation++;
            }
        } catch (IOException e) {
            killProcess();
        }
    }

    private void checkHealth() {
        NodeState state = getState();
        Voters voters = getVoters();
        List<NodeState> peers = simulation.listStates(this);
        if (peers.stream().anyMatch(peer -> voters.contains(peer.getName()) && Histories.isSupersededBy(state, peer))
                || lease.findRequest(state).isPresent()) {
            leaveRaft(null);
        } else if (!voters.selectLatest(peers).equals(voters)) {
            changeVoters(voters.selectLatest(peers));
        }
    }

    void changeVoters(Voters next) {
        Restart restart = new Restart(getState(), next);
        disk = new Disk(disk.epoch(), next.set(), disk.term(), disk.entries());
        leaveRaft(restart);
    }

    private void leaveRaft(Restart restart) {
        isLeader = false;
        try {
            rejoin = new Rejoin(simulation.config, this, createIdentity().build(), restart);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public long getNanoTime() {
        return simulation.nanoTime;
    }

    @Override
    public List<NodeState> fetchStates() {
        List<NodeState> states = simulation.listStates(this);
        isDeciding = true;
        simulation.runConcurrentEvents();
        isDeciding = false;
        return states;
    }

    @Override
    public boolean isDiskFull() {
        return false;
    }

    @Override
    public LogStore.Content inspectLog() {
        return new LogStore.Content(disk.epoch(), disk.voters(), disk.term(), disk.getLastEntry());
    }

    @Override
    public void writeHeader(Epoch epoch, Voters voters) throws IOException {
        prepareStart(epoch, voters, disk.term());
    }

    @Override
    public void createLog(Epoch epoch, Voters voters) throws IOException {
        writeDisk(new Disk(epoch, voters.set(), 0, List.of()));
    }

    @Override
    public LogStore.Content copyLog(NodeState source, Voters voters, LogPosition base) throws IOException {
        SimulatedCoordinator peer = simulation.getNode(source.getName());
        boolean isServing = source.getPhase() == Phase.PHASE_REPLACED
                ? peer.isReachable() && peer.getState().getPhase() == Phase.PHASE_REPLACED
                : peer.isActive() && peer.incarnation == source.getIncarnation();
        if (!isServing) {
            throw new UnavailableException(peer.name + " has restarted");
        }
        LogPosition last = peer.disk.getLastEntry();
        List<Entry> entries = new ArrayList<>(peer.disk.entries());
        if (base != null && peer.disk.containsEntry(base)) {
            simulation.probes.add(RepairSimulation.Probe.EXTENDED_LOG);
            entries.subList(0, (int) base.getIndex() + 1).clear();
            entries.addAll(0, disk.entries());
            assertThat(entries).as("the extended log of " + name).isEqualTo(peer.disk.entries());
        }
        writeDisk(new Disk(
                MemberEnvironment.checkCopy(source, last),
                voters.set(),
                Math.max(disk.term(), last.getTerm()),
                entries));
        return inspectLog();
    }

    @Override
    public void prepareStart(Epoch epoch, Voters voters, long term) throws IOException {
        writeDisk(new Disk(epoch, voters.set(), term, disk.entries()));
    }

    private void writeDisk(Disk content) throws IOException {
        disk = content;
        if (simulation.drawFault(20)) {
            throw new IOException("the process crashes after this write");
        }
    }
}
