package org.ldfi.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.cluster.proto.Epoch;
import org.ldfi.cluster.proto.LogPosition;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.proto.Phase;
import org.ldfi.cluster.proto.RecoverRequest;
import org.ldfi.cluster.proto.VoterSet;
import org.ldfi.cluster.raft.RejoinRule.Copy;
import org.ldfi.cluster.raft.RejoinRule.Decision;
import org.ldfi.cluster.raft.RejoinRule.Keep;
import org.ldfi.cluster.raft.RejoinRule.StartEpoch;
import org.ldfi.cluster.raft.RejoinRule.Wait;
import org.ldfi.cluster.store.Epochs;
import org.ldfi.cluster.store.LogPositions;

class RejoinRuleTest {
    private static final Epoch EPOCH =
            Epoch.newBuilder().setNumber(7).setStart(LogPositions.EMPTY).build();

    /**
     * A majority acknowledged entry 100 in term 5. The others lag, and one of them may still lead in term 4. Up to f
     * disks are then emptied or rolled back, other nodes restart, and an arbitrary subset answers.
     */
    @ParameterizedTest
    @ValueSource(ints = {3, 5, 7})
    void noCoordinatorStartsWithoutTheCommittedEntryAndItsTerm(int count) {
        int startCount = 0;
        for (int seed = 0; seed < 20_000; seed++) {
            Random random = new Random(seed);
            List<NodeState> nodes = generateCluster(count, random);
            NodeState self = nodes.get(random.nextInt(count));
            if (self.getPhase() == Phase.PHASE_ACTIVE) {
                continue;
            }
            List<NodeState> answers = nodes.stream()
                    .filter(node -> !node.equals(self) && random.nextInt(5) > 0)
                    .toList();
            Decision decision = new RejoinRule(listNames(count), List.of(), self, answers).decideRejoin();
            if (!(decision instanceof Wait)) {
                startCount++;
                NodeState log = decision instanceof Copy copy ? copy.source() : self;
                long term = decision instanceof Copy copy ? copy.term() : ((Keep) decision).term();
                assertThat(log.getLastEntry().getIndex()).as("seed %d", seed).isGreaterThanOrEqualTo(100);
                assertThat(term).as("seed %d", seed).isGreaterThanOrEqualTo(5);
            }
        }
        assertThat(startCount).isGreaterThan(1000);
    }

    private static List<NodeState> generateCluster(int count, Random random) {
        int holderCount = count / 2 + 1;
        List<Integer> lostIndexes =
                new ArrayList<>(IntStream.range(0, count).boxed().toList());
        Collections.shuffle(lostIndexes, random);
        lostIndexes = lostIndexes.subList(0, random.nextInt(holderCount));
        List<NodeState> nodes = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            NodeState node = index < holderCount
                    ? createRestarted(index, 5, 100 + (index == 0 ? 5 : random.nextInt(5)))
                    : createRestarted(index, 4, 90 + random.nextInt(5));
            if (lostIndexes.contains(index)) {
                node = random.nextBoolean() ? createEmpty(index) : createRestarted(index, 4, random.nextInt(95));
            } else if (random.nextInt(4) > 0) {
                node = activateNode(node, index == 0 || index == holderCount);
            }
            nodes.add(node);
        }
        return nodes;
    }

    @Test
    void afterAPowerCutTheMostAdvancedLogStartsFirstAndTheOthersCopyIt() {
        NodeState behind = createRestarted(0, 6, 9).toBuilder().setTerm(8).build();
        NodeState ahead = createRestarted(1, 7, 5);
        NodeState empty = createEmpty(2);

        assertThat(decideRejoin(ahead, behind, empty)).isEqualTo(new Keep(8));
        assertThat(decideRejoin(behind, ahead, empty)).isInstanceOf(Wait.class);
        assertThat(decideRejoin(empty, activateNode(ahead, false), behind))
                .isEqualTo(new Copy(activateNode(ahead, false), 8));
    }

    @Test
    void oneOfFiveRejoinsWhileAnotherIsDownOnlyIfTheLeaderAnswers() {
        NodeState self = createEmpty(0);
        List<NodeState> answers = new ArrayList<>(IntStream.of(1, 2, 3)
                .mapToObj(index -> activateNode(createRestarted(index, 5, 50), false))
                .toList());
        assertThat(new RejoinRule(listNames(5), List.of(), self, answers).decideRejoin())
                .isInstanceOf(Wait.class);

        answers.set(2, activateNode(answers.get(2), true));
        assertThat(new RejoinRule(listNames(5), List.of(), self, answers).decideRejoin())
                .isEqualTo(new Copy(answers.get(2), 5));
    }

    @Test
    void onlyTheFirstCoordinatorCreatesALogAndNeverOverADamagedOne() {
        NodeState damaged = createEmpty(2).toBuilder().setDamaged(true).build();

        assertThat(decideRejoin(createEmpty(0), createEmpty(1), createEmpty(2))).isInstanceOf(StartEpoch.class);
        assertThat(decideRejoin(createEmpty(1), createEmpty(0), createEmpty(2))).isInstanceOf(Wait.class);
        assertThat(decideRejoin(createEmpty(0), createEmpty(1))).isInstanceOf(Wait.class);
        assertThat(decideRejoin(createEmpty(0), createEmpty(1), damaged)).isInstanceOf(Wait.class);
    }

    @Test
    void aMajorityOfEmptyDisksWaitsUntilTheOperatorNamesASource() {
        NodeState survivor = createRestarted(2, 3, 40);
        RejoinRule rule = new RejoinRule(listNames(3), List.of(), survivor, List.of(createEmpty(0), createEmpty(1)));

        assertThat(((Wait) rule.decideRejoin()).blocker().getRemedy()).contains("cluster recover");
        Epoch recovered = Epochs.createSuccessor(List.of(EPOCH)).build();
        RecoverRequest request = RecoverRequest.newBuilder()
                .setEpoch(recovered)
                .setSource("node-2")
                .build();
        NodeState source = survivor.toBuilder().setRecoveryId(recovered.getId()).build();
        NodeState member =
                createEmpty(0).toBuilder().setRecoveryId(recovered.getId()).build();
        assertThat(new RejoinRule(listNames(3), List.of(), source, List.of(createEmpty(0))).decideRecovery(request))
                .isInstanceOf(Wait.class);
        assertThat(new RejoinRule(listNames(3), List.of(), source, List.of(member)).decideRecovery(request))
                .isEqualTo(new StartEpoch(recovered, 3));
    }

    @Test
    void anAnswerWithAnotherMembershipDoesNotCount() {
        NodeState moved = activateNode(createRestarted(2, 3, 40), true).toBuilder()
                .setMembership("other")
                .build();

        assertThat(decideRejoin(createRestarted(0, 3, 40), createRestarted(1, 3, 40), moved))
                .isInstanceOf(Wait.class);
    }

    @Test
    void afterAnUpgradeOneMostAdvancedLogStartsAnEpochAndEqualLogsCopyIt() {
        NodeState lagging = upgradeNode(createRestarted(0, 4, 39));
        NodeState source = upgradeNode(createRestarted(1, 4, 40));
        NodeState equal = upgradeNode(createRestarted(2, 4, 40));
        NodeState started = activateNode(source, false).toBuilder()
                .setEpoch(Epoch.newBuilder()
                        .setNumber(8)
                        .setStart(source.getLastEntry())
                        .setSearchVersion(source.getSearchVersion()))
                .build();

        StartEpoch start = (StartEpoch) decideRejoin(source, lagging, equal);
        assertThat(start.epoch().getNumber()).isEqualTo(8);
        assertThat(start.term()).isEqualTo(4);
        assertThat(decideRejoin(lagging, source, equal)).isInstanceOf(Wait.class);
        assertThat(decideRejoin(equal, source, lagging)).isInstanceOf(Wait.class);
        assertThat(decideRejoin(equal, started, lagging)).isEqualTo(new Copy(started, 4));
    }

    @Test
    void anUpgradedCoordinatorDoesNotJoinALeaderOfTheOldVersion() {
        Decision decision = decideRejoin(
                upgradeNode(createRestarted(0, 3, 40)),
                activateNode(createRestarted(1, 3, 40), true),
                activateNode(createRestarted(2, 3, 40), false));

        assertThat(((Wait) decision).blocker().getReason())
                .contains("version of ldfi differs from that of node-1, node-2");
    }

    @Test
    void aRestoredBackupSupersedesTheLogsThatTheRestoreReadAndOnlyOnce() {
        NodeState restored = createRestoredOver(LogPositions.of(4, 40));
        NodeState first = createRestarted(1, 4, 40);
        NodeState second = createRestarted(2, 4, 40);

        assertThat(decideRejoin(first, restored, second)).isInstanceOf(Wait.class);
        assertThat(decideRejoin(restored, first)).isInstanceOf(Wait.class);
        Epoch epoch = ((StartEpoch) decideRejoin(restored, first, second)).epoch();
        assertThat(Epochs.isSuccessor(epoch, EPOCH)).isTrue();

        // The disk is rolled back to the moment after the restore.
        NodeState leader = activateNode(moveToEpoch(first, epoch), true);
        assertThat(decideRejoin(restored, leader, moveToEpoch(second, epoch))).isEqualTo(new Copy(leader, 4));
        assertThat(decideRejoin(moveToEpoch(first, epoch), restored, moveToEpoch(second, epoch)))
                .isEqualTo(new Keep(4));
    }

    @Test
    void aRestoredBackupWaitsForTheOperatorIfALogIsAheadOfTheRestore() {
        for (NodeState restored : List.of(createRestoredOver(LogPositions.of(4, 40)), createRestored(0, 10))) {
            assertThat(getReason(decideRejoin(restored, createRestarted(1, 4, 40), createRestarted(2, 4, 41))))
                    .contains("node-2 may have acknowledged entries");
        }
    }

    @Test
    void aRestoredBackupThatCannotBeAppliedIsNotSilentlyIgnored() {
        NodeState leader = activateNode(createRestarted(1, 4, 40), true);
        NodeState other = createRestarted(2, 4, 40);

        assertThat(getReason(decideRejoin(createRestored(0, 10), leader, other)))
                .contains("restored backup is not in use");
        assertThat(getReason(decideRejoin(createRestored(0, 10), createRestored(1, 11), other)))
                .contains("different backups");
        assertThat(getReason(decideRejoin(other, createEmpty(0), createEmpty(1), createRestored(3, 10))))
                .contains("does not vote");
    }

    @Test
    void aDivergedEpochLosesToAMajorityEvenWithAHigherNumber() {
        Epoch recovered = Epochs.createSuccessor(List.of(EPOCH)).build();
        NodeState diverged = moveToEpoch(
                createRestarted(0, 9, 90),
                Epochs.createSuccessor(List.of(EPOCH)).setNumber(20).build());
        NodeState leader = activateNode(moveToEpoch(createRestarted(1, 4, 40), recovered), true);
        NodeState follower = moveToEpoch(createRestarted(2, 4, 40), recovered);

        assertThat(decideRejoin(diverged, leader, follower)).isEqualTo(new Copy(leader, 9));
        assertThat(decideRejoin(follower, leader, diverged)).isEqualTo(new Keep(9));
        assertThat(getReason(decideRejoin(diverged, leader, createEmpty(2)))).contains("none has a majority");
    }

    @Test
    void aStandbyJoinsOnlyAfterTheOtherVotersHaveLeftTheGroupOfTheReplacedNode() {
        VoterSet next =
                VoterSet.newBuilder().setGeneration(1).addAllNames(listNames(3)).build();
        NodeState standby = createEmpty(2).toBuilder().setVoters(next).build();
        NodeState leader = activateNode(createRestarted(0, 4, 40), true).toBuilder()
                .setVoters(next)
                .build();
        NodeState follower = activateNode(createRestarted(1, 4, 40), false);

        assertThat(decideRejoin(standby, leader, follower)).isInstanceOf(Wait.class);
        assertThat(decideRejoin(
                        standby,
                        leader,
                        follower.toBuilder()
                                .setVoters(next)
                                .setPhase(Phase.PHASE_REJOINING)
                                .build()))
                .isEqualTo(new Copy(leader, 4));
    }

    /** The same answers arise if this disk was rolled back, and the missing coordinator has a later entry that both acknowledged. */
    @Test
    @ExpectedFailure
    void oneOfThreeCoordinatorsRestartsWhileAnotherIsDead() {
        Decision decision = decideRejoin(createRestarted(0, 2, 10), activateNode(createRestarted(1, 2, 10), false));

        assertThat(decision).isInstanceOf(Keep.class);
    }

    private static NodeState createRestored(int index, long lastIndex) {
        return moveToEpoch(
                createRestarted(index, 2, lastIndex),
                Epochs.createSuccessor(List.of()).setPending(true).build());
    }

    private static NodeState createRestoredOver(LogPosition replacedEntry) {
        return moveToEpoch(
                createRestarted(0, 2, 10),
                Epochs.createSuccessor(List.of(EPOCH))
                        .setPending(true)
                        .setReplacedEntry(replacedEntry)
                        .build());
    }

    private static NodeState moveToEpoch(NodeState node, Epoch epoch) {
        return node.toBuilder().setEpoch(epoch).build();
    }

    private static String getReason(Decision decision) {
        return ((Wait) decision).blocker().getReason();
    }

    private static NodeState upgradeNode(NodeState node) {
        return node.toBuilder().setSearchVersion(2).build();
    }

    private static Decision decideRejoin(NodeState self, NodeState... answers) {
        return new RejoinRule(listNames(3), List.of(), self, List.of(answers)).decideRejoin();
    }

    private static List<String> listNames(int count) {
        return IntStream.range(0, count).mapToObj(index -> "node-" + index).toList();
    }

    private static NodeState createEmpty(int index) {
        return NodeState.newBuilder()
                .setName("node-" + index)
                .setPhase(Phase.PHASE_REJOINING)
                .setLastEntry(LogPositions.EMPTY)
                .build();
    }

    private static NodeState createRestarted(int index, long term, long lastIndex) {
        return createEmpty(index).toBuilder()
                .setEpoch(EPOCH)
                .setTerm(term)
                .setLastEntry(LogPositions.of(term, lastIndex))
                .build();
    }

    private static NodeState activateNode(NodeState node, boolean isLeader) {
        return node.toBuilder().setPhase(Phase.PHASE_ACTIVE).setLeader(isLeader).build();
    }
}
