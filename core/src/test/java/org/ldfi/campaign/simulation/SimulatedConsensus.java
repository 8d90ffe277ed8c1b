package org.ldfi.campaign.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.scheduler.CoordinatorOptions;

/**
 * What Raft guarantees, without its messages: one committed log, a leader that needs a majority, and deposed leaders
 * that learn of it late. Concurrent appends commit in any order, and a failed one may commit all the same.
 */
final class SimulatedConsensus {
    private static final long HEARTBEAT_INTERVAL_MS = 100;

    final Simulator simulator;
    final SimulatedNetwork network;
    /** The voters, the standbys and the nodes that have been replaced. */
    final List<SimulatedCoordinator> nodes = new ArrayList<>();

    final SimulatedVoters voters;
    final List<CommittedEntry> committed = new ArrayList<>();

    /** The probability that an append fails, or commits twice, although its leader is healthy. */
    double appendFaultProbability;
    /** False makes leaders blind to missing coordinators, so that only the barrier withholds verdicts. */
    boolean reportsBlockers = true;

    double minHeapRatio = 1;
    /** Planted faults, which the invariants must detect. */
    boolean appliesBeforeCommit;

    boolean skipsBarrier;
    boolean confirmsBarrierOnEmptyStandby;

    private final CoordinatorOptions options;
    private @Nullable SimulatedCoordinator leader;
    private long term;
    private long electionAtMs;

    SimulatedConsensus(Simulator simulator, SimulatedNetwork network, int nodeCount, CoordinatorOptions options) {
        this.simulator = simulator;
        this.network = network;
        for (int index = 0; index < nodeCount; index++) {
            nodes.add(new SimulatedCoordinator(this, "coordinator-" + index, options));
        }
        this.options = options;
        this.voters = new SimulatedVoters(this, nodes);
        simulator.schedule(0, this::sendHeartbeats);
    }

    void addStandby() {
        SimulatedCoordinator standby = new SimulatedCoordinator(this, "standby-" + voters.getStandbyCount(), options);
        nodes.add(standby);
        voters.addStandby(standby);
    }

    /** Ends the leadership, as a change of the voters does. The next leader may commit the entries in progress. */
    void restartRaft() {
        SimulatedCoordinator previous = leader;
        if (previous != null) {
            previous.scheduleStepDown(0);
        }
        term++;
        electionAtMs = simulator.getTimeMs() + simulator.random.nextInt(2_000);
    }

    @Nullable
    SimulatedCoordinator getLeader() {
        return leader;
    }

    long getTerm() {
        return term;
    }

    boolean canCommit(SimulatedCoordinator node) {
        return node.equals(leader) && node.getLeadingTerm() == term && hasMajority(node);
    }

    /** Commits {@code entry} on {@code node} and on a majority that it reaches. */
    void commitEntry(SimulatedCoordinator node, CommittedEntry entry) {
        committed.add(entry);
        replicateLog(node);
    }

    /** Stores the committed log on {@code node} and on a majority that it reaches. */
    void replicateLog(SimulatedCoordinator node) {
        node.storeEntries();
        List<SimulatedCoordinator> followers = new ArrayList<>(findActiveVoters(node));
        followers.remove(node);
        Collections.shuffle(followers, simulator.random);
        followers.subList(0, voters.getVoters().size() / 2).forEach(SimulatedCoordinator::storeEntries);
    }

    /** Elects a node that reaches a majority, if there is one. It may be the current leader. */
    void electLeader() {
        List<SimulatedCoordinator> candidates = voters.getVoters().stream()
                .filter(node -> hasMajority(node) && node.getStoredCount() == committed.size())
                .toList();
        if (candidates.isEmpty()) {
            return;
        }
        SimulatedCoordinator previous = leader;
        SimulatedCoordinator elected = simulator.drawElement(candidates);
        leader = elected;
        term++;
        for (CommittedEntry entry : previous == null ? List.<CommittedEntry>of() : previous.getUncommittedEntries()) {
            if (simulator.drawBoolean(0.4)) {
                simulator.probes.add(Probe.ENTRY_COMMITTED_BY_NEXT_LEADER);
                commitEntry(elected, entry);
            } else if (elected.equals(previous)) {
                simulator.probes.add(Probe.ENTRY_OF_EARLIER_TERM);
                commitEntry(
                        elected,
                        new CommittedEntry(term, entry.data(), entry.host(), entry.appendTimeMs(), entry.voters()));
            }
        }
        elected.startLeading(term);
        if (previous != null && !previous.equals(elected) && previous.getLeadingTerm() != 0) {
            simulator.probes.add(Probe.TWO_LEADERS);
            previous.scheduleStepDown(simulator.random.nextInt(3_000));
        }
    }

    private void sendHeartbeats() {
        simulator.schedule(HEARTBEAT_INTERVAL_MS, this::sendHeartbeats);
        voters.observeVoters();
        SimulatedCoordinator current = leader;
        if (current != null && canCommit(current)) {
            electionAtMs = simulator.getTimeMs() + 500 + simulator.random.nextInt(1_000);
            findReachableVoters(current).stream()
                    // Copying a log takes a few heartbeats.
                    .filter(node -> !node.isRejoining() || simulator.drawBoolean(0.1))
                    .forEach(node -> node.followLeader(current));
        } else if (simulator.getTimeMs() >= electionAtMs) {
            electLeader();
        }
    }

    private boolean hasMajority(SimulatedCoordinator node) {
        List<SimulatedCoordinator> active = findActiveVoters(node);
        return active.contains(node) && active.size() > voters.getVoters().size() / 2;
    }

    /** Returns the voters that {@code node} reaches and that have a log, without which they may not vote. */
    List<SimulatedCoordinator> findActiveVoters(SimulatedCoordinator node) {
        return findReachableVoters(node).stream()
                .filter(other -> !other.isRejoining())
                .toList();
    }

    private List<SimulatedCoordinator> findReachableVoters(SimulatedCoordinator node) {
        return voters.getVoters().stream()
                .filter(other -> network.isConnected(node.getProcess(), other.getProcess()))
                .toList();
    }
}
