package org.ldfi.model;

import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The injection points in a campaign's scope.
 *
 * @param include globs on fault ids, where {@code *} matches anything; empty includes every id
 * @param exclude globs that remove ids from the included ones
 * @param given the ids of the faults that are in every run. They are no injection points, so the fault sets of a search lack them
 */
public record FaultFilter(List<FaultKind> kinds, List<String> include, List<String> exclude, List<String> given) {
    public static final FaultFilter DEFAULT = new FaultFilter(FaultKind.DEFAULTS, List.of(), List.of());

    public FaultFilter {
        kinds = kinds.stream().distinct().sorted().toList();
        include = List.copyOf(include);
        exclude = List.copyOf(exclude);
        given = List.copyOf(given);
    }

    public FaultFilter(List<FaultKind> kinds, List<String> include, List<String> exclude) {
        this(kinds, include, exclude, List.of());
    }

    public FaultFilter withGiven(FaultSet faults) {
        return new FaultFilter(kinds, include, exclude, faults.getIds());
    }

    /** Returns the run that the target makes for {@code experiment} of a search. */
    public Experiment addGivenFaults(Experiment experiment) {
        return given.isEmpty()
                ? experiment
                : new Experiment(
                        experiment.seed(),
                        experiment.request(),
                        experiment.faults().withAll(FaultSet.parse(given)),
                        experiment.probeId());
    }

    /** Returns the members of {@code faults} that count toward the size of a set. */
    public FaultSet removeGivenFaults(FaultSet faults) {
        return given.isEmpty()
                ? faults
                : new FaultSet(faults.faults().stream()
                        .filter(fault -> !given.contains(fault.getId()))
                        .toList());
    }

    public Predicate<Fault> toPredicate() {
        return given.isEmpty()
                ? createGlobPredicate()
                : createGlobPredicate().and(Predicate.not(FaultSet.parse(given)::contains));
    }

    private Predicate<Fault> createGlobPredicate() {
        if (include.isEmpty() && exclude.isEmpty()) {
            return fault -> kinds.contains(fault.kind());
        }
        Map<FaultKind, Cursor> cursors = new EnumMap<>(FaultKind.class);
        kinds.forEach(kind -> cursors.put(kind, createCursor(kind)));
        return fault -> {
            Cursor cursor = cursors.get(fault.kind());
            return cursor != null && cursor.advance(fault.subject()).isAccepted();
        };
    }

    public boolean hasMidRunCrash() {
        return kinds.stream().anyMatch(FaultKind::isMidRunCrash);
    }

    /** Returns the cursor at the start of the subjects of {@code kind}. */
    public Cursor createCursor(FaultKind kind) {
        List<String> included = include.isEmpty() ? List.of("*") : include;
        return new Cursor(Set.copyOf(kinds.contains(kind) ? included : List.of()), Set.copyOf(exclude))
                .advance(kind.getLabel() + ":");
    }

    /**
     * The filter after a prefix of a fault id, as the globs that the rest must and must not match. Prefixes with
     * equal cursors are accepted with the same continuations.
     */
    public record Cursor(Set<String> included, Set<String> excluded) {
        public Cursor advance(String text) {
            return new Cursor(advanceGlobs(included, text), advanceGlobs(excluded, text));
        }

        public boolean isAccepted() {
            return matchesEmpty(included) && !matchesEmpty(excluded);
        }

        /** Returns whether every continuation gives this cursor again. */
        public boolean isConstant() {
            return Set.of("*").containsAll(included) && Set.of("*").containsAll(excluded);
        }

        private static boolean matchesEmpty(Set<String> globs) {
            return globs.stream().anyMatch(glob -> glob.chars().allMatch(character -> character == '*'));
        }

        private static Set<String> advanceGlobs(Set<String> globs, String text) {
            Set<String> rests = globs;
            for (int index = 0; index < text.length() && !rests.isEmpty() && !rests.contains("*"); index++) {
                Set<String> next = new HashSet<>();
                for (String glob : rests) {
                    int literal = 0;
                    while (literal < glob.length() && glob.charAt(literal) == '*') {
                        literal++;
                    }
                    if (literal > 0) {
                        next.add(glob);
                    }
                    if (literal < glob.length() && glob.charAt(literal) == text.charAt(index)) {
                        next.add(glob.substring(literal + 1));
                    }
                }
                rests = next;
            }
            return rests.contains("*") ? Set.of("*") : rests;
        }
    }
}
