package org.ldfi.model;

import java.util.Arrays;
import java.util.List;

/**
 * The kinds of fault. A fault id is the kind's label, a colon and a subject. The subject of some kinds ends with a
 * parameter: {@code PATH#PARAMETER}.
 */
public enum FaultKind {
    /** The subject is an instance, which is down for the whole run. */
    CRASH("crash"),
    /** The subject is an attempt path, whose request never arrives. */
    DROP_REQUEST("drop-request"),
    /** The subject is an attempt path, whose response never arrives. */
    DROP_RESPONSE("drop-response"),
    /** The subject is a service, whose instances are all down for the whole run. */
    OUTAGE("outage"),
    /** The subject is {@code CALLER>CALLEE}, two services; every request in that direction is dropped. */
    PARTITION("partition"),
    /** The subject is an attempt path. Its instance crashes when the handler ends, and sends no response. */
    CRASH_DURING("crash-during"),
    /** The subject is {@code PATH#STEP}. The attempt's instance crashes when the handler starts that step. */
    CRASH_BEFORE("crash-before"),
    /** The subject is an attempt path, which is answered with 503 or gRPC UNAVAILABLE. Its handler does not run. */
    ERROR("error"),
    /** The subject is {@code PATH#STATUS}. The attempt is answered with that status, and its handler does not run. */
    STATUS("status"),
    /** The subject is an attempt path, whose response arrives after the caller's timeout. */
    DELAY_RESPONSE("delay-response"),
    /** The subject is an attempt path, whose response stops after its headers. */
    STALL_RESPONSE("stall-response"),
    /** The subject is an instance, which accepts connections and serves no request for the whole run. */
    HANG("hang"),
    /**
     * The subject is {@code PATH#COUNT} or {@code PATH#half}. The attempt's instance crashes after that many messages of
     * its response, or in the middle of the first.
     */
    CRASH_MID_RESPONSE("crash-mid-response"),
    /** The subject is an attempt path, whose request arrives after the caller's timeout and after what the caller then did. */
    DELAY_REQUEST("delay-request"),
    /** The subject is an attempt path, whose connection is reset in place of its response. The instance stays up. */
    RESET("reset");

    public static final char LINK_SEPARATOR = '>';

    /** Precedes the parameter of a subject, such as the step of {@code crash-before} or the status of {@code status}. */
    public static final char STEP_SEPARATOR = '#';

    /** The status of an {@code error} fault. */
    public static final int ERROR_STATUS = 503;

    /** The statuses that a campaign tries for {@code status}: forbidden, not found, throttled and internal error. */
    public static final List<Integer> OFFERED_STATUSES = List.of(403, 404, 429, 500);

    /** The parameter of a {@code crash-mid-response} that cuts the body, or the first message of a stream, in two. */
    public static final String HALF_MESSAGE = "half";

    /** Bounds the points of a long stream: a campaign cuts it after each of its messages up to this one. */
    public static final int MAX_CUT_MESSAGE_COUNT = 1000;

    public static final List<FaultKind> DEFAULTS = List.of(CRASH, DROP_REQUEST, DROP_RESPONSE);

    public static final List<FaultKind> SERVICE_DEFAULTS =
            List.of(CRASH, DROP_REQUEST, DROP_RESPONSE, CRASH_DURING, CRASH_MID_RESPONSE, ERROR);

    /** The kinds of the emulator and of the target protocol. The guarded search reasons about these only. */
    public static final List<FaultKind> EMULATED =
            List.of(CRASH, DROP_REQUEST, DROP_RESPONSE, OUTAGE, PARTITION, CRASH_DURING, CRASH_BEFORE);

    /** The kinds that the proxy injects into real services, whose steps it cannot see. */
    public static final List<FaultKind> PROXIED =
            Arrays.stream(values()).filter(kind -> kind != CRASH_BEFORE).toList();

    private final String label;

    FaultKind(String label) {
        this.label = label;
    }

    public String getLabel() {
        return label;
    }

    /** Returns whether faults of this kind count toward the limit on crashes in one set. */
    public boolean isCrash() {
        return this == CRASH || this == OUTAGE || this == HANG || isMidRunCrash();
    }

    /** Returns whether faults of this kind crash an instance at a time that depends on the run. */
    public boolean isMidRunCrash() {
        return this == CRASH_DURING || this == CRASH_BEFORE || this == CRASH_MID_RESPONSE;
    }

    /** Returns whether the subject names an attempt, and not an instance, a service or a link. */
    public boolean isOnAttempt() {
        return this != CRASH && this != OUTAGE && this != HANG && this != PARTITION;
    }

    /** Returns whether the subject is {@code PATH#PARAMETER}. */
    public boolean hasParameter() {
        return this == CRASH_BEFORE || this == STATUS || this == CRASH_MID_RESPONSE;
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
