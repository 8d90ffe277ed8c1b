package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.solver.guarded.family.Program.Node;

/**
 * The mid-run crashes in scope. In a {@link FaultTrie}, such a <em>point</em> is a leaf below its attempt. Its name stands for an instance
 * and a step, so the points of two instances are disjoint even if both can serve one path. All threads share an instance.
 */
final class CrashPoints {
    /** Stands for a step's id in the point at the end of a handler. */
    static final int HANDLER_END = Shape.NO_ID;

    /**
     * An instance that can crash in mid-run.
     *
     * @param addition adds to the instance's counter when one of its points fires
     * @param test is true after the first such addition
     * @param pointsByStep each has the shape of an attempt, with the point's name as its subject
     */
    record Instance(String name, int variable, Node addition, Node test, Int2ObjectMap<Shape> pointsByStep) {}

    /** @param suffix follows the attempt's path in the subject of the fault */
    record Point(Instance instance, String suffix) {
        Fault toFault(String path) {
            return new Fault(suffix.isEmpty() ? FaultKind.CRASH_DURING : FaultKind.CRASH_BEFORE, path + suffix);
        }
    }

    private record Scope(IntSortedSet attemptIds, FaultFilter.Cursor during, FaultFilter.Cursor before) {}

    private final CrashCompiler crashes;
    private final List<Node> nodes;
    private final Node root;
    private final PathFaults pathFaults;
    private final SharedFaults sharedFaults;
    private final FaultFilter filter;

    /** By the name of an attempt, the variables of the instances that can serve it. */
    private final Int2ObjectMap<IntSortedSet> variablesByAttemptName = new Int2ObjectOpenHashMap<>();

    private final Map<Integer, FaultTrie> triesBySharedName = new ConcurrentHashMap<>();

    CrashPoints(ProgramCompiler compiler, FaultFilter filter, SharedFaults sharedFaults, PathFaults pathFaults) {
        crashes = compiler.crashes;
        nodes = compiler.nodes;
        root = compiler.root;
        this.filter = filter;
        this.sharedFaults = sharedFaults;
        this.pathFaults = pathFaults;
        for (Node node : nodes) {
            if (node.instanceVariable() >= 0) {
                variablesByAttemptName
                        .computeIfAbsent(node.shape().subject, absent -> new IntAVLTreeSet())
                        .add(node.instanceVariable());
            }
        }
    }

    Instance getInstance(int variable) {
        return crashes.getInstance(variable);
    }

    /** Returns whether the factor {@code faults} of a family holds points. It then holds only those of one instance. */
    boolean holdsPoints(FaultTrie faults) {
        return crashes.isPoint(findFirstLeaf(faults));
    }

    /** Requires that {@link #holdsPoints}. */
    Instance findInstance(FaultTrie points) {
        return crashes.getPoint(findFirstLeaf(points)).instance;
    }

    private static int findFirstLeaf(FaultTrie faults) {
        int name = Shape.NO_ID;
        for (FaultTrie trie = faults; trie.names.length > 0; trie = trie.children[0]) {
            name = trie.names[0];
        }
        return name;
    }

    /** Returns the points of the attempt that has {@code faults} at and below it. */
    FaultTrie selectOwnPoints(FaultTrie faults) {
        int start = faults.names.length;
        while (start > 0 && crashes.isPoint(faults.names[start - 1])) {
            start--;
        }
        return start == faults.names.length ? FaultTrie.EMPTY : faults.selectChildren(start, faults.names.length);
    }

    /** Returns all points of the instance that {@code sharedName} stands for in a pool. */
    FaultTrie getPoints(int sharedName) {
        return triesBySharedName.computeIfAbsent(sharedName, name -> new TrieBuilder(name).buildRoot());
    }

    /** Returns the points that are {@code fault}: one for each instance that may serve its attempt. */
    FaultTrie toTrie(Fault fault) {
        String subject = fault.subject();
        if (fault.kind() == FaultKind.CRASH_DURING) {
            return toTrie(subject, HANDLER_END);
        }
        FaultTrie points = FaultTrie.EMPTY;
        for (int start = subject.indexOf(FaultKind.STEP_SEPARATOR);
                start >= 0;
                start = subject.indexOf(FaultKind.STEP_SEPARATOR, start + 1)) {
            int stepId = crashes.findStepId(subject.substring(start));
            points = stepId < 0 ? points : points.unite(toTrie(subject.substring(0, start), stepId));
        }
        return points;
    }

    private FaultTrie toTrie(String path, int stepId) {
        IntList names = pathFaults.findNames(path);
        FaultTrie leaves = FaultTrie.EMPTY;
        if (!names.contains(Shape.NO_ID)) {
            for (int variable : variablesByAttemptName.get(names.getInt(names.size() - 1))) {
                Shape point = getInstance(variable).pointsByStep.get(stepId);
                leaves = point == null ? leaves : leaves.unite(createLeaf(point));
            }
        }
        return FaultTrie.ofPath(names, leaves);
    }

    List<Fault> listFaults(FaultTrie points) {
        List<Fault> faults = new ArrayList<>();
        addFaults(points, "", faults);
        return faults;
    }

    private void addFaults(FaultTrie trie, String path, List<Fault> faults) {
        for (int index = 0; index < trie.names.length; index++) {
            int name = trie.names[index];
            if (crashes.isPoint(name)) {
                faults.add(crashes.getPoint(name).toFault(path));
            } else {
                String attempt = pathFaults.getAttemptName(name);
                addFaults(trie.children[index], path.isEmpty() ? attempt : path + "/" + attempt, faults);
            }
        }
    }

    private static FaultTrie createLeaf(Shape point) {
        return FaultTrie.ofChild(point.subject, FaultTrie.ofBits(FaultTrie.REQUEST));
    }

    /** Visits the steps of {@code handler}, which may be in ranges of steps. */
    static void visitSteps(Node handler, Consumer<Shape> visitor) {
        for (Node child : handler.children()) {
            if (child.shape().isStep()) {
                visitor.accept(child.shape());
            } else if (child.shape().kind == Shape.Kind.RULE) {
                visitSteps(child, visitor);
            }
        }
    }

    /** Follows the attempts that lead to one instance. */
    private final class TrieBuilder {
        private final Instance instance;
        private final int[] sortedNodeIds;
        private final Map<Scope, FaultTrie> memo = new HashMap<>();

        TrieBuilder(int sharedName) {
            instance = getInstance(sharedFaults.getVariable(sharedName));
            sortedNodeIds = sharedFaults.getFootprint(sharedName).nodeIds();
        }

        FaultTrie buildRoot() {
            return buildAttempts(
                    List.of(root),
                    filter.createCursor(FaultKind.CRASH_DURING),
                    filter.createCursor(FaultKind.CRASH_BEFORE));
        }

        private FaultTrie buildAttempts(List<Node> handlers, FaultFilter.Cursor during, FaultFilter.Cursor before) {
            Int2ObjectSortedMap<IntSortedSet> attemptIdsByName = new Int2ObjectAVLTreeMap<>();
            handlers.forEach(handler -> collectAttempts(handler, attemptIdsByName));
            int[] names = attemptIdsByName.keySet().toIntArray();
            FaultTrie[] children = new FaultTrie[names.length];
            for (int index = 0; index < names.length; index++) {
                String name = pathFaults.getAttemptName(names[index]);
                children[index] = buildAttempt(new Scope(
                        Objects.requireNonNull(attemptIdsByName.get(names[index])),
                        during.advance(name),
                        before.advance(name)));
            }
            return FaultTrie.create(0, names, children, names.length);
        }

        private void collectAttempts(Node node, Int2ObjectSortedMap<IntSortedSet> attemptIdsByName) {
            if (Arrays.binarySearch(sortedNodeIds, node.id()) < 0) {
                return;
            } else if (node.shape().kind == Shape.Kind.RPC) {
                attemptIdsByName
                        .computeIfAbsent(node.shape().subject, absent -> new IntAVLTreeSet())
                        .add(node.id());
                return;
            }
            for (Node child : node.children()) {
                collectAttempts(child, attemptIdsByName);
            }
        }

        private FaultTrie buildAttempt(Scope scope) {
            FaultTrie trie = memo.get(scope);
            if (trie != null) {
                return trie;
            }
            List<Node> handlers = new ArrayList<>();
            IntList stepIds = new IntArrayList();
            for (int id : scope.attemptIds) {
                Node handler = nodes.get(id).children()[0];
                handlers.add(handler);
                if (nodes.get(id).instanceVariable() == instance.variable) {
                    stepIds.add(HANDLER_END);
                    visitSteps(handler, step -> stepIds.add(step.subject));
                }
            }
            trie = buildAttempts(handlers, scope.during.advance("/"), scope.before.advance("/"));
            for (int stepId : stepIds) {
                Shape point = instance.pointsByStep.get(stepId);
                FaultFilter.Cursor cursor = stepId == HANDLER_END
                        ? scope.during
                        : scope.before.advance(crashes.getPoint(point.subject).suffix);
                trie = cursor.isAccepted() ? trie.unite(createLeaf(point)) : trie;
            }
            memo.put(scope, trie);
            return trie;
        }
    }
}
