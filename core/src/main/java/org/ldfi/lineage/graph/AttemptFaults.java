package org.ldfi.lineage.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.ldfi.model.AttemptAddress;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSelector;
import org.ldfi.model.FaultSet;

/**
 * The faults that select one attempt by anything but its path. Their <em>effects</em> are masks of the bits below. A lost request masks a
 * refusal, which masks an error, which masks a delay.
 *
 * @param variables those of the faults that a search decides
 * @param effects one mask for each of {@code variables}
 * @param givenEffects the mask of the faults that are in every run
 */
public record AttemptFaults(int[] variables, int[] effects, int givenEffects) {
    public static final int REQUEST_LOST = 1;
    public static final int REFUSED = 2;
    public static final int ERROR_RESPONSE = 4;
    public static final int RESPONSE_DELAYED = 8;
    /** Accompanies the effect of a fault that selects a whole service. No other effect masks it. */
    public static final int SERVICE_WIDE = 16;

    /** The effects under which no handler runs. */
    public static final int UNSERVED = REQUEST_LOST | REFUSED | ERROR_RESPONSE;

    public static final AttemptFaults NONE = new AttemptFaults(new int[0], new int[0], 0);

    /** Returns the faults of {@code kinds} and of {@code given} that select the attempt at {@code address}, whose path is null. */
    static AttemptFaults selectFaults(
            AttemptAddress address, List<FaultKind> kinds, FaultSet given, ToIntFunction<Fault> variableInterner) {
        IntArrayList variables = new IntArrayList();
        IntArrayList effects = new IntArrayList();
        for (FaultKind kind : kinds) {
            String subject = kind.getSelector().findSubject(address);
            if (subject != null && !given.contains(new Fault(kind, subject))) {
                variables.add(variableInterner.applyAsInt(new Fault(kind, subject)));
                effects.add(getEffects(kind));
            }
        }
        return new AttemptFaults(variables.toIntArray(), effects.toIntArray(), findEffects(address, given));
    }

    /** Returns the effects of those of {@code faults} that select the attempt at {@code address}, whose path is null. */
    static int findEffects(AttemptAddress address, FaultSet faults) {
        int effects = 0;
        for (Fault fault : faults.faults()) {
            if (fault.subject().equals(fault.kind().getSelector().findSubject(address))) {
                effects |= getEffects(fault.kind());
            }
        }
        return effects;
    }

    /** Returns these faults and {@code variable}, which has {@code effect}. */
    public AttemptFaults withVariable(int variable, int effect) {
        int[] newVariables = Arrays.copyOf(variables, variables.length + 1);
        int[] newEffects = Arrays.copyOf(effects, effects.length + 1);
        newVariables[variables.length] = variable;
        newEffects[effects.length] = effect;
        return new AttemptFaults(newVariables, newEffects, givenEffects);
    }

    /** Returns those of the {@link #variables} that have one of the effects in {@code mask}. */
    public int[] listVariables(int mask) {
        return IntStream.range(0, variables.length)
                .filter(index -> (effects[index] & mask) != 0)
                .map(index -> variables[index])
                .toArray();
    }

    /** Returns whether some fault, given or not, has one of {@code mask}. */
    boolean offersEffect(int mask) {
        int union = givenEffects;
        for (int each : effects) {
            union |= each;
        }
        return (union & mask) != 0;
    }

    private static int getEffects(FaultKind kind) {
        int effect = switch (kind.getEffect()) {
            case REQUEST_LOST -> REQUEST_LOST;
            case REFUSED -> REFUSED;
            case ERROR_RESPONSE -> ERROR_RESPONSE;
            case RESPONSE_DELAYED -> RESPONSE_DELAYED;
            default -> throw new IllegalArgumentException("lineage does not derive the fault kind " + kind);
        };
        return kind.getSelector() == FaultSelector.SERVICE ? effect | SERVICE_WIDE : effect;
    }
}
