package org.ldfi.lineage.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.ldfi.lineage.graph.proto.AttributeTestMessage;
import org.ldfi.model.Request;
import org.ldfi.model.SpanKind;

/** The classes of a campaign's requests that the evidence so far cannot tell apart. */
public final class RequestPartition {
    private final List<Request> requests;
    private final List<String> classBy;
    private final Set<SpanKind.AttributeTest> tests = new LinkedHashSet<>();
    private boolean attributesTraced;
    private LazyClasses classes;

    /** @param classBy the only attributes that matter to a target that does not trace them; empty for all */
    public RequestPartition(List<Request> requests, List<String> classBy) {
        this.requests = requests;
        this.classBy = classBy;
        classes = groupRequests();
    }

    /** Returns the classes as sets of request indexes, ordered by their first request. Callers do not change them. */
    public List<BitSet> getClasses() {
        return classes;
    }

    /** As {@link #getClasses}, with ascending indexes. Together they take space in proportion to the requests alone. */
    public List<IntList> getMembers() {
        return classes.members;
    }

    public boolean isAttributesTraced() {
        return attributesTraced;
    }

    Set<SpanKind.AttributeTest> getTests() {
        return tests;
    }

    boolean hasTest(SpanKind.AttributeTest test) {
        return tests.contains(test);
    }

    /** Splits the classes by {@code seen}, and returns the tests that are new. */
    public List<AttributeTestMessage> addTests(boolean traced, List<AttributeTestMessage> seen) {
        List<AttributeTestMessage> added = new ArrayList<>();
        List<SpanKind.AttributeTest> addedTests = new ArrayList<>();
        for (AttributeTestMessage message : seen) {
            SpanKind.AttributeTest test = ActionCodec.decodeTest(message);
            if (tests.add(test)) {
                added.add(message);
                addedTests.add(test);
            }
        }
        if (traced != attributesTraced) {
            attributesTraced = traced;
            classes = traced
                    ? splitClasses(List.of(IntArrayList.toList(IntStream.range(0, requests.size()))), tests)
                    : groupRequests();
        } else if (traced && !added.isEmpty()) {
            classes = splitClasses(classes.members, addedTests);
        }
        return added;
    }

    /** Returns the key of the graph that holds the rules of {@code request}. Untraced requests share no rules. */
    long getGraphKey(long seed, Request request, boolean traced) {
        long key = Keys.combine(seed, 0);
        if (!traced) {
            for (Map.Entry<String, String> entry :
                    request.projectAttributes(classBy).attributes().entrySet()) {
                key = Keys.combine(Keys.combine(key, Keys.hashText(entry.getKey())), Keys.hashText(entry.getValue()));
            }
        }
        return key;
    }

    private LazyClasses groupRequests() {
        Map<Request, IntList> membersByProjection = new LinkedHashMap<>();
        for (int index = 0; index < requests.size(); index++) {
            membersByProjection
                    .computeIfAbsent(requests.get(index).projectAttributes(classBy), absent -> new IntArrayList(1))
                    .add(index);
        }
        return new LazyClasses(List.copyOf(membersByProjection.values()));
    }

    /** A coordinator answers no poll meanwhile, so each test is evaluated once for each request. */
    private LazyClasses splitClasses(List<IntList> members, Collection<SpanKind.AttributeTest> newTests) {
        List<IntList> parts = new ArrayList<>(members);
        parts.removeIf(IntList::isEmpty);
        for (BitSet matches : evaluateTests(List.copyOf(newTests))) {
            for (int partIndex = parts.size() - 1; partIndex >= 0; partIndex--) {
                IntList part = parts.get(partIndex);
                if (part.size() == 1) {
                    continue;
                }
                IntList matching = new IntArrayList();
                IntList others = new IntArrayList();
                part.forEach(index -> (matches.get(index) ? matching : others).add(index));
                if (!matching.isEmpty() && !others.isEmpty()) {
                    parts.set(partIndex, matching);
                    parts.add(others);
                }
            }
        }
        parts.sort(Comparator.comparingInt(part -> part.getInt(0)));
        return new LazyClasses(parts);
    }

    /** Returns the matching requests of each test. It visits each request once, because a visit misses the processor's cache. */
    private List<BitSet> evaluateTests(List<SpanKind.AttributeTest> newTests) {
        List<BitSet> matches =
                newTests.stream().map(test -> new BitSet(requests.size())).toList();
        for (int index = 0; index < requests.size(); index++) {
            for (int testIndex = 0; testIndex < newTests.size(); testIndex++) {
                matches.get(testIndex).set(index, newTests.get(testIndex).matches(requests.get(index)));
            }
        }
        return matches;
    }

    /** Before the first trace each distinct request is a class, and all their bit sets would take quadratic space. */
    private static final class LazyClasses extends AbstractList<BitSet> implements RandomAccess {
        private final List<IntList> members;
        private final Map<Integer, BitSet> bitSetsByIndex = new ConcurrentHashMap<>();

        LazyClasses(List<IntList> members) {
            this.members = members;
        }

        @Override
        public BitSet get(int index) {
            return bitSetsByIndex.computeIfAbsent(
                    index, absent -> members.get(index).intStream().collect(BitSet::new, BitSet::set, BitSet::or));
        }

        @Override
        public int size() {
            return members.size();
        }
    }
}
