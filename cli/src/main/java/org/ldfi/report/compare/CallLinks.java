package org.ldfi.report.compare;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Fault;
import org.ldfi.model.Invocation;
import org.ldfi.report.trace.CallSite;

/**
 * The <i>link</i> of each call path: {@code CALLER>CALLEE}, by their endpoints if a mesh names them and otherwise by their services. A
 * call's name is unique only within its caller, so the key of a fault has the link too.
 */
final class CallLinks {
    private final Map<List<String>, String> linksByPath = new HashMap<>();

    CallLinks(List<CallSite> calls) {
        Map<List<String>, String> calleesByPath = new HashMap<>();
        calls.forEach(call -> calleesByPath.put(
                splitPath(call.path()), call.endpoint().isEmpty() ? call.toService() : call.endpoint()));
        calleesByPath.forEach((path, callee) ->
                linksByPath.put(path, calleesByPath.getOrDefault(path.subList(0, path.size() - 1), "") + ">" + callee));
    }

    private static List<String> splitPath(String attemptPath) {
        return Invocation.splitPath(attemptPath).stream()
                .map(SpanNames::getCallName)
                .toList();
    }

    private static Stream<List<String>> streamPaths(FindingSets sets) {
        return sets.getFaults().stream()
                .filter(fault -> fault.kind().isOnAttempt())
                .map(fault -> splitPath(fault.getLocation()))
                .distinct();
    }

    /** Returns the links of the faults in {@code sets}, each by the shortest end of its path that decides it. An unknown link is empty. */
    SortedMap<String, String> selectLinks(FindingSets sets) {
        SortedMap<String, String> linksBySuffix = new TreeMap<>();
        if (!linksByPath.isEmpty()) {
            collectLinks(streamPaths(sets).toList(), 1, linksBySuffix);
        }
        return linksBySuffix;
    }

    private void collectLinks(List<List<String>> paths, int suffixLength, Map<String, String> linksBySuffix) {
        paths.stream()
                .collect(Collectors.groupingBy(path -> formatSuffix(path, suffixLength)))
                .forEach((suffix, group) -> {
                    List<String> links = group.stream()
                            .map(path -> linksByPath.getOrDefault(path, ""))
                            .distinct()
                            .toList();
                    if (links.size() == 1 || group.stream().allMatch(path -> path.size() < suffixLength)) {
                        linksBySuffix.put(suffix, links.get(0));
                    } else {
                        collectLinks(group, suffixLength + 1, linksBySuffix);
                    }
                });
    }

    /** A suffix that is longer than {@code path} starts with a slash. */
    private static String formatSuffix(List<String> path, int length) {
        return (length > path.size() ? "/" : "")
                + String.join("/", path.subList(Math.max(0, path.size() - length), path.size()));
    }

    /**
     * Returns the function that gives the faults of this campaign and of {@code knownProfiles} their keys. If neither knows a link, the
     * name of the call that leads to the caller stands for it.
     */
    Function<Fault, String> createKeyFunction(List<FindingProfile> knownProfiles, boolean isRealServices) {
        Map<List<String>, String> knownLinks = new HashMap<>();
        for (FindingProfile known : knownProfiles) {
            streamPaths(known.sets())
                    .forEach(path -> findLink(path, known.links())
                            .or(() -> findMovedLink(path))
                            .ifPresent(link -> knownLinks.putIfAbsent(path, link)));
        }
        return fault -> {
            if (!fault.kind().isOnAttempt()) {
                return FindingSets.toKey(fault);
            }
            List<String> path = splitPath(fault.getLocation());
            String parent = path.size() > 1 ? path.get(path.size() - 2) : "";
            // The name of a call to a real service starts with that service.
            return FindingSets.toKey(fault) + " "
                    + (isRealServices
                            ? StringUtils.substringBefore(parent, '.')
                            : linksByPath.getOrDefault(path, knownLinks.getOrDefault(path, parent)));
        };
    }

    /** Returns the only link of the calls whose path has the last two names of {@code path}, for a pin without links. */
    private Optional<String> findMovedLink(List<String> path) {
        if (linksByPath.containsKey(path)) {
            return Optional.empty();
        }
        String suffix = formatSuffix(path, 2);
        List<String> links = linksByPath.entrySet().stream()
                .filter(entry -> formatSuffix(entry.getKey(), 2).equals(suffix))
                .map(Map.Entry::getValue)
                .distinct()
                .toList();
        return links.size() == 1 ? Optional.of(links.get(0)) : Optional.empty();
    }

    /** Returns a clause on a faulted call in {@code sets} whose path {@code knownProfiles} have, and whose link they lack. */
    Optional<String> findChangedLink(FindingSets sets, List<FindingProfile> knownProfiles) {
        Set<List<String>> knownPaths = knownProfiles.stream()
                .flatMap(known -> streamPaths(known.sets())
                        .filter(path -> findLink(path, known.links()).isPresent()))
                .collect(Collectors.toSet());
        return streamPaths(sets)
                .filter(knownPaths::contains)
                .flatMap(path -> Stream.ofNullable(linksByPath.get(path)))
                .filter(link ->
                        knownProfiles.stream().noneMatch(known -> known.links().containsValue(link)))
                .findFirst()
                .map(link -> "it now also fails under a fault in the call "
                        + link.replace(">", " -> ").strip());
    }

    private static Optional<String> findLink(List<String> path, Map<String, String> linksBySuffix) {
        return IntStream.rangeClosed(1, path.size() + 1)
                .mapToObj(length -> formatSuffix(path, length))
                .flatMap(suffix -> Stream.ofNullable(linksBySuffix.get(suffix)))
                .findFirst()
                .filter(link -> !link.isEmpty());
    }
}
