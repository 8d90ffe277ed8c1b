package org.ldfi.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** An immutable set of faults, sorted by id. Sets are ordered by size, then by their faults. */
public record FaultSet(List<Fault> faults) implements Comparable<FaultSet> {
    public static final FaultSet EMPTY = new FaultSet(List.of());

    public FaultSet {
        faults = List.copyOf(isStrictlySorted(faults) ? faults : new TreeSet<>(faults));
    }

    private static boolean isStrictlySorted(List<Fault> faults) {
        for (int index = 1; index < faults.size(); index++) {
            if (faults.get(index - 1).compareTo(faults.get(index)) >= 0) {
                return false;
            }
        }
        return true;
    }

    public static FaultSet of(Fault... faults) {
        return new FaultSet(List.of(faults));
    }

    public static FaultSet parse(Collection<String> ids) {
        return new FaultSet(ids.stream().map(Fault::parse).toList());
    }

    public int size() {
        return faults.size();
    }

    public boolean contains(Fault fault) {
        return Collections.binarySearch(faults, fault) >= 0;
    }

    public boolean hasMidRunCrash() {
        return faults.stream().anyMatch(fault -> fault.kind().isMidRunCrash());
    }

    /** Returns the subjects of the faults of {@code kind}. */
    public Set<String> collectSubjects(FaultKind kind) {
        Set<String> subjects = new HashSet<>();
        for (Fault fault : faults) {
            if (fault.kind() == kind) {
                subjects.add(fault.subject());
            }
        }
        return subjects;
    }

    public boolean hasEffect(FaultEffect effect) {
        for (int index = 0; index < faults.size(); index++) {
            if (faults.get(index).kind().getEffect() == effect) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a fault with {@code effect} selects the attempt at {@code address}. */
    public boolean hasEffect(FaultEffect effect, AttemptAddress address) {
        for (int index = 0; index < faults.size(); index++) {
            Fault fault = faults.get(index);
            if (fault.kind().getEffect() == effect
                    && fault.getLocation().equals(fault.kind().getSelector().findSubject(address))) {
                return true;
            }
        }
        return false;
    }

    /** Returns the faults whose selector is not a path. */
    public FaultSet withoutPathFaults() {
        return new FaultSet(
                faults.stream().filter(fault -> !fault.kind().isOnAttempt()).toList());
    }

    public FaultSet withAll(FaultSet other) {
        return other.faults.isEmpty()
                ? this
                : new FaultSet(
                        Stream.concat(faults.stream(), other.faults.stream()).toList());
    }

    public int countCrashes() {
        return (int) faults.stream().filter(fault -> fault.kind().isCrash()).count();
    }

    public FaultSet with(Fault fault) {
        List<Fault> extended = new ArrayList<>(faults);
        int index = Collections.binarySearch(faults, fault);
        if (index < 0) {
            extended.add(-index - 1, fault);
        }
        return new FaultSet(extended);
    }

    public FaultSet without(Fault fault) {
        List<Fault> reduced = new ArrayList<>(faults);
        reduced.remove(fault);
        return new FaultSet(reduced);
    }

    public List<String> getIds() {
        return faults.stream().map(Fault::getId).toList();
    }

    @Override
    public int compareTo(FaultSet other) {
        int order = Integer.compare(size(), other.size());
        for (int index = 0; order == 0 && index < size(); index++) {
            order = faults.get(index).compareTo(other.faults.get(index));
        }
        return order;
    }

    /** Returns the line that {@code ldfi fault-sets} prints. */
    @Override
    public String toString() {
        return faults.isEmpty() ? "(no faults)" : String.join(" ", getIds());
    }
}
