package org.ldfi.lineage;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ldfi.model.CoverageGap;
import org.ldfi.model.RunNotes.Remark;

/**
 * Checks the aliases of a campaign on real services. The process that injects a fault into a call with other values in its name cannot
 * know whether that is the same call. The process that named the fault can refute it: there, those values told two calls apart.
 * Both report by remarks, which are stored with the results, so the check spans workers and resumes.
 */
public final class AliasCheck {
    private final Map<String, Set<String>> localNamesByName = new HashMap<>();
    private final Map<String, Set<List<String>>> similarCallsByName = new HashMap<>();
    private final Set<Remark> knownRemarks = new HashSet<>();

    /** States that a fault of the call {@code name} was injected into the call {@code localName}. */
    public static Remark createAliasRemark(String name, String localName) {
        return Remark.of(Remark.Kind.ALIAS, name + " " + localName);
    }

    /** States that one handler made all the calls {@code names} in one run. */
    public static Remark createSimilarCallsRemark(Collection<String> names) {
        return Remark.of(Remark.Kind.SIMILAR_CALLS, String.join(" ", new TreeSet<>(names)));
    }

    /** Records a remark of either kind, and returns a gap for each alias that is now refuted. */
    public List<CoverageGap> addRemark(Remark remark) {
        if (!knownRemarks.add(remark)) {
            return List.of();
        }
        List<String> names = List.of(remark.text().split(" ", -1));
        if (remark.kind() == Remark.Kind.ALIAS) {
            localNamesByName
                    .computeIfAbsent(names.get(0), name -> new HashSet<>())
                    .addAll(names.subList(1, names.size()));
        } else {
            names.forEach(name -> similarCallsByName
                    .computeIfAbsent(name, key -> new HashSet<>())
                    .add(names));
        }
        return names.stream().flatMap(this::listRefutedAliases).toList();
    }

    private Stream<CoverageGap> listRefutedAliases(String name) {
        return localNamesByName.getOrDefault(name, Set.of()).stream()
                .filter(localName -> similarCallsByName.getOrDefault(name, Set.of()).stream()
                        .flatMap(List::stream)
                        .anyMatch(otherName -> isAmbiguous(name, localName, otherName)))
                .map(localName -> new CoverageGap(
                        "refuted-alias",
                        name,
                        "a worker or a resume did not see the call " + name + ", and injected its faults into "
                                + localName + ", which may be another call",
                        "Add a 'routes' entry for that path, or run a new campaign in one process"));
    }

    /** Returns whether {@code otherName} differs from {@code name} only in segments in which {@code localName} does too. */
    private static boolean isAmbiguous(String name, String localName, String otherName) {
        String[] segments = name.split("\\.", -1);
        String[] localSegments = localName.split("\\.", -1);
        String[] otherSegments = otherName.split("\\.", -1);
        return !otherName.equals(name)
                && localSegments.length == segments.length
                && otherSegments.length == segments.length
                && IntStream.range(0, segments.length)
                        .filter(index -> segments[index].equals(localSegments[index]))
                        .allMatch(index -> segments[index].equals(otherSegments[index]));
    }
}
