package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.model.Fault;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.SimulatedCampaign.CampaignResult;

/** Simulated checks that fail for a correct system once later requests have been served, or while a fault lasts. */
@Execution(ExecutionMode.CONCURRENT)
class RepeatedCheckSimulationTest extends SimulationTestBase {
    private static final Fault STORE_CRASH = Fault.parse("crash:store.0");
    private static final SystemSpec SPEC = createSpec(1, WINDOW);

    /** From the second request after a mark-down, the check fails until the store is up again. The defect fails the tenth response. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCheckThatNeedsTheRecoveryDoesNotEndTheRepeatedRequests(boolean isDefective) throws TargetException {
        SystemSpec spec = createSpec(1, Duration.ofSeconds(2));
        SimulatedSystem system = new SimulatedSystem(spec, directory);
        system.frontFactory = (owner, unused) -> new MarkDownFront(system, spec) {
            @Override
            int handleOrder(String orderId, String context) {
                system.sendCall("store.0", "/item", context);
                return isMarkedDown() && ++markedDownCount == 10 && isDefective ? ERROR : OK;
            }

            @Override
            boolean isViolated(String orderId) {
                return isMarkedDown() && markedDownCount > 1;
            }
        };

        CampaignResult result =
                SimulatedCampaign.runCampaign(spec.formatServicesFile().replace("${run_id}", "1"), system, directory);

        assertThat(result.failuresByFault().containsKey(STORE_CRASH)).isEqualTo(isDefective);
        assertThat(result.flakinessByFault()).doesNotContainKey(STORE_CRASH);
        assertThat(result.gapMessages()).noneMatch(message -> message.contains(STORE_CRASH.getId()));
    }

    /** A rejected order writes {@code recordCount} records, and a successful one writes one. The check needs all of them, or none if it {@code acceptsAbsence}. */
    @ParameterizedTest
    @CsvSource({"1, 5, false", "1, 14, false", "2, 11, true", "1, 14, true"})
    void anEvictedRecordOfARejectedOrderIsNoViolation(int recordCount, int recordLimit, boolean acceptsAbsence)
            throws TargetException {
        assertPass(runCampaign(SPEC, "", system -> new SimulatedFront(system, SPEC) {
            private final List<String> records = new ArrayList<>();

            @Override
            int handleOrder(String orderId, String context) {
                boolean hasPassed = system.sendCall("store.0", "/item", context) == OK;
                records.addAll(Collections.nCopies(hasPassed ? 1 : recordCount, orderId));
                return hasPassed ? OK : RecoveringFront.UNAVAILABLE;
            }

            @Override
            boolean isViolated(String orderId) {
                int count = Collections.frequency(
                        records.subList(Math.max(0, records.size() - recordLimit), records.size()), orderId);
                return system.checkedStatus == OK
                        ? count != 1
                        : count != recordCount && !(acceptsAbsence && count == 0);
            }
        }));
    }

    /** The burst writes more records than its control, which therefore loses those of older runs only. */
    @Test
    @ExpectedFailure
    void aRejectedOrderThatWritesMoreRecordsThanItsControlIsNoViolation() throws TargetException {
        anEvictedRecordOfARejectedOrderIsNoViolation(2, 15, true);
    }
}
