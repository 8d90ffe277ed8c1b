package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.ldfi.model.Fault;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.SimulatedCampaign.CampaignResult;
import org.ldfi.targets.services.checker.Flakiness;

/** Judges every single fault of seeded systems in virtual time. The properties {@code fuzz.scale} and {@code fuzz.seed} select other systems. */
@Execution(ExecutionMode.CONCURRENT)
class JudgeSimulationTest {
    private static final int SEED_COUNT = 2 * SystemSpec.Behavior.values().length;

    @TempDir
    private Path directory;

    static LongStream generateSeeds() {
        long firstSeed = Long.getLong("fuzz.seed", 0);
        return LongStream.range(firstSeed, firstSeed + SEED_COUNT * Long.getLong("fuzz.scale", 1));
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void aCorrectSystemPasses(long seed) throws TargetException {
        SystemSpec spec = SystemSpec.generateSpec(seed, false);

        CampaignResult result = runCampaign(spec);

        assertThat(result.failuresByFault()).as("failures of %s", spec).isEmpty();
        assertThat(result.flakinessByFault()).as("flaky sets of %s", spec).isEmpty();
        assertThat(result.gapMessages()).as("gaps of %s", spec).isEmpty();
    }

    /** A failure that comes at random may also make its sets flaky. */
    @ParameterizedTest
    @MethodSource("generateSeeds")
    void aPlantedDefectIsFoundAtItsOwnCalls(long seed) throws TargetException {
        SystemSpec spec = SystemSpec.generateSpec(seed, true);

        CampaignResult result = runCampaign(spec);

        Set<Fault> faults = new TreeSet<>(result.failuresByFault().keySet());
        if (spec.behavior() == SystemSpec.Behavior.RANDOM_FAILURE) {
            faults.addAll(result.flakinessByFault().keySet());
        }
        assertThat(faults)
                .as("%s gave %s", spec, result)
                .isNotEmpty()
                .allMatch(fault -> fault.getRealService().equals("store"));
    }

    @Test
    void aMarkDownThatNeedsAnEarlierSuccessIsTestedInAStatefulSystem() throws TargetException {
        Duration second = Duration.ofSeconds(1);
        SystemSpec spec = new SystemSpec(
                1,
                SystemSpec.Behavior.RARE_FAILURE_AFTER_MARK_DOWN,
                true,
                2,
                second,
                second.multipliedBy(2),
                second,
                0,
                false,
                false);

        assertThat(runCampaign(spec).failuresByFault()).isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aRareFailureAfterAMarkDownIsFoundWithAResetOrWithoutARunId(boolean hasReset, boolean isDefective)
            throws TargetException {
        Duration window = Duration.ofSeconds(10);
        SystemSpec spec = new SystemSpec(
                1,
                SystemSpec.Behavior.RARE_FAILURE_AFTER_MARK_DOWN,
                isDefective,
                2,
                window,
                window,
                Duration.ofMillis(100),
                0,
                false,
                false);
        String text = hasReset
                ? spec.formatServicesFile() + "reset: '$SIMULATED'"
                : spec.formatServicesFile().replace("${run_id}", "1");

        CampaignResult result = runCampaign(text, new SimulatedSystem(spec, directory));

        assertThat(result.failuresByFault().containsKey(Fault.parse("crash:store.0")))
                .isEqualTo(isDefective);
        assertThat(result.flakinessByFault()).isEmpty();
        assertThat(result.gapMessages()).isEmpty();
    }

    /** Its timeouts once made five windows void, and the confirmation repeated all passes. That took 160 windows. */
    @Test
    void aLateDeadlockIsConfirmedInFewWindows() throws TargetException {
        Duration second = Duration.ofSeconds(1);
        Duration window = Duration.ofSeconds(35);
        SystemSpec spec = new SystemSpec(
                1,
                SystemSpec.Behavior.LATE_DEADLOCK,
                true,
                2,
                second.multipliedBy(20),
                window,
                second,
                0,
                false,
                false);

        CampaignResult result = runCampaign(spec);

        assertThat(result.failuresByFault()).hasSize(5);
        assertThat(result.durationNanos() / window.toNanos()).isLessThan(80);
    }

    @Test
    void aFlakySetNamesItsRemedy() throws TargetException {
        SystemSpec spec = SystemSpec.generateSpec(SystemSpec.Behavior.RANDOM_FAILURE.ordinal(), true);

        assertThat(runCampaign(spec).flakinessByFault().values())
                .isNotEmpty()
                .allMatch(reason -> reason.endsWith(Flakiness.Kind.VARYING_OUTCOME.getRemedy()));
    }

    @Test
    void aSeedDeterminesTheResultAndTheVirtualTime() throws TargetException {
        SystemSpec spec = SystemSpec.generateSpec(SystemSpec.Behavior.LATE_DUPLICATE_RETRY.ordinal(), true);

        assertThat(runCampaign(spec)).isEqualTo(runCampaign(spec));
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "true, 2", "false, 1"})
    void aSingleExitInARunIsNoPass(boolean isStateless, int concurrency) throws TargetException {
        CampaignResult result = runExitingCampaign(isStateless, concurrency, 1);

        assertThat(Stream.concat(result.flakinessByFault().values().stream(), result.gapMessages().stream()))
                .as("%s", result)
                .anyMatch(message -> message.contains("exited with code 1"));
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "true, 2", "false, 1"})
    void anExitInEveryRunIsAFindingWithoutAGap(boolean isStateless, int concurrency) throws TargetException {
        CampaignResult result = runExitingCampaign(isStateless, concurrency, Integer.MAX_VALUE);

        assertThat(result.failuresByFault()).containsOnlyKeys(Fault.parse("error:store.get.item@1"));
        assertThat(result.gapMessages()).isEmpty();
    }

    /** The entry service exits after each of the first {@code exitCount} errors that it gets. */
    private CampaignResult runExitingCampaign(boolean isStateless, int concurrency, int exitCount)
            throws TargetException {
        Duration second = Duration.ofSeconds(1);
        SystemSpec spec = new SystemSpec(
                1,
                SystemSpec.Behavior.LATE_EXIT,
                true,
                2,
                second,
                second.multipliedBy(2),
                second,
                0,
                false,
                isStateless);
        SimulatedSystem system = new SimulatedSystem(spec, directory);
        AtomicInteger errorCount = new AtomicInteger();
        system.frontFactory = (owner, ownSpec) -> new SimulatedFront(owner, ownSpec) {
            @Override
            int handleOrder(String orderId, String context) {
                isRunning =
                        owner.sendCall("store.0", "/item", context) < ERROR || errorCount.incrementAndGet() > exitCount;
                return OK;
            }
        };
        return runCampaign(spec.formatServicesFile() + "concurrency: " + concurrency, system);
    }

    static IntStream generateStallMasks() {
        return IntStream.range(0, 1 << Integer.getInteger("fuzz.stallBits", 4));
    }

    @ParameterizedTest
    @MethodSource("generateStallMasks")
    void aRefreshAfterIdleTimeGetsItsFaultWhicheverRequestsStall(int stallMask) throws TargetException {
        CampaignResult result = runStalledCampaign(stallMask, true);

        assertThat(result.failuresByFault()).as("%s", result).containsKey(Fault.parse("error:store.get.login@1"));
    }

    @ParameterizedTest
    @MethodSource("generateStallMasks")
    void aCorrectRefreshAfterIdleTimePassesWhicheverRequestsStall(int stallMask) throws TargetException {
        CampaignResult result = runStalledCampaign(stallMask, false);

        assertThat(result.failuresByFault()).isEmpty();
        assertThat(result.flakinessByFault()).isEmpty();
        assertThat(result.gapMessages()).isEmpty();
    }

    /** Bit n of {@code stallMask} stalls the campaign's request n + 1, which is the first that can follow another. */
    private CampaignResult runStalledCampaign(int stallMask, boolean isDefective) throws TargetException {
        Duration window = Duration.ofSeconds(2);
        SystemSpec spec = new SystemSpec(
                1,
                SystemSpec.Behavior.COLD_CACHE,
                isDefective,
                2,
                window.multipliedBy(9).dividedBy(10),
                window,
                window.multipliedBy(2),
                0,
                false,
                false);
        SimulatedSystem system = new SimulatedSystem(spec, directory);
        BitSet stalledIndexes = BitSet.valueOf(new long[] {2L * stallMask});
        AtomicInteger requestCount = new AtomicInteger();
        system.frontFactory = (owner, ownSpec) ->
                new LoginFront(owner, ownSpec, () -> stalledIndexes.get(requestCount.getAndIncrement()));
        return runCampaign(spec.formatServicesFile(), system);
    }

    private CampaignResult runCampaign(SystemSpec spec) throws TargetException {
        return runCampaign(spec.formatServicesFile(), new SimulatedSystem(spec, directory));
    }

    private CampaignResult runCampaign(String servicesText, SimulatedSystem system) throws TargetException {
        return SimulatedCampaign.runCampaign(servicesText, system, directory);
    }
}
