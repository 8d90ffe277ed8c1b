package org.ldfi.lineage;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;

/** Links a run's spans into a tree, checks each and sums their digest, in one pass without recursion. */
final class SpanTree {
    /** The first failed check among those nearest to the root, which does not depend on span order or ids. */
    record Problem(String description, @Nullable SpanNode node) {}

    private final SpanNode[] nodes;
    private final SpanChecks checks;
    private final @Nullable CrashChecks crashChecks;
    private @Nullable SpanNode root;
    private @Nullable Problem problem;
    private long digest;

    SpanTree(Experiment experiment, Evidence evidence) {
        this(experiment, evidence, false);
    }

    /** @param hasStubs whether a probe may have answered attempts in place of their handlers */
    SpanTree(Experiment experiment, Evidence evidence, boolean hasStubs) {
        List<Span> spans = evidence.spans();
        RpcScope clientScope = RpcScope.createClientScope(experiment.faults().faults());
        checks = new SpanChecks(experiment, evidence, hasStubs);
        crashChecks = experiment.faults().hasMidRunCrash() ? new CrashChecks(checks, evidence.structured()) : null;
        nodes = new SpanNode[spans.size()];
        for (int index = 0; index < nodes.length; index++) {
            nodes[index] = new SpanNode(spans.get(index), clientScope);
        }
        root = linkNodes();
        if (root != null) {
            checkTree(root);
            digest -= EvidenceDigest.hashImpliedTests(root);
        }
        if (problem != null) {
            // Positions are undefined in a damaged tree.
            digest = 0;
            for (Span span : spans) {
                digest += EvidenceDigest.hashSpan(EvidenceDigest.hashPosition(0, span), span);
            }
        }
        digest += EvidenceDigest.hashHeader(evidence);
    }

    @Nullable
    SpanNode getRoot() {
        return root;
    }

    @Nullable
    Problem getProblem() {
        return problem;
    }

    long getDigest() {
        return digest;
    }

    private @Nullable SpanNode linkNodes() {
        Long2IntOpenHashMap indexesById = hasSequentialIds() ? null : indexIds();
        if (indexesById != null && indexesById.size() < nodes.length) {
            recordProblem("two spans with the same id", null);
            return null;
        }
        SpanNode foundRoot = null;
        int rootCount = 0;
        for (SpanNode node : nodes) {
            long parent = node.span.parent();
            if (parent == Span.NO_PARENT) {
                foundRoot = node;
                rootCount++;
            } else {
                long parentIndex = indexesById == null ? parent : indexesById.getOrDefault(parent, -1);
                if (parentIndex >= 0 && parentIndex < nodes.length) {
                    nodes[(int) parentIndex].addChild(node);
                }
            }
        }
        if (rootCount != 1) {
            recordProblem(rootCount == 0 ? "no root span" : "more than one root span", null);
            return null;
        }
        return foundRoot;
    }

    private boolean hasSequentialIds() {
        for (int index = 0; index < nodes.length; index++) {
            if (nodes[index].span.id() != index) {
                return false;
            }
        }
        return true;
    }

    private Long2IntOpenHashMap indexIds() {
        Long2IntOpenHashMap indexesById = new Long2IntOpenHashMap(nodes.length);
        for (int index = 0; index < nodes.length; index++) {
            indexesById.put(nodes[index].span.id(), index);
        }
        return indexesById;
    }

    private void checkTree(SpanNode treeRoot) {
        if (!(treeRoot.getKind() instanceof SpanKind.Internal)) {
            recordProblem("a root span that is not internal", treeRoot);
        }
        Set<RpcScope> paths = new ObjectOpenHashSet<>(nodes.length / 4);
        // Depth first, because most targets list spans in that order, and so the memory is read in sequence.
        ObjectArrayList<SpanNode> stack = ObjectArrayList.of(treeRoot);
        List<SpanNode> visitedNodes = new ArrayList<>(nodes.length);
        treeRoot.positionHash = EvidenceDigest.hashPosition(0, treeRoot.span);
        while (!stack.isEmpty()) {
            SpanNode node = stack.pop();
            visitedNodes.add(node);
            checkNode(node, paths);
            for (int index = node.children.size() - 1; index >= 0; index--) {
                SpanNode child = node.children.get(index);
                child.scope = node.scope;
                child.depth = node.depth + 1;
                child.positionHash = EvidenceDigest.hashPosition(node.positionHash, child.span);
                stack.push(child);
            }
        }
        if (visitedNodes.size() < nodes.length) {
            recordProblem("a span whose parent is absent or is its descendant", null);
        }
        if (problem == null && crashChecks != null) {
            problem = crashChecks.findProblem(visitedNodes);
        }
    }

    private void checkNode(SpanNode node, Set<RpcScope> paths) {
        digest += EvidenceDigest.hashSpan(node.positionHash, node.span);
        if (node.getKind() instanceof SpanKind.Rpc rpc) {
            node.scope = node.scope.enterRpc(node.getName(), rpc.instance());
            if (!paths.add(node.scope)) {
                recordProblem("two rpc spans with the same path", node);
            }
        }
        recordProblem(checks.findProblem(node), node);
        if (node.hasRepeatedChildName()) {
            recordProblem("two children with the same name", node);
        }
        node.sortChildren();
    }

    private void recordProblem(@Nullable String description, @Nullable SpanNode node) {
        if (description != null
                && (problem == null || (node != null && problem.node() != null && node.depth < problem.node().depth))) {
            problem = new Problem(description, node);
        }
    }
}
