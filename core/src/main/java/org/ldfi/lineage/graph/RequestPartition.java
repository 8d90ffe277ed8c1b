package org.ldfi.lineage.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.ldfi.lineage.graph.proto.AttributeTestMessage;
import org.ldfi.model.Request;
import org.ldfi.model.SpanKind;

/** The classes of a campaign's requests that the evidence so far cannot tell apart. */
public final class RequestPartition {
    private final List<Request> requests;
    private final List<String> classBy;
    private final Set<SpanKind.AttributeTest> tests = new LinkedHashSet<>();
    private boolean attributesTraced;
    private List<BitSet> classes;

    /** @param classBy the only attributes that matter to a target that does not trace them; empty for all */
    public RequestPartition(List<Request> requests, List<String> classBy) {
        this.requests = requests;
        this.classBy = classBy;
        classes = computeClasses();
    }

    /** Returns the classes as sets of request indexes, ordered by their first request. Callers do not change them. */
    public List<BitSet> getClasses() {
        return classes;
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
        for (AttributeTestMessage test : seen) {
            if (tests.add(ActionCodec.decodeTest(test))) {
                added.add(test);
            }
        }
        if (traced != attributesTraced || !added.isEmpty()) {
            attributesTraced = traced;
            classes = computeClasses();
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

    private List<BitSet> computeClasses() {
        Map<Object, IntList> membersBySignature = new LinkedHashMap<>();
        for (int index = 0; index < requests.size(); index++) {
            Request request = requests.get(index);
            Object signature = attributesTraced
                    ? tests.stream().map(test -> test.matches(request)).toList()
                    : request.projectAttributes(classBy);
            membersBySignature
                    .computeIfAbsent(signature, absent -> new IntArrayList(1))
                    .add(index);
        }
        return new LazyClasses(List.copyOf(membersBySignature.values()));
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
