package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.model.Fault;
import org.ldfi.model.Interner;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.guarded.family.Family.Factor;
import org.ldfi.solver.guarded.family.Program.AttemptName;
import org.ldfi.solver.guarded.proto.FamilyList;

/**
 * Converts families without mid-run crashes to a form that a later {@link Program} with the same request classes can read. Faults are named by
 * text. A trie with all path faults at its position gets those that the later program has there.
 */
final class FamilyListCodec {
    /** The reference to the trie with all path faults at its position. */
    private static final int ALL_FAULTS = -1;

    /** The name of a fault or an attempt that no run of the program reaches. */
    private static final int ABSENT = Integer.MIN_VALUE;

    private FamilyListCodec() {}

    static FamilyList encodeFamilies(List<Family> families, Program program) {
        return new Encoder(program).encodeFamilies(families);
    }

    /** Returns a family for each one of {@code list}, with the windows and conflicts of {@code template}. */
    static List<Family> decodeFamilies(FamilyList list, Program program, Family template) {
        FamilyList.Body body = SolverCodec.parseMessage(FamilyList.Body.parser(), list.getBody());
        Decoder decoder = new Decoder(list.getNamesList(), body, program);
        List<Family> families = new ArrayList<>();
        for (FamilyList.Member member : body.getMembersList()) {
            List<Factor> factors = new ArrayList<>();
            for (int index = 0; index < member.getCountsCount(); index++) {
                factors.add(new Factor(
                        decoder.decodeTrie(member.getTries(index), program.pathFaults.allFaults),
                        member.getCounts(index)));
            }
            long[] words =
                    new LongArrayList(body.getClassSets(member.getClassSet()).getWordsList()).toLongArray();
            families.add(template.withFactors(factors).withClasses(BitSet.valueOf(words)));
        }
        return template.divideShare(families);
    }

    private static final class Encoder {
        private final Program program;
        private final FamilyList.Builder list = FamilyList.newBuilder();
        private final FamilyList.Body.Builder body = FamilyList.Body.newBuilder();
        private final Interner<Integer> names = new Interner<>();
        private final Long2IntOpenHashMap references = new Long2IntOpenHashMap();

        Encoder(Program program) {
            this.program = program;
        }

        FamilyList encodeFamilies(List<Family> families) {
            Interner<BitSet> classSets = new Interner<>();
            for (Family family : families) {
                FamilyList.Member.Builder member =
                        FamilyList.Member.newBuilder().setClassSet(classSets.internValue(family.classes()));
                for (Factor factor : family.factors()) {
                    member.addCounts(factor.count())
                            .addTries(encodeTrie(factor.faults(), program.pathFaults.allFaults));
                }
                body.addMembers(member);
            }
            classSets
                    .getValues()
                    .forEach(classes ->
                            body.addClassSetsBuilder().addAllWords(LongArrayList.wrap(classes.toLongArray())));
            names.getValues().forEach(this::addName);
            return list.setBody(body.build().toByteString()).build();
        }

        private void addName(int name) {
            if (name < 0) {
                list.addNamesBuilder()
                        .setFaultId(program.sharedFaults.getFault(name).getId());
            } else {
                AttemptName attempt = program.pathFaults.names.getValue(name);
                list.addNamesBuilder().setEnclosingCall(attempt.enclosingCall()).setAttempt(attempt.name());
            }
        }

        /** @param allFaults all path faults at the position of {@code trie} */
        private int encodeTrie(FaultTrie trie, FaultTrie allFaults) {
            long key = Keys.combine(trie.hash, allFaults.hash);
            if (trie.equals(allFaults)) {
                return ALL_FAULTS;
            } else if (!references.containsKey(key)) {
                IntArrayList children = new IntArrayList();
                for (int index = 0; index < trie.names.length; index++) {
                    children.add(names.internValue(trie.names[index]));
                    children.add(encodeTrie(trie.children[index], allFaults.getChild(trie.names[index])));
                }
                references.put(key, body.getTriesCount());
                body.addTriesBuilder().setBits(trie.bits).addAllChildren(children);
            }
            return references.get(key);
        }
    }

    private static final class Decoder {
        private final FamilyList.Body body;
        private final int[] names;
        private final Long2ObjectMap<FaultTrie> tries = new Long2ObjectOpenHashMap<>();

        Decoder(List<FamilyList.Name> nameMessages, FamilyList.Body body, Program program) {
            this.body = body;
            names = nameMessages.stream()
                    .mapToInt(name -> findName(name, program))
                    .toArray();
        }

        private static int findName(FamilyList.Name name, Program program) {
            if (!name.getFaultId().isEmpty()) {
                FaultTrie fault = program.sharedFaults.toTrie(Fault.parse(name.getFaultId()));
                return fault.isEmpty() ? ABSENT : fault.names[0];
            }
            int id = program.pathFaults.names.findId(new AttemptName(name.getEnclosingCall(), name.getAttempt()));
            return id < 0 ? ABSENT : id;
        }

        FaultTrie decodeTrie(int reference, FaultTrie allFaults) {
            long key = Keys.combine(reference, allFaults.hash);
            FaultTrie trie = reference == ALL_FAULTS ? allFaults : tries.get(key);
            if (trie == null) {
                FamilyList.Trie message = body.getTries(reference);
                Map<Integer, FaultTrie> children = new TreeMap<>();
                for (int index = 0; index < message.getChildrenCount(); index += 2) {
                    int name = names[message.getChildren(index)];
                    children.put(name, decodeTrie(message.getChildren(index + 1), allFaults.getChild(name)));
                }
                children.remove(ABSENT);
                trie = FaultTrie.create(
                        message.getBits(),
                        new IntArrayList(children.keySet()).toIntArray(),
                        children.values().toArray(FaultTrie[]::new),
                        children.size());
                tries.put(key, trie);
            }
            return trie;
        }
    }
}
