package org.ldfi.model;

import java.util.regex.Pattern;

/** The span results that the target protocol defines. All other results are uninterpreted strings. */
public final class Results {
    public static final String PASS = "pass";
    /** The root's result when real services answer with a status that is not accepted. */
    public static final String FAIL = "fail";

    /** The root's result when a process of real services exits during the run. */
    public static final String PROCESS_EXITED = "process exited";

    /** The result of the root if the check command of real services reports a violation. */
    public static final String CHECK_FAILED = "check failed";

    /** In the reason of a run on real services, precedes the violation that the check reported after another failure. */
    public static final String LATER_CHECK_SEPARATOR = "; the check then failed: ";

    /** Starts the root's result if the entry of a mesh has an unexpected result, and no counter exceeds its maximum. */
    public static final String ENTRY_PREFIX = "entry ";

    /** The root's result if a counter of a mesh is outside its bounds, and the evidence shows no counters. */
    public static final String FINAL_CHECK_FAILED = "final check failed";

    /** The root's result if the first thing that fails in a mesh is {@code max_attempts} or {@code max_latency_ms}. */
    public static final String BOUND_EXCEEDED = "bound exceeded";

    public static final String ERROR = "error";
    public static final String OK = "ok";
    public static final String TIMEOUT = "timeout";
    public static final String UNAVAILABLE = "unavailable";
    public static final String TRUE = "true";
    public static final String FALSE = "false";
    /** The result of a truncated span: a span that was open when its instance died. */
    public static final String CRASHED = "(crashed)";

    /** The result of a real service's handler that was still running when a fault crashed its instance. */
    public static final String INSTANCE_CRASHED = "instance crashed";

    /** The result of a real handler whose connection or stream closed before the end of its response. */
    public static final String CLOSED = "closed";

    private static final Pattern NORMAL = Pattern.compile("ok|pass|true|false|[123][0-9][0-9]");

    private Results() {}

    /** Returns whether {@code result} is a full success of the mesh format, a test's result, or an HTTP status below 400. */
    public static boolean isNormal(String result) {
        return result.equals(OK) || NORMAL.matcher(result).matches();
    }
}
