package org.ldfi.model;

import java.util.ArrayList;
import java.util.List;

/**
 * The promises of a structured target under which one observation stands for many. docs/targets.md defines them.
 *
 * @param endpointBehavior whether a handler's rule depends only on its service, {@code endpoint} and {@code payload}
 * @param independentAttempts whether a span forgets the result of an attempt once it has started the retry
 */
public record RulePromises(boolean endpointBehavior, boolean independentAttempts) {
    public static final String ENDPOINT_BEHAVIOR = "endpoint_behavior";
    public static final String INDEPENDENT_ATTEMPTS = "independent_attempts";

    public static final RulePromises NONE = new RulePromises(false, false);
    public static final RulePromises ALL = new RulePromises(true, true);

    /** Returns the protocol's names of the declared promises. */
    public List<String> listNames() {
        List<String> names = new ArrayList<>();
        if (endpointBehavior) {
            names.add(ENDPOINT_BEHAVIOR);
        }
        if (independentAttempts) {
            names.add(INDEPENDENT_ATTEMPTS);
        }
        return names;
    }

    public static RulePromises parseNames(List<String> names) {
        return new RulePromises(names.contains(ENDPOINT_BEHAVIOR), names.contains(INDEPENDENT_ATTEMPTS));
    }
}
