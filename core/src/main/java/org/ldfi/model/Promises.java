package org.ldfi.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a target declares about its code. ldfi assumes none of it by itself. docs/targets.md defines the first four, which are for plain evidence.
 *
 * @param equalInputs whether an attempt's {@code input} holds all that its handler reads of the request
 * @param fixedTiming whether handlers depend on time only through fixed timeouts and deadlines
 * @param stateKeys the counters that are all the state which handlers share, or null if that is not declared
 * @param checkKeys the counters that are all that the final check reads, or null if that is not declared
 * @param serviceDigests a digest of all that decides each service's behaviour, with the client's under {@link #CLIENT}
 * @param exports null unless ldfi itself runs a mesh
 */
public record Promises(
        boolean equalInputs,
        boolean fixedTiming,
        @Nullable List<String> stateKeys,
        @Nullable List<String> checkKeys,
        RulePromises rules,
        Map<String, String> serviceDigests,
        @Nullable SpanExports exports) {
    public static final String CLIENT = "";

    public static final Promises NONE = new Promises(false, false, null, null);

    public Promises(
            boolean equalInputs,
            boolean fixedTiming,
            @Nullable List<String> stateKeys,
            @Nullable List<String> checkKeys) {
        this(equalInputs, fixedTiming, stateKeys, checkKeys, RulePromises.NONE, Map.of(), null);
    }

    public static Promises ofRules(RulePromises rules) {
        return new Promises(false, false, null, null, rules, Map.of(), null);
    }

    public Promises withServiceDigests(Map<String, String> digests) {
        return new Promises(equalInputs, fixedTiming, stateKeys, checkKeys, rules, digests, exports);
    }

    public Promises withExports(@Nullable SpanExports newExports) {
        return new Promises(equalInputs, fixedTiming, stateKeys, checkKeys, rules, serviceDigests, newExports);
    }

    /** Returns all four promises. */
    public static Promises of(List<String> stateKeys, List<String> checkKeys) {
        return new Promises(true, true, stateKeys, checkKeys);
    }

    /** Returns the protocol's names of the promises that are not declared. */
    public List<String> listMissing() {
        List<String> names = new ArrayList<>();
        if (!equalInputs) {
            names.add("equal_inputs");
        }
        if (!fixedTiming) {
            names.add("fixed_timing");
        }
        if (stateKeys == null) {
            names.add("state");
        }
        if (checkKeys == null) {
            names.add("check");
        }
        return names;
    }
}
