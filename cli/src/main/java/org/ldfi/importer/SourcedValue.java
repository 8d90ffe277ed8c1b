package org.ldfi.importer;

import java.util.Collection;
import java.util.List;
import org.ldfi.mesh.Result;

/** A value of an imported mesh, with the comment that says where it comes from. */
record SourcedValue(Object value, String source) {
    static final String ASSUMED = "assumed";
    static final String OVERRIDE = "override";

    private static final String CONFIGURED_PREFIX = "configured in ";
    private static final String AMBIGUOUS_PREFIX = "assumed from ";

    private static final String OBSERVED = "observed";
    private static final String LOWER_BOUND = "observed, at least";
    private static final String PARTLY_OBSERVED_PREFIX = "observed; assumed for ";

    /** Returns whether no trace shows that a value with the comment {@code source} holds after the failure {@code result}. */
    static boolean isAssumedFor(String source, String result) {
        return source.startsWith(ASSUMED)
                || source.equals(LOWER_BOUND)
                || (source.startsWith(PARTLY_OBSERVED_PREFIX) && source.contains(result));
    }

    boolean isObserved() {
        return source.equals(OBSERVED) || source.startsWith(PARTLY_OBSERVED_PREFIX);
    }

    boolean isConfigured() {
        return isConfigured(source);
    }

    /** Returns whether a value with the comment {@code source} comes from configuration, which may be ambiguous. */
    static boolean isConfigured(String source) {
        return source.startsWith(CONFIGURED_PREFIX) || source.startsWith(AMBIGUOUS_PREFIX);
    }

    static SourcedValue ofConfigured(Object value, ConfigNode origin) {
        return ofConfigured(value, origin, false);
    }

    /** @param isAssumed whether the configuration allows several values, of which this is the pessimistic one */
    static SourcedValue ofConfigured(Object value, ConfigNode origin, boolean isAssumed) {
        return new SourcedValue(value, (isAssumed ? AMBIGUOUS_PREFIX : CONFIGURED_PREFIX) + origin.formatLocation());
    }

    static SourcedValue ofObserved(Object value) {
        return new SourcedValue(value, OBSERVED);
    }

    /** For a value that says what follows each kind of failure, when the traces show only {@code observedResults}. */
    static SourcedValue ofObservedFor(Object value, Collection<Result> observedResults) {
        List<String> otherLabels = Result.FAILURES.stream()
                .filter(result -> !observedResults.contains(result))
                .map(Result::getLabel)
                .toList();
        if (otherLabels.size() == Result.FAILURES.size()) {
            return ofAssumed(value);
        }
        return otherLabels.isEmpty()
                ? ofObserved(value)
                : new SourcedValue(value, PARTLY_OBSERVED_PREFIX + String.join(", ", otherLabels));
    }

    /** The true value may be larger. */
    static SourcedValue ofLowerBound(Object value) {
        return new SourcedValue(value, LOWER_BOUND);
    }

    static SourcedValue ofAssumed(Object value) {
        return new SourcedValue(value, ASSUMED);
    }
}
