package org.ldfi.report.problem;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.lineage.FailurePath;
import org.ldfi.model.Cause;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.report.diagnosis.Diagnosis;
import org.ldfi.report.diagnosis.DiagnosisTree;
import org.ldfi.report.store.FindingRecord;

class ProblemTextTest {
    @ParameterizedTest
    @CsvSource({"pay, Step pay", "handler, An unnamed step in shop.checkout"})
    void aMissedDeadlineNamesItsStepOrItsEndpoint(String subject, String expectedStep) {
        Cause cause = new Cause(Outcome.VIOLATION, "shop", subject, FailurePath.DEADLINE_EXCEEDED)
                .refineEndpoint("shop.checkout");
        FindingRecord finding = new FindingRecord(
                cause.computeId(), cause.kind(), "", cause, FaultSet.EMPTY, 1, Request.EMPTY, 0, 1, 1, 1, "0", "");

        ProblemText text = new ProblemText(ProblemKey.of(cause), List.of(finding), Diagnosis.withoutTrace(""));

        assertThat(text.formatTitle()).isEqualTo(expectedStep + " of shop misses its deadline");
        assertThat(text.describeChange()).containsIgnoringCase("the deadline of " + expectedStep + " above");
    }

    @ParameterizedTest
    @CsvSource({
        "broker._.tcp.receive, 'In the consumer of broker, '",
        "broker._.tcp.receive.polled, 'In the consumer of broker, '",
        "broker._.tcp, 'In api, '",
        "broker.post.receive, 'In api, '"
    })
    void theChangeForALostDeliveryIsInItsConsumer(String callName, String expectedPrefix) {
        Cause cause =
                new Cause(Outcome.VIOLATION, "api", callName, "no attempt succeeded; then a reading was never stored");
        FaultSet faults = FaultSet.parse(List.of("drop-response:" + callName.replace('_', '0') + "@1"));
        FindingRecord finding = new FindingRecord(
                cause.computeId(), cause.kind(), "", cause, faults, 1, Request.EMPTY, 0, 1, 1, 1, "0", "");

        ProblemText text = new ProblemText(ProblemKey.of(cause), List.of(finding), Diagnosis.withoutTrace(""));

        assertThat(text.describeChange()).startsWith(expectedPrefix);
    }

    @ParameterizedTest
    @CsvSource({
        "broker.0.tcp.receive, 'In worker, the consumer of broker, ', broker sent a message to worker",
        "broker.0.tcp, 'In worker, ', worker sent a message to broker"
    })
    void aMessageNamesItsSenderAndItsReceiver(String callName, String expectedPrefix, String expectedLine) {
        Cause cause = new Cause(
                Outcome.VIOLATION,
                "",
                callName.replace('0', '_'),
                "no attempt succeeded; then a reading was never stored");
        FaultSet faults = FaultSet.parse(List.of("drop-response:" + callName + "@1"));
        FindingRecord finding = new FindingRecord(
                cause.computeId(), cause.kind(), "", cause, faults, 1, Request.EMPTY, 0, 1, 1, 1, "0", "");
        Diagnosis.Observation timeout = new Diagnosis.Observation("timeout", 0, 0);
        Diagnosis.Node message = new Diagnosis.Node(
                Diagnosis.Kind.CALL,
                callName + "@1",
                "broker.0",
                "worker",
                "TCP",
                timeout,
                null,
                faults.getIds(),
                "",
                true,
                0,
                List.of());
        Diagnosis.Node root = new Diagnosis.Node(
                Diagnosis.Kind.STEP,
                "request",
                "",
                "api",
                "",
                timeout,
                null,
                List.of(),
                "",
                false,
                0,
                List.of(message));
        Diagnosis diagnosis = new Diagnosis(null, root, "", List.of(), Map.of(), Map.of(), List.of());

        assertThat(new ProblemText(ProblemKey.of(cause), List.of(finding), diagnosis).describeChange())
                .startsWith(expectedPrefix);
        assertThat(DiagnosisTree.renderLines(diagnosis))
                .anyMatch(line -> line.strip().equals(expectedLine));
    }
}
