package org.ldfi.model;

import java.util.Arrays;
import java.util.List;

/** The kinds of fault. A fault id is the kind's label, a colon and a subject. */
public enum FaultKind {
    /** The subject is an instance, which is down for the whole run. */
    CRASH("crash"),
    /** The subject is an attempt path, whose request never arrives. */
    DROP_REQUEST("drop-request"),
    /** The subject is an attempt path, whose response never arrives. */
    DROP_RESPONSE("drop-response");

    public static final List<FaultKind> DEFAULTS = List.of(CRASH, DROP_REQUEST, DROP_RESPONSE);

    private final String label;

    FaultKind(String label) {
        this.label = label;
    }

    public String getLabel() {
        return label;
    }

    /** Returns whether faults of this kind count toward the limit on crashes in one set. */
    public boolean isCrash() {
        return this == CRASH;
    }

    public static FaultKind parse(String label) {
        for (FaultKind kind : values()) {
            if (kind.label.equals(label)) {
                return kind;
            }
        }
        throw new InputException("unknown fault kind '" + label + "'; expected one of "
                + Arrays.stream(values()).map(FaultKind::getLabel).toList());
    }
}
