package org.ldfi.campaign.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Injects seeded faults into a cluster, within its documented limits, and at last undoes those that can be undone. */
final class RandomFaults {
    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Random random;
    private final Map<String, Breakage> breakagesByHost = new HashMap<>();
    private final List<SimulatedWorker> destroyedWorkers = new ArrayList<>();
    private boolean injecting = true;
    private boolean hadRunningCampaign;

    RandomFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.simulator = cluster.simulator;
        this.random = simulator.random;
    }

    boolean isInjecting() {
        return injecting;
    }

    @Nullable
    Breakage findBreakage(String host) {
        return breakagesByHost.get(host);
    }

    /** Records which machines the finished campaigns did without, and rebuilds the archives that nothing has read. */
    void finishRun() {
        if (!destroyedWorkers.isEmpty() && hadRunningCampaign) {
            simulator.probes.add(Probe.VERDICT_AFTER_DESTROYED_WORKER);
        }
        for (SimulatedCoordinator node : cluster.consensus.nodes) {
            if (node.isDestroyed() && hadRunningCampaign) {
                simulator.probes.add(Probe.VERDICT_AFTER_DESTROYED_COORDINATOR);
            } else if (!node.isDestroyed() && node.getArchive().isDamaged()) {
                node.restart();
            }
        }
        simulator.runFor(3_000);
    }

    void scheduleFault(int meanGapMs) {
        simulator.schedule(random.nextInt(2 * meanGapMs), () -> {
            if (injecting) {
                injectFault();
                scheduleFault(meanGapMs);
            }
        });
    }

    private void injectFault() {
        SimulatedCoordinator leader = cluster.consensus.getLeader();
        SimulatedCoordinator node =
                leader != null && simulator.drawBoolean(0.5) ? leader : simulator.drawElement(cluster.consensus.nodes);
        SimulatedWorker worker = simulator.drawElement(cluster.workers);
        int durationMs = random.nextInt(simulator.drawBoolean(0.3) ? 20_000 : 3_000);
        if (cluster.consensus.voters.getVoters().stream()
                .anyMatch(voter -> voter.isRejoining() && !voter.isDestroyed())) {
            simulator.probes.add(Probe.FAULT_DURING_REJOIN);
        }
        switch (random.nextInt(16)) {
            case 0 -> killProcess(node.getProcess(), durationMs);
            case 1 -> killProcess(worker.getProcess(), durationMs);
            case 2 -> node.getProcess().pause(durationMs);
            case 3 -> worker.getProcess().pause(durationMs);
            case 4 -> partitionNetwork(durationMs);
            case 5 -> cluster.consensus.electLeader();
            case 6 -> {
                worker.shutdown();
                simulator.schedule(durationMs + 3_000, this::restartProcesses);
            }
            case 7 -> {
                if (simulator.drawBoolean(0.2)) {
                    cluster.getProcesses().forEach(process -> killProcess(process, durationMs));
                }
            }
            case 8 -> breakMachine(worker, 3 * durationMs);
            case 9 -> worker.heap.collectGarbage(0.9);
            case 10 -> damageLog(node);
            case 11 -> node.getArchive().damageBlobs();
            case 12 -> destroyCoordinator(node);
            case 13 -> destroyWorker(worker);
            default -> {
                if (node.getProcess().isRunning()) {
                    node.saveSnapshot();
                }
            }
        }
    }

    private void damageLog(SimulatedCoordinator node) {
        if (mayLoseDisk(node)) {
            simulator.probes.add(Probe.DAMAGED_LOG);
            node.eraseLog();
            node.restart();
        }
    }

    private void destroyCoordinator(SimulatedCoordinator node) {
        if (mayLoseDisk(node) && cluster.consensus.voters.getStandbyCount() > 0) {
            node.destroy();
        }
    }

    private boolean mayLoseDisk(SimulatedCoordinator node) {
        return cluster.consensus.voters.isVoter(node) && !node.isDestroyed() && cluster.consensus.voters.mayLoseDisk();
    }

    private void destroyWorker(SimulatedWorker worker) {
        if (cluster.workers.size() - destroyedWorkers.size() > cluster.options.minWorkers()
                && !destroyedWorkers.contains(worker)) {
            destroyedWorkers.add(worker);
            worker.getProcess().kill();
        }
    }

    /** The only step of an operator: new machines for destroyed voters, if other outages have used up the standbys. */
    private void replaceMachinesWithoutStandby() {
        if (cluster.consensus.voters.getStandbyCount() == 0) {
            cluster.consensus.voters.getVoters().stream()
                    .filter(SimulatedCoordinator::isDestroyed)
                    .forEach(SimulatedCoordinator::restart);
        }
        simulator.schedule(10_000, this::replaceMachinesWithoutStandby);
    }

    private void breakMachine(SimulatedWorker worker, int durationMs) {
        breakagesByHost.put(worker.host, simulator.drawElement(List.of(Breakage.values())));
        simulator.schedule(durationMs, () -> breakagesByHost.remove(worker.host));
    }

    private void killProcess(SimulatedProcess process, int durationMs) {
        process.kill();
        simulator.schedule(durationMs, this::restartProcesses);
    }

    private void partitionNetwork(int durationMs) {
        Map<Boolean, List<SimulatedProcess>> sides = cluster.getProcesses().stream()
                .collect(Collectors.partitioningBy(process -> simulator.drawBoolean(0.3)));
        boolean isOneWay = simulator.drawBoolean(0.3);
        for (SimulatedProcess first : sides.get(true)) {
            for (SimulatedProcess second : sides.get(false)) {
                cluster.network.cutLink(first.host, second.host);
                if (!isOneWay) {
                    cluster.network.cutLink(second.host, first.host);
                }
            }
        }
        simulator.schedule(durationMs, cluster.network::healLinks);
    }

    private void restartProcesses() {
        cluster.consensus.nodes.stream()
                .filter(node -> !node.getProcess().isAlive() && !node.isDestroyed())
                .forEach(SimulatedCoordinator::restart);
        cluster.workers.stream()
                .filter(worker -> !worker.getProcess().isAlive() && !destroyedWorkers.contains(worker))
                .forEach(SimulatedWorker::restart);
    }

    void healCluster() {
        injecting = false;
        hadRunningCampaign = !cluster.checker.getState().getRunningCampaigns().isEmpty();
        replaceMachinesWithoutStandby();
        cluster.network.lossProbability = 0;
        cluster.network.duplicationProbability = 0;
        cluster.network.longDelayProbability = 0;
        cluster.chunkPath.faultProbability = 0;
        cluster.consensus.appendFaultProbability = 0;
        cluster.network.healLinks();
        cluster.getProcesses().forEach(process -> process.pause(0));
        restartProcesses();
        // A worker that is still shutting down exits within its timeout.
        simulator.schedule(4_000, this::restartProcesses);
    }
}
