package org.ldfi.report.compare;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.ldfi.model.Request;

/**
 * Names requests by keys without their attribute values, since users commit pins, and finds the request of a key again.
 *
 * <p>A key is the request's digest. For a mesh, a colon and a digest of each attribute follow. A mesh reads only the values that its
 * conditions list, so a later version of it can rebuild an equivalent request from those digests. A credential that no condition lists
 * gets no digest, since that would confirm a guess. The key has the negated digest of each listed value instead.
 */
final class RequestKeys {
    private static final String SEPARATOR = ":";
    private static final String NEGATION = "!";
    private static final int ATTRIBUTE_DIGEST_LENGTH = 8;

    private final List<Request> sample;
    private final TargetFacts target;
    private final Map<String, List<Integer>> indexesByDigest = new HashMap<>();
    private final Map<Request, List<Integer>> indexesByClass = new LinkedHashMap<>();
    private final Map<String, Map.Entry<String, String>> testedValuesByDigest = new HashMap<>();
    private final Map<String, List<Request>> classesByKey = new HashMap<>();

    RequestKeys(List<Request> sample, TargetFacts target) {
        this.sample = sample;
        this.target = target;
        for (int index = 0; index < sample.size(); index++) {
            Request request = sample.get(index);
            indexesByDigest
                    .computeIfAbsent(SymptomText.computeRequestDigest(request), digest -> new ArrayList<>())
                    .add(index);
            indexesByClass
                    .computeIfAbsent(toClass(request), key -> new ArrayList<>())
                    .add(index);
        }
        target.testedValues()
                .forEach((name, values) -> values.forEach(value ->
                        testedValuesByDigest.put(computeAttributeDigest(name, value), Map.entry(name, value))));
    }

    static String getDigest(String key) {
        return StringUtils.substringBefore(key, SEPARATOR);
    }

    Set<String> getDigests() {
        return indexesByDigest.keySet();
    }

    String computeKey(Request request) {
        String digest = SymptomText.computeRequestDigest(request);
        if (!target.isEmulated()) {
            return digest;
        }
        Map<String, String> masked = SymptomText.maskCredentials(request);
        return request.attributes().entrySet().stream()
                .flatMap(attribute -> attribute.getValue().equals(masked.get(attribute.getKey())) || isTested(attribute)
                        ? Stream.of(computeAttributeDigest(attribute.getKey(), attribute.getValue()))
                        : target.testedValues().getOrDefault(attribute.getKey(), Set.of()).stream()
                                .map(value -> NEGATION + computeAttributeDigest(attribute.getKey(), value))
                                .sorted())
                .collect(Collectors.joining(",", digest + SEPARATOR, ""));
    }

    private static String computeAttributeDigest(String name, String value) {
        return Acceptance.computeRequestId(new Request(Map.of(name, value))).substring(0, ATTRIBUTE_DIGEST_LENGTH);
    }

    /** Returns a request that is equal for all requests which the target is known to treat alike. */
    Request toClass(Request request) {
        return target.isEmulated()
                ? new Request(request.attributes().entrySet().stream()
                        .filter(this::isTested)
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)))
                : request;
    }

    private boolean isTested(Map.Entry<String, String> attribute) {
        return target.testedValues().getOrDefault(attribute.getKey(), Set.of()).contains(attribute.getValue());
    }

    /** Returns up to {@code limit} indexes of sampled requests, first one of each class. */
    List<Integer> selectIndexes(int limit) {
        return Stream.concat(
                        indexesByClass.values().stream().map(indexes -> indexes.get(0)),
                        Stream.iterate(0, index -> index < sample.size(), index -> index + 1))
                .distinct()
                .limit(limit)
                .toList();
    }

    /** Returns the indexes of the sampled requests that stand for the request of {@code key}. */
    List<Integer> findIndexes(String key) {
        return canRebuild(key)
                ? resolveClasses(key).stream()
                        .flatMap(request -> indexesByClass.getOrDefault(request, List.of()).stream())
                        .toList()
                : indexesByDigest.getOrDefault(getDigest(key), List.of());
    }

    /**
     * Returns the requests that {@code key} may name. There are several if they differ only in credentials.
     *
     * @param earlierRequests gives the requests of earlier samples by their digests
     */
    List<Request> resolveKey(String key, Supplier<Map<String, Request>> earlierRequests) {
        if (canRebuild(key)) {
            return resolveClasses(key);
        }
        List<Integer> indexes = findIndexes(key);
        return indexes.isEmpty()
                ? Stream.ofNullable(earlierRequests.get().get(getDigest(key))).toList()
                : indexes.stream().map(sample::get).distinct().toList();
    }

    private boolean canRebuild(String key) {
        return target.isEmulated() && key.contains(SEPARATOR);
    }

    /** The mesh may now list a credential that {@code key} omits, so the sampled requests that match {@code key} take precedence. */
    private List<Request> resolveClasses(String key) {
        return classesByKey.computeIfAbsent(key, absent -> {
            Request rebuilt = rebuildRequest(key);
            List<Request> classes = indexesByDigest.getOrDefault(getDigest(key), List.of()).stream()
                    .map(index -> toClass(sample.get(index)))
                    .distinct()
                    .filter(request -> request.attributes()
                            .entrySet()
                            .containsAll(rebuilt.attributes().entrySet()))
                    .filter(request -> request.attributes().entrySet().stream()
                            .noneMatch(attribute -> key.contains(
                                    NEGATION + computeAttributeDigest(attribute.getKey(), attribute.getValue()))))
                    .toList();
            return classes.isEmpty() ? List.of(rebuilt) : classes;
        });
    }

    private Request rebuildRequest(String key) {
        Map<String, String> attributes = new TreeMap<>();
        Stream.of(StringUtils.substringAfter(key, SEPARATOR).split(","))
                .flatMap(digest -> Stream.ofNullable(testedValuesByDigest.get(digest)))
                .forEach(attribute -> attributes.put(attribute.getKey(), attribute.getValue()));
        return new Request(attributes);
    }
}
