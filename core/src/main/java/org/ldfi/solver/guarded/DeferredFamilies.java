package org.ldfi.solver.guarded;

import java.util.ArrayList;
import java.util.List;
import org.ldfi.model.Interner;
import org.ldfi.solver.guarded.proto.FamilyList;
import org.ldfi.solver.guarded.proto.JobAnswer;

/**
 * The families that the jobs of one {@link FamilyWitnesses} batch have left to a later lineage version, because their sets may reach a witnessed
 * hypothesis. If the batch left out no hypothesis and all smaller sizes were determined, every other set of its size is determined for good.
 * That includes the sets with a fault that only a later version has: no subset reaches that fault, so they run as a subset does.
 */
final class DeferredFamilies {
    private static final long MAX_BYTES = 128 << 20;
    private static final int BYTES_PER_LIST = 128;

    private final List<FamilyList> lists = new ArrayList<>();

    /** The names are most of a serialized list, and most lists have the same ones. */
    private final Interner<FamilyList.Name> names = new Interner<>();

    private long byteCount;
    private boolean isComplete = true;

    void addAnswer(JobAnswer answer) {
        answer.getDeferredFamiliesList().forEach(this::addList);
        isComplete &= byteCount <= MAX_BYTES && !answer.getOmitsDeferredFamilies();
        if (!isComplete) {
            lists.clear();
        }
    }

    private void addList(FamilyList list) {
        FamilyList.Builder copy = list.toBuilder().clearNames();
        list.getNamesList().forEach(name -> copy.addNames(names.getValue(names.internValue(name))));
        lists.add(copy.build());
        byteCount += BYTES_PER_LIST
                + (long) Integer.BYTES * list.getNamesCount()
                + list.getBody().size();
    }

    /** Returns whether the lists hold every set that the batch has found undetermined or has not decided. */
    boolean isComplete() {
        return isComplete;
    }

    List<FamilyList> listFamilies(int domainIndex) {
        return lists.stream()
                .filter(list -> list.getDomainIndex() == domainIndex)
                .toList();
    }
}
