package org.ldfi.targets.services.run;

/** What a run is for. */
public enum RunMode {
    /** An answer relies on it. */
    JUDGED,

    /** As {@link #JUDGED}, but its faults last for the whole window for late work. */
    HELD,

    /** As {@link #JUDGED}, but its faults begin one window before its request, so that health checks notice them. */
    DELAYED,
    /** As {@link #DELAYED}, but its request is repeated while the faults last. It stands for the first request whose response or check fails. */
    REPEATED,
    /** As {@link #REPEATED}, but the requests go on after a failure, and have no check. It stands for the last of them. */
    SURVEYED,
    /** As {@link #REPEATED}, but idle time precedes each further request, and they have no check. */
    PACED,

    /** As {@link #JUDGED}, but a connection on which a caller awaits a dropped message stays open after the run. */
    UNREPAIRED,
    /** As {@link #UNREPAIRED}, for each of many consecutive runs. */
    BURST,
    /** As {@link #JUDGED}, but requests without faults precede its window, which then repeats their check. */
    FOLLOWED,
    /** A request without faults that directly follows faults. Its check is told those faults. */
    RECOVERING,

    /** As {@link #JUDGED}, but its check may still see the violation of an earlier run, and runs only because it may clean up. */
    CHECK_IGNORED,

    /** Its failure decides nothing, so a failed check is not repeated. */
    PROBING,

    /** As {@link #PROBING}, and its late calls are disregarded. */
    EXPLORATORY;

    /** Returns whether several requests with faults follow each other. */
    public boolean repeatsRequest() {
        return repeatsDelayedRequest() || this == BURST;
    }

    /** Returns whether its requests all follow one window in which its faults have lasted. */
    public boolean repeatsDelayedRequest() {
        return this == REPEATED || this == SURVEYED || this == PACED;
    }

    public boolean keepsHungConnections() {
        return this == UNREPAIRED || this == BURST;
    }
}
