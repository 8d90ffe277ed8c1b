package org.ldfi.lineage;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Objects;
import org.ldfi.model.Destination;
import org.ldfi.model.Evidence;
import org.ldfi.model.ExceededMaximum;
import org.ldfi.model.Results;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;

/**
 * The terms of the evidence digest, which is their sum and so does not depend on span order or ids. It detects
 * accidental differences, not crafted ones. It uses only hash codes that the Java specification fixes.
 */
final class EvidenceDigest {
    private EvidenceDigest() {}

    static long hashHeader(Evidence evidence) {
        long hash = mixValue(1, Objects.hashCode(evidence.passed()));
        hash = mixValue(hash, Boolean.hashCode(evidence.structured()));
        return HashCommon.murmurHash3(mixValue(hash, Boolean.hashCode(evidence.attributesTraced())));
    }

    static long hashPosition(long parentPositionHash, Span span) {
        return mixValue(parentPositionHash, span.name().hashCode());
    }

    static long hashSpan(long positionHash, Span span) {
        long hash = mixValue(positionHash, span.startMs());
        hash = mixValue(hash, span.endMs());
        hash = mixValue(hash, packPair(span.result().hashCode(), Objects.hashCode(span.group())));
        hash = mixValue(hash, packPair(span.childCount(), span.stage()));
        return HashCommon.murmurHash3(hashKind(hash, span.kind()));
    }

    /**
     * Returns what the final tests after a failed entry or check add to the digest. The root's result implies them, and stored digests
     * do not hold them.
     */
    static long hashImpliedTests(SpanNode root) {
        Span span = root.span;
        boolean isCheck = span.result().startsWith(ExceededMaximum.COUNTER_PREFIX);
        if (!isCheck && !span.result().startsWith(Results.ENTRY_PREFIX)) {
            return 0;
        }
        int failedStage = root.children.stream()
                .filter(child -> isCheck && FailureTracer.containsCounterKey(span.result(), child))
                .mapToInt(SpanNode::getStage)
                .max()
                .orElse(-1);
        List<SpanNode> tests = root.children.stream()
                .filter(child -> child.getStage() > failedStage && SpanKind.CounterTest.isMeshBound(child.getName()))
                .toList();
        Span withoutTests = span.withPosition(span.id(), span.parent(), span.childCount() - tests.size());
        return hashSpan(root.positionHash, span)
                - hashSpan(root.positionHash, withoutTests)
                + tests.stream()
                        .mapToLong(test -> hashSpan(test.positionHash, test.span))
                        .sum();
    }

    private static long hashKind(long hash, SpanKind kind) {
        if (kind instanceof SpanKind.Internal internal) {
            return mixValue(
                    hash + 1, packPair(Objects.hashCode(internal.input()), Boolean.hashCode(internal.opaque())));
        }
        if (kind instanceof SpanKind.Rpc rpc) {
            long timingHash = mixValue(mixValue(hash + 2, rpc.timeoutMs()), rpc.latencyMs());
            return mixValue(timingHash, packPair(rpc.instance().hashCode(), Objects.hashCode(rpc.input())))
                    + hashDestination(rpc.destination());
        }
        if (kind instanceof SpanKind.Deadline deadline) {
            return mixValue(hash + 3, deadline.timeoutMs());
        }
        if (kind instanceof SpanKind.Race race) {
            long raceHash =
                    mixValue(hash + 8, packPair(race.successes().hashCode(), Objects.hashCode(race.failureResult())));
            for (SpanKind.Race.Branch branch : race.branches()) {
                raceHash = mixValue(mixValue(raceHash, branch.name().hashCode()), branch.offsetMs());
            }
            return mixValue(raceHash, race.minSuccess());
        }
        if (kind instanceof SpanKind.Bulkhead bulkhead) {
            return mixValue(hash + 9, packPair(bulkhead.key().hashCode(), bulkhead.maxConcurrentCalls()));
        }
        if (kind instanceof SpanKind.RunTest test) {
            return mixValue(
                    mixValue(hash + 10, test.measure().name().hashCode()),
                    packPair(test.services().hashCode(), test.atLeast()));
        }
        if (kind instanceof SpanKind.CounterAdd add) {
            return mixValue(hash + 4, add.key().hashCode());
        }
        if (kind instanceof SpanKind.CounterTest test) {
            return mixValue(hash + (test.isFinal() ? 5 : 6), packPair(test.key().hashCode(), test.atLeast()));
        }
        SpanKind.AttributeTest test = (SpanKind.AttributeTest) kind;
        // The values are a set, which a target may list in any order.
        int valuesHash = 0;
        for (String value : test.values()) {
            valuesHash += HashCommon.murmurHash3(value.hashCode());
        }
        return mixValue(hash + 7, packPair(test.key().hashCode(), valuesHash));
    }

    /** Returns 0 for {@link Destination#NONE}, as the stored digests of version 1 meshes require. */
    private static long hashDestination(Destination destination) {
        return HashCommon.mix(packPair(Objects.hashCode(destination.zone()), Objects.hashCode(destination.host())))
                + destination.serviceDelayMs();
    }

    private static long packPair(int high, int low) {
        return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
    }

    private static long mixValue(long hash, long value) {
        return HashCommon.mix(hash * 31 + value + 1);
    }
}
