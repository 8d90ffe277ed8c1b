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

    private ExceededMaximum() {}

    public static String appendCounter(String text, String counter) {
        return text + SEPARATOR + counter;
    }

    public static String appendCounters(String text, List<String> counters) {
        return counters.isEmpty() ? text : appendCounter(text, String.join(", ", counters));
    }

    public static String removeCounters(String text) {
        int index = text.lastIndexOf(SEPARATOR);
        return index < 0 ? text : text.substring(0, index);
    }

    public static Optional<String> findCounter(String text) {
        int index = text.lastIndexOf(SEPARATOR);
        return index < 0 ? Optional.empty() : Optional.of(text.substring(index + SEPARATOR.length()));
    }

    /** Returns {@code entryCause} with the counter that {@code rootResult} names, if any. */
    public static Cause addCounter(Cause entryCause, String rootResult) {
        return findCounter(rootResult)
                .map(counter -> entryCause.refine(
                        entryCause.service(),
                        entryCause.subject(),
                        appendCounter(removeCounter(entryCause).mechanism(), counter)))
                .orElse(entryCause);
    }

    /** Returns the cause that the entry's failure has alone, which is {@code cause} itself if it names no counter. */
    public static Cause removeCounter(Cause cause) {
        return cause.refine(cause.service(), cause.subject(), removeCounters(cause.mechanism()));
    }
}
