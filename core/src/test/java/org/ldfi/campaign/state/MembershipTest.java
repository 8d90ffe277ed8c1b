package org.ldfi.campaign.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.campaign.proto.MembershipRecord;
import org.ldfi.campaign.proto.MembershipRequest;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.campaign.proto.WorkerRecord;
import org.ldfi.campaign.proto.WorkerState;

/** Compares {@code min_workers} with the rules of docs/cluster.md, applied by an observer who sees each kill at once. */
class MembershipTest {
    private static final int SEED_COUNT = 2_000;
    private static final int STEP_COUNT = 60;
    private static final long EVICTION_DELAY_MS = 8_000;

    @Test
    void minWorkersFollowsTheDocumentedRulesWheneverEvictionsAreLogged() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            new Scenario(seed).run();
        }
    }

    @Test
    void eachRetirementLowersAMinWorkersThatTheMembersDoNotMeetByOne() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Scenario scenario = new Scenario(seed);
            scenario.run();
            scenario.checkRetirements();
        }
    }

    @Test
    void aRecordBeforeFormat7KeepsItsMinWorkers() {
        MembershipRecord.Builder record = MembershipRecord.newBuilder().setMinWorkers(9);

        assertThat(new Membership(record.build()).getMinWorkers()).isEqualTo(9);
        assertThat(new Membership(record.setDepartureCount(3).build()).getMinWorkers())
                .isEqualTo(6);
        assertThat(new Membership(record.setDepartureCount(30).build()).getMinWorkers())
                .isEqualTo(5);
    }

    @ParameterizedTest
    @CsvSource({"1, 5", "7, 7"})
    void aRestoreOfAnAmbiguousBackupKeepsItsRetirementsAndTheLargerMinWorkers(int configuredCount, int expectedCount) {
        MembershipRecord.Builder record = MembershipRecord.newBuilder().setMinWorkers(5);
        record.addWorkersBuilder()
                .setState(WorkerState.WORKER_STATE_RETIRED)
                .getWorkerBuilder()
                .setWorkerId("retired");
        record.addWorkersBuilder()
                .setState(WorkerState.WORKER_STATE_LIVE)
                .getWorkerBuilder()
                .setWorkerId("live");
        Membership membership = new Membership(record.build());

        membership.applyAmbiguousRestore(1, configuredCount, List.of());

        assertThat(membership.getMinWorkers()).isEqualTo(expectedCount);
        assertThat(membership.getState("retired")).isEqualTo(WorkerState.WORKER_STATE_RETIRED);
        assertThat(membership.getMemberCount()).isZero();

        membership.applyRequest(
                MembershipRequest.newBuilder().setSetMinWorkers(2).build());
        membership.applyAmbiguousRestore(1, configuredCount, List.of());
        assertThat(membership.getMinWorkers()).as("under the next leader").isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({
        "2, live retired, 1",
        "3, live other retired, 2",
        "2, live other retired, 2",
        "2, live other, 2",
        "5, live retired, 4"
    })
    void onlyTheRetirementOfAConfiguredWorkerThatIsNeededLowersMinWorkersInAnAmbiguousRestore(
            int configuredCount, String configuredIds, int expectedCount) {
        MembershipRecord.Builder record = MembershipRecord.newBuilder().setMinWorkers(1);
        for (String workerId : List.of("retired", "retired-elsewhere")) {
            record.addWorkersBuilder()
                    .setState(WorkerState.WORKER_STATE_RETIRED)
                    .getWorkerBuilder()
                    .setWorkerId(workerId);
        }
        Membership membership = new Membership(record.build());

        membership.applyAmbiguousRestore(1, configuredCount, List.of(configuredIds.split(" ")));

        assertThat(membership.getMinWorkers()).isEqualTo(expectedCount);
    }

    @Test
    void theDeparturesInAnAmbiguousBackupLowerMinWorkersOnlyUntilTheirWorkersJoin() {
        Membership membership = new Membership(MembershipRecord.newBuilder()
                .setMinWorkers(4)
                .setDepartureCount(2)
                .build());
        List<Integer> minWorkerCounts = new ArrayList<>();

        membership.applyAmbiguousRestore(1, 2, List.of());
        for (int index = 0; index < 5; index++) {
            WorkerRecord.Builder join = WorkerRecord.newBuilder().setState(WorkerState.WORKER_STATE_LIVE);
            join.getWorkerBuilder().setWorkerId("worker-" + index);
            membership.applyWorkerChange(join.build(), index);
            minWorkerCounts.add(membership.getMinWorkers());
        }

        assertThat(minWorkerCounts).containsExactly(2, 2, 3, 4, 4);
    }

    private static final class Scenario {
        private final int seed;
        private final Random random;
        private final List<String> liveIds = new ArrayList<>();
        private final List<String> evictedIds = new ArrayList<>();
        private final List<String> departedIds = new ArrayList<>();
        private final Queue<WorkerRecord> pendingEvictions =
                new PriorityQueue<>(Comparator.comparingLong(WorkerRecord::getLastPollTimeMs));
        private final List<String> history = new ArrayList<>();
        private Membership membership = new Membership(MembershipRecord.getDefaultInstance());
        private long timeMs;
        private int configuredCount;
        /** What the departures have left of {@link #configuredCount}. */
        private int loweredCount;
        /** The workers that were killed or stopped, or have never joined, and that no other has replaced. */
        private int vacancyCount;

        Scenario(int seed) {
            this.seed = seed;
            this.random = new Random(seed);
        }

        void run() {
            configuredCount = 1 + random.nextInt(10);
            loweredCount = configuredCount;
            vacancyCount = configuredCount;
            membership.initializeMinWorkers(configuredCount);
            boolean isElastic = random.nextInt(4) > 0;
            for (int count = random.nextInt(configuredCount + 4); count > 0; count--) {
                joinWorker("worker-" + history.size(), false);
            }
            for (int step = 0; step < STEP_COUNT; step++) {
                advanceTime(1 + random.nextInt(random.nextInt(10) == 0 ? 100_000 : 6_000));
                applyRandomEvent(isElastic);
                if (random.nextInt(4) == 0) {
                    membership = new Membership(membership.toRecord());
                }
                if (pendingEvictions.isEmpty()) {
                    checkMinWorkers(isElastic);
                }
            }
        }

        private void checkMinWorkers(boolean isElastic) {
            int expected = isElastic
                    ? Math.max(getFloor(), Math.min(loweredCount, liveIds.size() + vacancyCount))
                    : configuredCount;
            assertThat(List.of(membership.getMinWorkers(), membership.getMemberCount()))
                    .as(() -> "seed " + seed + ": " + history)
                    .containsExactly(expected, liveIds.size());
        }

        private void applyRandomEvent(boolean isElastic) {
            int choice = random.nextInt(20);
            if (choice < 3 && !evictedIds.isEmpty()) {
                joinWorker(removeRandomId(evictedIds), false);
            } else if (choice < 5 && !departedIds.isEmpty()) {
                joinWorker(removeRandomId(departedIds), true);
            } else if (choice < 9 || liveIds.isEmpty()) {
                joinWorker("worker-" + history.size(), false);
            } else if (choice < 12) {
                history.add("kill");
                vacancyCount++;
                pendingEvictions.add(createChange(removeRandomId(liveIds), WorkerState.WORKER_STATE_EVICTED)
                        .setLastPollTimeMs(timeMs)
                        .build());
            } else if (choice < 17) {
                stopWorker(isElastic && choice > 12);
            } else if (choice < 19) {
                history.add("restart");
                String id = liveIds.get(random.nextInt(liveIds.size()));
                membership.applyWorkerChange(
                        createChange(id, WorkerState.WORKER_STATE_LIVE).build(), timeMs);
            } else {
                advanceTime(EVICTION_DELAY_MS);
                changeAsOperator();
            }
        }

        private void joinWorker(String id, boolean hasDeparted) {
            history.add(hasDeparted ? "return" : "join");
            liveIds.add(id);
            if (vacancyCount > 0 && !hasDeparted) {
                vacancyCount--;
            } else {
                loweredCount = Math.min(configuredCount, loweredCount + 1);
            }
            membership.applyWorkerChange(
                    createChange(id, WorkerState.WORKER_STATE_LIVE).build(), timeMs);
        }

        private void stopWorker(boolean isDeparture) {
            history.add(isDeparture ? "departure" : "stop");
            String id = removeRandomId(liveIds);
            (isDeparture ? departedIds : evictedIds).add(id);
            if (isDeparture) {
                loweredCount = Math.max(getFloor(), loweredCount - 1);
            } else {
                vacancyCount++;
            }
            membership.applyWorkerChange(
                    createChange(id, WorkerState.WORKER_STATE_LEFT)
                            .setIsDeparture(isDeparture)
                            .build(),
                    timeMs);
        }

        /** Kills and retires every worker. */
        void checkRetirements() {
            advanceTime(EVICTION_DELAY_MS);
            liveIds.forEach(id -> membership.applyWorkerChange(
                    createChange(id, WorkerState.WORKER_STATE_EVICTED).build(), timeMs));
            for (String id : liveIds) {
                int expected = Math.max(1, membership.getMinWorkers() - 1);
                membership.applyRequest(
                        MembershipRequest.newBuilder().setRetireWorkerId(id).build());
                membership = new Membership(membership.toRecord());
                assertThat(membership.getMinWorkers())
                        .as(() -> "seed " + seed + ": " + history)
                        .isEqualTo(expected);
            }
        }

        private void changeAsOperator() {
            configuredCount = 1 + random.nextInt(10);
            loweredCount = configuredCount;
            if (random.nextBoolean()) {
                history.add("set " + configuredCount);
                membership.applyRequest(MembershipRequest.newBuilder()
                        .setSetMinWorkers(configuredCount)
                        .build());
            } else {
                history.add("restore " + configuredCount);
                membership.applyRestore(history.size(), configuredCount);
                List.of(liveIds, evictedIds, departedIds).forEach(List::clear);
            }
            vacancyCount = Math.max(0, configuredCount - liveIds.size());
        }

        private void advanceTime(long delayMs) {
            timeMs += delayMs;
            while (!pendingEvictions.isEmpty()
                    && pendingEvictions.element().getLastPollTimeMs() + EVICTION_DELAY_MS <= timeMs) {
                WorkerRecord eviction = pendingEvictions.remove();
                history.add("eviction");
                evictedIds.add(eviction.getWorker().getWorkerId());
                membership.applyWorkerChange(eviction, eviction.getLastPollTimeMs() + EVICTION_DELAY_MS);
            }
        }

        private int getFloor() {
            return (configuredCount + 1) / 2;
        }

        private String removeRandomId(List<String> ids) {
            return ids.remove(random.nextInt(ids.size()));
        }

        private WorkerRecord.Builder createChange(String id, WorkerState state) {
            return WorkerRecord.newBuilder()
                    .setWorker(WorkerIdentity.newBuilder().setWorkerId(id).setIncarnation(history.size()))
                    .setState(state);
        }
    }
}
