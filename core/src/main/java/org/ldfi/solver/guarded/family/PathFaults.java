package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.ldfi.lineage.SpanNames;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Interner;
import org.ldfi.model.Results;
import org.ldfi.solver.guarded.family.Program.AttemptName;

/** The faults in scope that hit one attempt, and the request classes that can reach each. All threads share an instance. */
final class PathFaults {
    /** The kind at index {@code i} has the bit {@code 1 << i} in a {@link FaultTrie}. */
    private static final List<FaultKind> KINDS =
            List.of(FaultKind.DROP_REQUEST, FaultKind.DROP_RESPONSE, FaultKind.ERROR);

    private static final long TRUE_KEY = Keys.hashText(Results.TRUE);

    final FaultTrie allFaults;

    /** The nodes of {@link #allFaults}, which a message names by their ids. */
    final Interner<FaultTrie> subtrees = new Interner<>();

    final Interner<AttemptName> names;
    private final BitSet[] trueClasses;
    private final BitSet allClasses;

    /** By the name of an attempt, the classes that the attribute tests of some handler let through to it. */
    private final BitSet[] classesByName;

    private final Map<Shape, Int2ObjectSortedMap<Set<Shape>>> calleesByHandler = new HashMap<>();

    private record Scope(Set<Shape> handlers, List<FaultFilter.Cursor> cursors) {}

    PathFaults(Shape root, Interner<AttemptName> names, FaultFilter filter, BitSet[] trueClasses, BitSet allClasses) {
        this.names = names;
        this.trueClasses = trueClasses;
        this.allClasses = allClasses;
        classesByName = new BitSet[names.size()];
        Arrays.setAll(classesByName, name -> new BitSet());
        Scope scope =
                new Scope(Set.of(root), KINDS.stream().map(filter::createCursor).toList());
        allFaults = buildTrie(scope, new HashMap<>());
    }

    private FaultTrie buildTrie(Scope scope, Map<Scope, FaultTrie> memo) {
        FaultTrie trie = memo.get(scope);
        if (trie == null) {
            Int2ObjectSortedMap<Set<Shape>> callees = new Int2ObjectAVLTreeMap<>();
            scope.handlers.forEach(handler -> getCallees(handler)
                    .forEach((name, handlers) -> callees.computeIfAbsent(name, absent -> new HashSet<>())
                            .addAll(handlers)));
            int[] childNames = callees.keySet().toIntArray();
            FaultTrie[] children = new FaultTrie[childNames.length];
            for (int index = 0; index < children.length; index++) {
                String name = names.getValue(childNames[index]).name();
                List<FaultFilter.Cursor> cursors = new ArrayList<>(KINDS.size());
                int bits = 0;
                for (FaultFilter.Cursor cursor : scope.cursors) {
                    FaultFilter.Cursor atEnd = cursor.advance(name);
                    bits |= atEnd.isAccepted() ? 1 << cursors.size() : 0;
                    cursors.add(atEnd.advance("/"));
                }
                Scope below = new Scope(callees.get(childNames[index]), cursors);
                children[index] = subtrees.getValue(
                        subtrees.internValue(buildTrie(below, memo).withBits(bits)));
            }
            trie = FaultTrie.create(0, childNames, children, children.length);
            memo.put(scope, trie);
        }
        return trie;
    }

    /** Returns the handlers of the attempts of {@code handler}, by the names of the attempts. */
    private Int2ObjectSortedMap<Set<Shape>> getCallees(Shape handler) {
        return calleesByHandler.computeIfAbsent(handler, absent -> {
            Int2ObjectSortedMap<Set<Shape>> callees = new Int2ObjectAVLTreeMap<>();
            addCallees(handler, allClasses, callees);
            return callees;
        });
    }

    private void addCallees(Shape shape, BitSet classes, Int2ObjectSortedMap<Set<Shape>> callees) {
        if (shape.kind == Shape.Kind.RPC) {
            callees.computeIfAbsent(shape.subject, absent -> new HashSet<>()).add(shape.children[0]);
            classesByName[shape.subject].or(classes);
            return;
        }
        BitSet[] classesByChild = new BitSet[shape.children.length];
        if (shape.initialState != null) {
            findChildClasses(shape, shape.initialState, classes, classesByChild);
        }
        for (int index = 0; index < shape.children.length; index++) {
            BitSet childClasses = shape.kind == Shape.Kind.RULE ? classesByChild[index] : classes;
            if (childClasses != null) {
                addCallees(shape.children[index], childClasses, callees);
            }
        }
    }

    private void findChildClasses(Shape rule, Shape.State state, BitSet classes, BitSet[] classesByChild) {
        for (int index : state.childIndexes()) {
            BitSet known = classesByChild[index];
            classesByChild[index] = known == null ? classes : ClassSets.unite(known, classes);
        }
        for (int index = 0; index < state.guards().length; index++) {
            BitSet selected = selectClasses(classes, rule, state, state.guards()[index]);
            if (!selected.isEmpty()) {
                findChildClasses(rule, state.successors()[index], selected, classesByChild);
            }
        }
    }

    /** Returns a superset of those of {@code classes} for which a state of {@code rule} can end with {@code guard}. */
    BitSet selectClasses(BitSet classes, Shape rule, Shape.State state, long guard) {
        Shape test = state.childIndexes().length == 1 ? rule.children[state.childIndexes()[0]] : rule;
        if (test.kind != Shape.Kind.ATTRIBUTE_TEST) {
            return classes;
        }
        return guard == Keys.getGuardTerm(state.slotKeys()[0], TRUE_KEY)
                ? ClassSets.intersect(classes, trueClasses[test.subject])
                : ClassSets.subtract(classes, trueClasses[test.subject]);
    }

    /** Returns whether one of {@code classes} can make an attempt with {@code name}. */
    boolean mayReachAttempt(int name, BitSet classes) {
        return classesByName[name].intersects(classes);
    }

    /**
     * Groups {@code faults} by those of {@code classes} that can reach each attempt of their paths. The faults that no class reaches are
     * left out. It takes time in proportion to the number of faults.
     */
    Map<BitSet, FaultTrie> groupByClasses(FaultTrie faults, BitSet classes) {
        Map<BitSet, FaultTrie> groups = new LinkedHashMap<>();
        for (int index = 0; index < faults.names.length; index++) {
            int name = faults.names[index];
            BitSet reaching = ClassSets.intersect(classes, classesByName[name]);
            FaultTrie child = faults.children[index];
            if (!reaching.isEmpty()) {
                Map<BitSet, FaultTrie> below = groupByClasses(child, reaching);
                if (child.bits != 0) {
                    below.put(
                            reaching,
                            below.getOrDefault(reaching, FaultTrie.EMPTY).withBits(child.bits));
                }
                below.forEach((group, trie) -> groups.merge(group, FaultTrie.ofChild(name, trie), FaultTrie::unite));
            }
        }
        return groups;
    }

    /** Groups {@code faults} by the call of their attempt, whatever its path. It takes time in proportion to their number. */
    Collection<FaultTrie> groupByCall(FaultTrie faults) {
        return groupByCallName(faults).values();
    }

    private Map<String, FaultTrie> groupByCallName(FaultTrie faults) {
        Map<String, FaultTrie> groups = new LinkedHashMap<>();
        for (int index = 0; index < faults.names.length; index++) {
            int name = faults.names[index];
            FaultTrie child = faults.children[index];
            Map<String, FaultTrie> below = groupByCallName(child);
            if (child.bits != 0) {
                below.merge(
                        SpanNames.getCallName(names.getValue(name).name()),
                        FaultTrie.ofBits(child.bits),
                        FaultTrie::unite);
            }
            below.forEach((call, trie) -> groups.merge(call, FaultTrie.ofChild(name, trie), FaultTrie::unite));
        }
        return groups;
    }

    /** Returns an empty trie if the graph has no attempt with some name of the fault's path. */
    FaultTrie toTrie(Fault fault) {
        IntArrayList path = findNames(fault.subject());
        int bits = 1 << KINDS.indexOf(fault.kind());
        return path.contains(-1) ? FaultTrie.EMPTY : FaultTrie.ofPath(path, FaultTrie.ofBits(bits));
    }

    /** Returns the name of each attempt of {@code path}, or -1 for one that the graph does not have. */
    IntArrayList findNames(String path) {
        IntArrayList ids = new IntArrayList();
        String enclosingCall = "";
        for (String name : path.split("/", -1)) {
            ids.add(names.findId(new AttemptName(enclosingCall, name)));
            enclosingCall = SpanNames.getCallName(name);
        }
        return ids;
    }

    String getAttemptName(int name) {
        return names.getValue(name).name();
    }

    List<Fault> listFaults(FaultTrie trie) {
        List<Fault> faults = new ArrayList<>();
        addFaults(trie, "", faults);
        return faults;
    }

    private void addFaults(FaultTrie trie, String prefix, List<Fault> faults) {
        for (int index = 0; index < trie.names.length; index++) {
            String path = prefix + names.getValue(trie.names[index]).name();
            FaultTrie child = trie.children[index];
            for (int bits = child.bits; bits != 0; bits &= bits - 1) {
                faults.add(new Fault(KINDS.get(Integer.numberOfTrailingZeros(bits)), path));
            }
            if (child.names.length > 0) {
                addFaults(child, path + "/", faults);
            }
        }
    }
}
