package org.ldfi.lineage;

import java.util.List;
import org.ldfi.model.Evidence;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultSelector;
import org.ldfi.model.Results;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;

/** Removes the test of the critical services from the evidence of a search in which it is always false. */
public final class CriticalTests {
    private CriticalTests() {}

    /**
     * Returns the evidence of an equal system without critical services if {@code filter} allows no service-wide fault, and
     * otherwise {@code evidence} itself.
     */
    public static Evidence removeConstantTest(Evidence evidence, FaultFilter filter) {
        if (!filter.given().isEmpty()
                || filter.kinds().stream().anyMatch(kind -> kind.getSelector() == FaultSelector.SERVICE)) {
            return evidence;
        }
        return evidence.spans().stream()
                .filter(CriticalTests::isFalseTest)
                .findFirst()
                .map(test -> removeSpan(evidence, test))
                .orElse(evidence);
    }

    private static boolean isFalseTest(Span span) {
        return span.kind() instanceof SpanKind.RunTest test
                && test.measure() == SpanKind.RunTest.Measure.SERVICE_FAULT_ATTEMPTS
                && span.result().equals(Results.FALSE);
    }

    private static Evidence removeSpan(Evidence evidence, Span test) {
        List<Span> others =
                evidence.spans().stream().filter(span -> span.id() != test.id()).toList();
        boolean isStageEmpty =
                others.stream().noneMatch(span -> span.parent() == test.parent() && span.stage() == test.stage());
        return evidence.withSpans(others.stream()
                .map(span -> {
                    if (span.id() == test.parent()) {
                        return span.withPosition(span.id(), span.parent(), span.childCount() - 1);
                    }
                    return isStageEmpty && span.parent() == test.parent() && span.stage() > test.stage()
                            ? span.withStage(span.stage() - 1)
                            : span;
                })
                .toList());
    }
}
