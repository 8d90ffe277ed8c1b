package org.ldfi.model;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The injection points in a campaign's scope.
 *
 * @param include globs on fault ids, where {@code *} matches anything; empty includes every id
 * @param exclude globs that remove ids from the included ones
 */
public record FaultFilter(List<FaultKind> kinds, List<String> include, List<String> exclude) {
    public static final FaultFilter DEFAULT = new FaultFilter(FaultKind.DEFAULTS, List.of(), List.of());

    public FaultFilter {
        kinds = kinds.stream().distinct().sorted().toList();
        include = List.copyOf(include);
        exclude = List.copyOf(exclude);
    }

    /** Compiles the globs; callers keep the predicate. */
    public Predicate<Fault> toPredicate() {
        Predicate<Fault> isIncluded = include.isEmpty() ? fault -> true : compileGlobs(include);
        Predicate<Fault> isExcluded = exclude.isEmpty() ? fault -> false : compileGlobs(exclude);
        return fault -> kinds.contains(fault.kind()) && isIncluded.test(fault) && !isExcluded.test(fault);
    }

    private static Predicate<Fault> compileGlobs(List<String> globs) {
        String expression = globs.stream()
                .map(glob -> Arrays.stream(glob.split("\\*+", -1))
                        .map(Pattern::quote)
                        .collect(Collectors.joining(".*")))
                .collect(Collectors.joining("|"));
        Pattern pattern = Pattern.compile(expression, Pattern.DOTALL);
        return fault -> pattern.matcher(fault.getId()).matches();
    }
}
