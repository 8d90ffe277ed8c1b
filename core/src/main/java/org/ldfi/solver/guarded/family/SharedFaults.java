package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.Int2LongRBTreeMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.ldfi.lineage.SpanNames;
import org.ldfi.lineage.graph.AttemptFaults;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.lineage.graph.LineageGraph;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.solver.guarded.family.Program.Node;

/**
 * The faults in scope that can hit attempts on many paths, such as crashes. Each has a negative name. They are sorted into groups
 * by kind and replica index, since the faults of one group never take down two replicas of a service. All threads share an instance.
 */
final class SharedFaults {
    /** The nodes that one fault can change. Each has a hash of the attempts that the fault hits, relative to that node. */
    record Footprint(int[] nodeIds, long[] hashes) {}

    private record Entry(Fault fault, int variable, String group) {}

    final FaultTrie allFaults;

    /** The instances that can crash in mid-run. Each has a name, as a fault does; see {@link CrashFamilies}. */
    final FaultTrie allInstances;

    final int variableCount;
    final int maxCrashes;

    private final List<Node> nodes;
    private final List<String> groups;
    private final List<Entry> entries = new ArrayList<>();
    private final Map<Fault, Integer> namesByFault = new HashMap<>();

    /** By variable, the ids of the attempts that it hits. */
    private final IntArrayList[] attemptIds;

    /** By node id, pairs of a parent's id and the node's index among that parent's children. */
    private final IntArrayList[] parentLinks;

    /** By variable, the ids of the shapes of those attempts. */
    private final BitSet[] shapeIdsByVariable;

    private final AtomicReferenceArray<Footprint> footprints;

    SharedFaults(LineageGraph graph, FaultFilter filter, int maxCrashes, ProgramCompiler compiler) {
        nodes = compiler.nodes;
        this.maxCrashes = maxCrashes;
        variableCount = graph.getVariables().size();
        attemptIds = new IntArrayList[variableCount];
        Arrays.setAll(attemptIds, variable -> new IntArrayList(0));
        parentLinks = new IntArrayList[nodes.size()];
        Arrays.setAll(parentLinks, id -> new IntArrayList(2));
        nodes.forEach(this::linkNode);
        shapeIdsByVariable = new BitSet[variableCount];
        for (int variable = 0; variable < variableCount; variable++) {
            BitSet shapeIds = new BitSet(0);
            attemptIds[variable].forEach(id -> shapeIds.set(nodes.get(id).shape().id));
            shapeIdsByVariable[variable] = shapeIds;
        }
        Predicate<Fault> isInScope = filter.toPredicate();
        for (int variable = 0; variable < variableCount; variable++) {
            if (graph.getVariables().get(variable) instanceof Fault fault
                    && isInScope.test(fault)
                    && !attemptIds[variable].isEmpty()) {
                addEntry(fault, variable);
            }
        }
        for (CrashPoints.Instance instance : compiler.crashes.getInstances()) {
            addEntry(new Fault(FaultKind.CRASH_DURING, instance.name()), instance.variable());
        }
        entries.sort(
                Comparator.comparing(Entry::group).thenComparingInt(entry -> attemptIds[entry.variable].getInt(0)));
        groups = entries.stream().map(Entry::group).distinct().toList();
        int[] names = IntStream.range(-entries.size(), 0).toArray();
        FaultTrie[] leaves = new FaultTrie[names.length];
        Arrays.fill(leaves, FaultTrie.ofBits(FaultTrie.REQUEST));
        FaultTrie allNames = FaultTrie.create(0, names, leaves, names.length);
        allInstances =
                selectFaults(allNames, index -> getFault(names[index]).kind().isMidRunCrash());
        allFaults = allNames.subtract(allInstances);
        Arrays.stream(names).forEach(name -> namesByFault.put(getFault(name), name));
        footprints = new AtomicReferenceArray<>(names.length);
    }

    private void addEntry(Fault fault, int variable) {
        String subject = fault.subject();
        String replica = subject.substring(SpanNames.getServiceName(subject).length());
        entries.add(new Entry(fault, variable, fault.kind() + replica));
    }

    private void linkNode(Node node) {
        Arrays.stream(node.faults().variables()).forEach(variable -> attemptIds[variable].add(node.id()));
        for (int index = 0; index < node.children().length; index++) {
            if (!node.children()[index].shape().isLeaf()) {
                parentLinks[node.children()[index].id()].add(node.id());
                parentLinks[node.children()[index].id()].add(index);
            }
        }
    }

    Fault getFault(int name) {
        return getEntry(name).fault;
    }

    int getVariable(int name) {
        return getEntry(name).variable;
    }

    /** Returns an empty trie if no attempt of the graph meets {@code fault}. */
    FaultTrie toTrie(Fault fault) {
        Integer name = namesByFault.get(fault);
        return name == null ? FaultTrie.EMPTY : FaultTrie.ofChild(name, FaultTrie.ofBits(FaultTrie.REQUEST));
    }

    /** Returns whether the factor {@code faults} is a pool of instances. */
    boolean holdsInstances(FaultTrie faults) {
        return faults.holdsSharedFaults() && getFault(faults.names[0]).kind().isMidRunCrash();
    }

    int getInstanceName(CrashPoints.Instance instance) {
        return Objects.requireNonNull(namesByFault.get(new Fault(FaultKind.CRASH_DURING, instance.name())));
    }

    /** Returns the number of faults of {@code pool} that are no crashes. */
    int countOtherKinds(FaultTrie pool) {
        return (int) Arrays.stream(pool.names)
                .filter(name -> !getFault(name).kind().isCrash())
                .count();
    }

    /** Returns the index of the first group of {@code pool}. */
    int getGroupIndex(FaultTrie pool) {
        return groups.indexOf(getEntry(pool.names[0]).group);
    }

    boolean holdsOneGroup(FaultTrie pool) {
        return areInOneGroup(pool.names[0], pool.names[pool.names.length - 1]);
    }

    /** Returns the number of attempts that the faults of {@code pool} hit. */
    int countAttempts(FaultTrie pool) {
        return Arrays.stream(pool.names).map(this::countAttempts).sum();
    }

    /**
     * Returns the first group of {@code pool} if it has several, and otherwise every second fault. Neighbours often back each other up, as
     * the members of a quorum do, so their pool would stay undecided.
     */
    FaultTrie findHalf(FaultTrie pool) {
        boolean holdsOneGroup = holdsOneGroup(pool);
        return selectFaults(
                pool, index -> holdsOneGroup ? index % 2 == 1 : areInOneGroup(pool.names[0], pool.names[index]));
    }

    /** Returns the faults of {@code pool} that hit an attempt with one of {@code shapeIds}. */
    FaultTrie selectHittingFaults(FaultTrie pool, BitSet shapeIds) {
        return selectFaults(pool, index -> shapeIdsByVariable[getVariable(pool.names[index])].intersects(shapeIds));
    }

    private static FaultTrie selectFaults(FaultTrie pool, IntPredicate isSelectedIndex) {
        FaultTrie[] children = new FaultTrie[pool.children.length];
        Arrays.setAll(children, index -> isSelectedIndex.test(index) ? pool.children[index] : FaultTrie.EMPTY);
        return pool.replaceContents(0, children);
    }

    /** Threads that race compute equal values. */
    Footprint getFootprint(int name) {
        Footprint footprint = footprints.get(~name);
        if (footprint == null) {
            footprint = computeFootprint(getVariable(name));
            footprints.set(~name, footprint);
        }
        return footprint;
    }

    /** A node's id is below those of its parents, so the least pending node has all terms of its hash. */
    private Footprint computeFootprint(int variable) {
        Int2LongRBTreeMap pending = new Int2LongRBTreeMap();
        for (int id : attemptIds[variable]) {
            AttemptFaults faults = nodes.get(id).faults();
            pending.put(
                    id, faults.effects()[IntArrayList.wrap(faults.variables()).indexOf(variable)]);
        }
        IntArrayList nodeIds = new IntArrayList();
        LongArrayList hashes = new LongArrayList();
        while (!pending.isEmpty()) {
            int id = pending.firstIntKey();
            long hash = Keys.combine(pending.remove(id), -1);
            nodeIds.add(id);
            hashes.add(hash);
            IntArrayList links = parentLinks[id];
            for (int index = 0; index < links.size(); index += 2) {
                pending.addTo(links.getInt(index), Keys.combine(hash, links.getInt(index + 1)));
            }
        }
        return new Footprint(nodeIds.toIntArray(), hashes.toLongArray());
    }

    private int countAttempts(int name) {
        return attemptIds[getVariable(name)].size();
    }

    private boolean areInOneGroup(int firstName, int secondName) {
        return getEntry(firstName).group.equals(getEntry(secondName).group);
    }

    private Entry getEntry(int name) {
        return entries.get(name + entries.size());
    }
}
