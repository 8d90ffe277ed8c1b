package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.ldfi.solver.guarded.proto.FamilyMessage;

/** Converts families to messages and back. Both sides need the same {@link Program}. */
final class FamilyCodec {
    private FamilyCodec() {}

    static FamilyMessage encodeFamily(Family family, Program program) {
        boolean isUnbounded = family.windows().hasSameFields(Windows.createUnbounded(program.targetThresholdCount));
        FamilyMessage.Builder message = FamilyMessage.newBuilder()
                .addAllClasses(LongArrayList.wrap(family.classes().toLongArray()))
                .setHasUnboundedWindows(isUnbounded)
                .addAllWindows(
                        isUnbounded
                                ? List.of()
                                : IntArrayList.wrap(family.windows().fields()))
                .setHasNarrowWindows(!family.hasNewPools())
                .setSampleClass(family.sampleClass())
                .setShare(family.share());
        Map<FaultTrie, Integer> indexes = new HashMap<>();
        for (Family.Factor factor : family.factors()) {
            int reference = encodeTrie(factor.faults(), program, indexes, message);
            message.addFactorsBuilder().setCount(factor.count()).setTrie(reference);
        }
        return message.build();
    }

    private static int encodeTrie(
            FaultTrie trie, Program program, Map<FaultTrie, Integer> indexes, FamilyMessage.Builder message) {
        int programId = program.pathFaults.subtrees.findId(trie);
        if (programId >= 0) {
            return ~programId;
        }
        Integer index = indexes.get(trie);
        if (index == null) {
            IntArrayList fields = IntArrayList.of(trie.bits, trie.names.length);
            for (int child = 0; child < trie.names.length; child++) {
                fields.add(trie.names[child]);
                fields.add(encodeTrie(trie.children[child], program, indexes, message));
            }
            message.addAllTries(fields);
            index = indexes.size();
            indexes.put(trie, index);
        }
        return index;
    }

    static Family decodeFamily(FamilyMessage message, Program program, List<KnownSets.Product> conflicts) {
        List<FaultTrie> tries = new ArrayList<>();
        for (Iterator<Integer> fields = message.getTriesList().iterator(); fields.hasNext(); ) {
            int bits = fields.next();
            int[] names = new int[fields.next()];
            FaultTrie[] children = new FaultTrie[names.length];
            for (int child = 0; child < names.length; child++) {
                names[child] = fields.next();
                children[child] = getTrie(fields.next(), tries, program);
            }
            tries.add(FaultTrie.create(bits, names, children, names.length));
        }
        return new Family(
                message.getFactorsList().stream()
                        .map(factor -> new Family.Factor(getTrie(factor.getTrie(), tries, program), factor.getCount()))
                        .toList(),
                BitSet.valueOf(new LongArrayList(message.getClassesList()).toLongArray()),
                message.getHasUnboundedWindows()
                        ? Windows.createUnbounded(program.targetThresholdCount)
                        : new Windows(new IntArrayList(message.getWindowsList()).toIntArray()),
                !message.getHasNarrowWindows(),
                message.getSampleClass(),
                false,
                conflicts,
                message.getShare());
    }

    private static FaultTrie getTrie(int reference, List<FaultTrie> tries, Program program) {
        return reference < 0 ? program.pathFaults.subtrees.getValue(~reference) : tries.get(reference);
    }
}
