package org.ldfi.cli;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** Detects a thread that stays in one call of the file system, as on a hung disk. No interrupt ends such a call. */
final class HungFileWatch {
    static final long POLL_INTERVAL_MS = 1_000;

    /** Polls are counted, and not their time, so that a pause of this process does not look like a hung call. */
    static final int HUNG_POLL_COUNT = 10;

    /** The classes with the native calls behind {@code Files} and {@code FileChannel}. Pipes and sockets use others. */
    private static final Pattern FILE_CALL_CLASS =
            Pattern.compile("sun\\.nio\\.(fs\\.UnixNativeDispatcher|ch\\.(Unix)?FileDispatcherImpl)");

    /** A thread that has allocated nothing has not left its call. Its CPU time can grow, since the kernel may wake it to retry. */
    private record FileCall(long threadId, long allocatedBytes) {}

    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private Map<FileCall, Integer> pollCountsByCall = Map.of();

    /** Returns whether this poll and the {@link #HUNG_POLL_COUNT} before it have all seen the same call. */
    boolean pollThreads() {
        Map<FileCall, Integer> pollCounts = new HashMap<>();
        for (ThreadInfo thread : threads.dumpAllThreads(false, false, 1)) {
            StackTraceElement[] frames = thread.getStackTrace();
            if (frames.length > 0
                    && FILE_CALL_CLASS.matcher(frames[0].getClassName()).matches()) {
                FileCall call =
                        new FileCall(thread.getThreadId(), threads.getThreadAllocatedBytes(thread.getThreadId()));
                pollCounts.put(call, pollCountsByCall.getOrDefault(call, 0) + 1);
            }
        }
        pollCountsByCall = pollCounts;
        return pollCounts.values().stream().anyMatch(count -> count > HUNG_POLL_COUNT);
    }
}
