package org.ldfi.campaign.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.ldfi.campaign.Definitions;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.StatusRequest;
import org.ldfi.campaign.proto.SubmitRequest;
import org.ldfi.campaign.scheduler.Coordinator;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.campaign.state.Campaign;
import org.ldfi.mesh.Mesh;
import org.ldfi.solver.SearchOptions;

/** Coordinators, workers and a client under one seed, with the promises checked after every event. */
final class SimulatedCluster {
    private static final long CALL_TIMEOUT_MS = 60_000;

    final Simulator simulator;
    final SimulatedNetwork network;
    final CoordinatorOptions options;
    final SimulatedConsensus consensus;
    final PromiseChecker checker;
    final SimulatedChunkPath chunkPath;
    final List<SimulatedWorker> workers = new ArrayList<>();
    final SimulatedProcess clientProcess;
    final Connection client;

    private final Map<String, SimulatedTarget> targetsByName = new HashMap<>();

    SimulatedCluster(Simulator simulator, int coordinatorCount, CoordinatorOptions options) {
        this.simulator = simulator;
        this.network = new SimulatedNetwork(simulator);
        this.options = options;
        this.consensus = new SimulatedConsensus(simulator, network, coordinatorCount, options);
        this.chunkPath = new SimulatedChunkPath(consensus);
        this.checker = new PromiseChecker(this);
        this.clientProcess = new SimulatedProcess(simulator, "client");
        this.client = new Connection(consensus, clientProcess);
        simulator.setInvariantCheck(checker::checkInvariants);
    }

    /** Returns a healthy cluster of three coordinators and {@code workerCount} workers with one slot. */
    static SimulatedCluster start(int workerCount, CoordinatorOptions options) {
        SimulatedCluster cluster = new SimulatedCluster(new Simulator(1), 3, options);
        for (int index = 0; index < workerCount; index++) {
            cluster.addWorker(1);
        }
        cluster.simulator.runFor(1_000);
        return cluster;
    }

    SimulatedWorker addWorker(int slotCount) {
        SimulatedWorker worker = new SimulatedWorker(this, "worker-" + workers.size(), slotCount);
        workers.add(worker);
        return worker;
    }

    /** Registers {@code mesh} as the target {@code name}, and returns a definition with that submission key. */
    CampaignDefinition.Builder defineCampaign(String name, Mesh mesh, int maxFaults, SearchOptions.Mode mode) {
        targetsByName.put(name, new SimulatedTarget(mesh));
        return Definitions.createDefinition(name, maxFaults, mesh.requests(), mode);
    }

    /** As {@link #defineCampaign}, for a target that is deployed on each worker's machine. */
    CampaignDefinition.Builder defineDeployedCampaign(String name, Mesh mesh, int maxFaults, SearchOptions.Mode mode) {
        CampaignDefinition.Builder definition = defineCampaign(name, mesh, maxFaults, mode);
        definition.getTargetBuilder().clearIsSelfContained();
        return definition;
    }

    SimulatedTarget getTarget(String name) {
        return targetsByName.get(name);
    }

    SimulatedWorker getWorker(String host) {
        return workers.stream()
                .filter(worker -> worker.host.equals(host))
                .findFirst()
                .orElseThrow();
    }

    SimulatedCoordinator getLeader() {
        return Objects.requireNonNull(consensus.getLeader());
    }

    SimulatedCoordinator getFollower() {
        return consensus.nodes.stream()
                .filter(node -> !node.equals(consensus.getLeader()))
                .findFirst()
                .orElseThrow();
    }

    List<SimulatedProcess> getProcesses() {
        return Stream.concat(
                        consensus.nodes.stream().map(SimulatedCoordinator::getProcess),
                        workers.stream().map(SimulatedWorker::getProcess))
                .toList();
    }

    /** Runs the simulation until a client's call is answered. */
    <T> T call(Function<Coordinator, CompletableFuture<T>> method) {
        CompletableFuture<T> reply = client.callUntilAnswered(method);
        simulator.runUntil(reply::isDone, CALL_TIMEOUT_MS);
        return reply.join();
    }

    long submit(CampaignDefinition.Builder definition) {
        SubmitRequest request =
                SubmitRequest.newBuilder().setDefinition(definition).build();
        return call(coordinator -> coordinator.submitCampaign(request)).getCampaignId();
    }

    void resume(CampaignDefinition.Builder definition) {
        SubmitRequest request = SubmitRequest.newBuilder()
                .setDefinition(definition)
                .setResume(true)
                .build();
        call(coordinator -> coordinator.submitCampaign(request));
    }

    CampaignStatus getStatus(long campaignId) {
        return call(coordinator -> coordinator.getStatus(
                StatusRequest.newBuilder().setCampaignId(campaignId).build()));
    }

    /** Returns the committed state of a campaign, without a call. */
    Campaign getCampaign(long campaignId) {
        return checker.getState().getCampaign(campaignId);
    }

    CampaignSummary awaitEnd(long campaignId, long timeoutMs) {
        simulator.runUntil(() -> !getCampaign(campaignId).isRunning(), timeoutMs);
        checker.checkFinalState();
        return getStatus(campaignId).getSummary();
    }
}
