package org.ldfi.importer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Whether a rule applies to the traced requests of a call. */
enum Match {
    NO,
    /** It applies to some of them, or the sources do not decide. */
    MAYBE,
    YES;

    static Match of(boolean isMatch) {
        return isMatch ? YES : NO;
    }

    /** Returns the value that all {@code cases} have, and otherwise {@link #MAYBE}. */
    static Match ofCases(Stream<Match> cases) {
        return cases.reduce((first, second) -> first == second ? first : MAYBE).orElse(MAYBE);
    }

    static Match ofAll(Match... conditions) {
        return Collections.min(List.of(conditions));
    }

    /** Returns those of {@code rules} that may be the first to match. */
    static <T> List<T> selectFirstMatches(List<T> rules, Function<T, Match> matcher) {
        List<T> candidates = new ArrayList<>();
        for (T rule : rules) {
            Match match = matcher.apply(rule);
            if (match != NO) {
                candidates.add(rule);
            }
            if (match == YES) {
                break;
            }
        }
        return candidates;
    }
}
