package org.ldfi.campaign.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.ldfi.campaign.GroupStatus;
import org.ldfi.campaign.GroupSubmitter;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.Retention;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.campaign.state.Campaign;
import org.ldfi.campaign.state.CampaignGroup;
import org.ldfi.campaign.state.CampaignStateMachine;
import org.ldfi.mesh.generator.HostileMeshGenerator;
import org.ldfi.model.InputException;
import org.ldfi.solver.SearchOptions;

/**
 * Submits, cancels and resumes campaigns with parts in a seeded order, under {@link RandomFaults} and a short retention.
 * Choose the seeds with {@code -Dsimulation.firstSeed=N -Dsimulation.seedCount=N}.
 */
class GroupSimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
    private static final int SEED_COUNT = Integer.getInteger("simulation.seedCount", 24);
    private static final int FAULT_PHASE_MS = 90_000;
    private static final long MIN_AGE_MS = 15_000;

    private enum Event {
        PART_REFUSED_AFTER_CANCELLATION,
        GROUP_DELETED,
        SNAPSHOT_RESTORED
    }

    @Test
    void groupsStayWholeUnderFaultsCancellationsAndRetention() {
        Set<Event> events = LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .parallel()
                .boxed()
                .flatMap(seed -> runSeed(seed).stream())
                .collect(Collectors.toSet());

        assertThat(events).containsExactlyInAnyOrder(Event.values());
    }

    private static Set<Event> runSeed(long seed) {
        try {
            return new Scenario(seed).run();
        } catch (AssertionError | RuntimeException failure) {
            throw new AssertionError("with -Dsimulation.firstSeed=" + seed + ": " + failure, failure);
        }
    }

    private static final class Scenario {
        private final Simulator simulator;
        private final SimulatedCluster cluster;
        private final List<SimulatedGroup> groups = new ArrayList<>();
        private final Map<String, GroupSubmitter> submittersByKey = new HashMap<>();
        private final Set<Event> events = EnumSet.noneOf(Event.class);
        /** For each retained campaign, its group's campaigns and the last cluster time at which one of them ran. */
        private final Map<Long, List<Long>> siblingIdsById = new HashMap<>();

        private final Map<Long, Long> lastRunningMsById = new HashMap<>();
        private long checkedIndex;

        Scenario(long seed) {
            simulator = new Simulator(seed);
            cluster = new SimulatedCluster(
                    simulator,
                    3,
                    CoordinatorOptions.DEFAULT.withRetention(Retention.newBuilder()
                            .setMaxCampaignCount(1)
                            .setMaxBytes(Long.MAX_VALUE)
                            .setMinAgeMs(MIN_AGE_MS)
                            .build()));
            IntStream.range(0, 3).forEach(index -> cluster.addWorker(2));
            cluster.network.lossProbability = 0.02;
            cluster.network.duplicationProbability = 0.05;
            cluster.consensus.appendFaultProbability = 0.02;
            simulator.setInvariantCheck(() -> {
                cluster.checker.checkInvariants();
                checkGroups(cluster.checker.getState());
            });
            for (int index = 0; index < 4; index++) {
                String key = "group-" + index;
                groups.add(SimulatedGroup.create(
                        cluster,
                        key,
                        IntStream.range(0, 1 + simulator.random.nextInt(3))
                                .mapToObj(partIndex -> definePart(key + "-flow-" + partIndex))
                                .toList()));
            }
        }

        private CampaignDefinition definePart(String name) {
            return cluster.defineCampaign(
                            name,
                            HostileMeshGenerator.generateMesh(simulator.random.nextInt(1_000_000)),
                            1,
                            SearchOptions.Mode.GUARDED)
                    .setExperimentDelayMs(simulator.drawElement(List.of(0, 700, 3_000)))
                    .build();
        }

        Set<Event> run() {
            RandomFaults faults = new RandomFaults(cluster);
            faults.scheduleFault(simulator.drawElement(List.of(2_000, 8_000)));
            simulator.schedule(FAULT_PHASE_MS, faults::healCluster);
            while (faults.isInjecting()) {
                runOperation(simulator.drawElement(groups));
                simulator.runFor(simulator.random.nextInt(3_000));
            }
            // Late copies of the calls arrive.
            simulator.runFor(10_000);
            faults.finishRun();
            // The end of another campaign could delete a group that has been complete for a while, between two calls.
            awaitAllEnds();
            for (SimulatedGroup group : groups) {
                long id = group.submitAllParts(true);
                awaitAllEnds();
                assertThat(group.client().getGroup(id).parts())
                        .hasSameSizeAs(group.parts())
                        .allMatch(part -> part.orElseThrow().getStopReason() == StopReason.STOP_REASON_COMPLETE);
            }
            cluster.checker.checkFinalState();
            if (simulator.probes.contains(Probe.SNAPSHOT_RESTORED)) {
                events.add(Event.SNAPSHOT_RESTORED);
            }
            return events;
        }

        private void awaitAllEnds() {
            simulator.runUntil(
                    () -> cluster.checker.getState().getCampaigns().stream()
                            .noneMatch(campaign -> campaign.isRunning() || campaign.isEndPending()),
                    3_600_000);
        }

        private void runOperation(SimulatedGroup group) {
            String key = group.definition().getKey();
            int index = simulator.random.nextInt(group.parts().size());
            try {
                if (simulator.drawBoolean(0.25)) {
                    group.client().findGroup(key).map(GroupStatus::getId).ifPresent(group.client()::cancelGroup);
                    return;
                }
                if (!submittersByKey.containsKey(key) || simulator.drawBoolean(0.3)) {
                    submittersByKey.put(key, group.createSubmitter(simulator.drawBoolean(0.7)));
                }
                if (submittersByKey
                        .get(key)
                        .submitPart(index, group.parts().get(index))
                        .getIsCancelled()) {
                    events.add(Event.PART_REFUSED_AFTER_CANCELLATION);
                }
            } catch (InputException exception) {
                assertThat(exception).hasMessageContaining("retained");
            }
        }

        private void checkGroups(CampaignStateMachine state) {
            if (state.getAppliedIndex() == checkedIndex) {
                return;
            }
            checkedIndex = state.getAppliedIndex();
            List<Long> retainedIds =
                    state.getCampaigns().stream().map(Campaign::getId).toList();
            siblingIdsById.forEach((id, siblingIds) -> {
                if (!retainedIds.contains(id)) {
                    assertThat(siblingIds).as("a campaign is deleted whole").noneMatch(retainedIds::contains);
                    assertThat(state.getTimeMs() - lastRunningMsById.getOrDefault(id, 0L))
                            .as("the age of a deleted campaign")
                            .isGreaterThan(MIN_AGE_MS);
                    events.add(Event.GROUP_DELETED);
                }
            });
            siblingIdsById.clear();
            for (CampaignGroup group : state.getGroups().getGroups()) {
                List<Long> ids = group.listCampaignIds();
                ids.forEach(id -> siblingIdsById.put(id, ids));
                if (ids.stream().anyMatch(id -> state.findRunningCampaign(id).isPresent())) {
                    assertThat(group.toRecord().getIsCancelled())
                            .as("a running campaign is cancelled")
                            .isFalse();
                    ids.forEach(id -> lastRunningMsById.put(id, state.getTimeMs()));
                }
            }
            assertThat(siblingIdsById.keySet()).containsExactlyInAnyOrderElementsOf(retainedIds);
        }
    }
}
