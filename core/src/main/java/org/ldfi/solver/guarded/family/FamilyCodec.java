package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.ldfi.solver.guarded.proto.FamilyMessage;

/** Converts families to and from the message that jobs hold. */
final class FamilyCodec {
    private FamilyCodec() {}

    static FamilyMessage encodeFamily(Family family) {
        FamilyMessage.Builder message = FamilyMessage.newBuilder()
                .addAllInjected(IntArrayList.wrap(family.injected()))
                .setShare(family.share());
        Arrays.stream(family.classes()).forEach(message::addClasses);
        for (Family.Pool pool : family.pools()) {
            message.addPoolsBuilder().setCount(pool.count()).addAllVariables(IntArrayList.wrap(pool.variables()));
        }
        Long2IntMap indexesByHash = new Long2IntOpenHashMap();
        for (Family.Region region : family.regions()) {
            int treeIndex = encodeTree(region.faults(), indexesByHash, message);
            message.addRegionsBuilder().setCount(region.count()).setTreeIndex(treeIndex);
        }
        return message.build();
    }

    private static int encodeTree(PathTree tree, Long2IntMap indexesByHash, FamilyMessage.Builder message) {
        if (!indexesByHash.containsKey(tree.hash)) {
            int[] childIndexes = new int[tree.names.length];
            Arrays.setAll(childIndexes, child -> encodeTree(tree.children[child], indexesByHash, message));
            message.addTrees(tree.bits).addTrees(tree.defaultBits).addTrees(childIndexes.length);
            for (int child = 0; child < childIndexes.length; child++) {
                message.addTrees(tree.names[child]).addTrees(childIndexes[child]);
            }
            indexesByHash.put(tree.hash, indexesByHash.size());
        }
        return indexesByHash.get(tree.hash);
    }

    static Family decodeFamily(FamilyMessage message) {
        List<PathTree> trees = new ArrayList<>();
        int position = 0;
        while (position < message.getTreesCount()) {
            int bits = message.getTrees(position++);
            int defaultBits = message.getTrees(position++);
            int[] names = new int[message.getTrees(position++)];
            PathTree[] children = new PathTree[names.length];
            for (int child = 0; child < names.length; child++) {
                names[child] = message.getTrees(position++);
                children[child] = trees.get(message.getTrees(position++));
            }
            trees.add(PathTree.create(bits, defaultBits, names, children, names.length));
        }
        return new Family(
                message.getClassesCount() == 0
                        ? ClassSets.NONE
                        : message.getClassesList().stream()
                                .mapToLong(Long::longValue)
                                .toArray(),
                new IntArrayList(message.getInjectedList()).toIntArray(),
                message.getPoolsList().stream()
                        .map(pool -> new Family.Pool(
                                new IntArrayList(pool.getVariablesList()).toIntArray(), pool.getCount()))
                        .toList(),
                message.getRegionsList().stream()
                        .map(region -> new Family.Region(trees.get(region.getTreeIndex()), region.getCount()))
                        .toList(),
                message.getShare());
    }
}
