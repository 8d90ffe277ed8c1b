package org.ldfi.model;

import java.util.List;
import java.util.Optional;

/**
 * A counter of a mesh that exceeds its maximum in a run whose entry or earlier check fails too. Such a run shows two defects, so the counter is a
 * suffix of the root's result and of the mechanism of the entry's cause.
 */
public final class ExceededMaximum {
    /** Starts the root's result if a check of a counter is the first thing that fails. */
    public static final String COUNTER_PREFIX = "counter ";

    private static final String SEPARATOR = "; with an excess of counter ";

    /** Precedes the counters that miss their minima after another counter's check has failed. */
    private static final String MINIMA_SEPARATOR = "; too low a count of ";

    private ExceededMaximum() {}

    public static String appendCounter(String text, String counter) {
        return text + SEPARATOR + counter;
    }

    /** Returns {@code result}, the first failure of a run, with the further counters that are below and above their bounds. */
    public static String appendCounters(String result, List<String> lowCounters, List<String> highCounters) {
        String text = lowCounters.isEmpty() ? result : result + MINIMA_SEPARATOR + String.join(", ", lowCounters);
        return highCounters.isEmpty() ? text : appendCounter(text, String.join(", ", highCounters));
    }

    public static String removeCounters(String text) {
        return removeSuffix(removeSuffix(text, SEPARATOR), MINIMA_SEPARATOR);
    }

    private static String removeSuffix(String text, String separator) {
        int index = text.lastIndexOf(separator);
        return index < 0 ? text : text.substring(0, index);
    }

    public static Optional<String> findCounter(String text) {
        int index = text.lastIndexOf(SEPARATOR);
        return index < 0 ? Optional.empty() : Optional.of(text.substring(index + SEPARATOR.length()));
    }

    /** Returns {@code entryCause} with the further counters that {@code rootResult} names, if any. */
    public static Cause addCounter(Cause entryCause, String rootResult) {
        String minima = removeSuffix(rootResult, SEPARATOR)
                .substring(removeCounters(rootResult).length());
        Cause cause = minima.isEmpty() ? entryCause : entryCause.refineResult(minima.substring("; ".length()));
        return findCounter(rootResult)
                .map(counter -> cause.refine(
                        cause.service(), cause.subject(), appendCounter(removeCounters(cause.mechanism()), counter)))
                .orElse(cause);
    }

    /** Returns the cause that the entry's failure has alone, which is {@code cause} itself if it names no counter. */
    public static Cause removeCounter(Cause cause) {
        return cause.refine(cause.service(), cause.subject(), removeCounters(cause.mechanism()));
    }
}
