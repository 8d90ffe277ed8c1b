package org.ldfi.cli;

import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.time.Duration;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;

/**
 * The {@code --max-duration} of one {@code run} command, on this machine's clock. The campaign's own clock starts only
 * at its submission and stops while the cluster has no leader, so it cannot bound the command.
 *
 * <p>The search ends early by a reserve. Its first half is for the last calls, and its second for the output files.
 */
final class RunDeadline {
    private static final long UNLIMITED_MS = Long.MAX_VALUE / 2;
    private static final long BASE_RESERVE_MS = 10_000;
    /** The output grows with the search, so the reserve grows by this fraction of the duration. */
    private static final double RESERVE_FRACTION = 0.01;

    private static final double MAX_RESERVE_FRACTION = 0.2;
    private static final double MAX_VERIFICATION_FRACTION = 0.25;
    /** A shorter timeout would take a healthy cluster for an unavailable one. */
    private static final long MIN_CALL_TIMEOUT_MS = 4_000;

    /** For a reader that is not blocked. A shorter timeout would keep a short campaign on a loaded machine from writing its result. */
    private static final long MIN_READ_TIMEOUT_MS = 20_000;

    /** Uniting, storing and reporting failing sets took 1,400 ns for each node of their diagrams, on a busy machine. */
    private static final long EXPORT_NANOS_PER_NODE = 2_000;

    private static final long HUNG_TIME_MS = HungFileWatch.HUNG_POLL_COUNT * HungFileWatch.POLL_INTERVAL_MS;

    private final LongSupplier elapsedMs;
    private final long durationMs;
    private final long reserveMs;
    private long verificationMs;
    private long exportMs;

    /** A {@code durationMs} of 0 never expires. */
    RunDeadline(long durationMs, LongSupplier elapsedMs) {
        this.elapsedMs = elapsedMs;
        this.durationMs = durationMs == 0 ? UNLIMITED_MS : Math.min(durationMs, UNLIMITED_MS);
        this.reserveMs =
                (long) Math.min(durationMs * MAX_RESERVE_FRACTION, BASE_RESERVE_MS + durationMs * RESERVE_FRACTION);
    }

    /** Counts from the start of the JVM if the launcher started it for this command, and otherwise from now. */
    static RunDeadline startClock(long durationMs) {
        long startupMs = durationMs > 0 && hasOwnProcess()
                ? ManagementFactory.getRuntimeMXBean().getUptime()
                : 0;
        long startNanos = System.nanoTime();
        return new RunDeadline(
                durationMs, () -> startupMs + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }

    private static boolean hasOwnProcess() {
        return System.getProperty("ldfi.launcher") != null;
    }

    /** Repeats the command's first {@code call} to a cluster until the search must end. Without a duration it is made once. */
    <T> T repeatFirstCall(Supplier<T> call, BooleanSupplier canRecover, PrintWriter err) {
        while (true) {
            try {
                return call.get();
            } catch (UnavailableException e) {
                if (durationMs == UNLIMITED_MS || isExpired() || !canRecover.getAsBoolean()) {
                    throw e;
                }
                err.println("Still waiting for the cluster: " + e.getMessage());
            }
        }
    }

    /**
     * Halts the process if a call of the file system hangs at the end of the duration, or later. That is as safe as a kill, whereas
     * the shutdown hooks may need the same disk.
     */
    void limitFileCalls(PrintWriter err) {
        if (durationMs == UNLIMITED_MS || !hasOwnProcess()) {
            return;
        }
        HungFileWatch watch = new HungFileWatch();
        TimerTask check = new TimerTask() {
            @Override
            public void run() {
                if (watch.pollThreads() && elapsedMs.getAsLong() >= durationMs) {
                    err.println(
                            "ldfi: --max-duration has ended, and the disk has not answered for " + HUNG_TIME_MS / 1000
                                    + " s; the saved results stay, so repeat the command once the disk answers");
                    Runtime.getRuntime().halt(ExitCode.INTERNAL_ERROR);
                }
            }
        };
        new Timer("file-watch", true)
                .schedule(
                        check,
                        Math.max(0, durationMs - HUNG_TIME_MS - elapsedMs.getAsLong()),
                        HungFileWatch.POLL_INTERVAL_MS);
    }

    /** Returns whether the search must end. */
    boolean isExpired() {
        return elapsedMs.getAsLong() >= durationMs - reserveMs - verificationMs - exportMs;
    }

    /** Returns the timeout of the runs that precede the search, or 0 for none. They get a short one even after the search must end. */
    long getStartTimeoutMs() {
        long minTimeoutMs = Math.min(durationMs, MIN_CALL_TIMEOUT_MS);
        return durationMs == UNLIMITED_MS ? 0 : Math.max(minTimeoutMs, durationMs - reserveMs - elapsedMs.getAsLong());
    }

    /** Ends the search earlier by {@code time}, without which its sizes would not count as complete. A short budget keeps none. */
    void reserveVerificationTime(Duration time) {
        verificationMs = time.toMillis() <= durationMs * MAX_VERIFICATION_FRACTION ? time.toMillis() : 0;
    }

    /** Ends the search earlier by the time that the export of diagrams with {@code nodeCount} nodes takes. It replaces the last such time. */
    void reserveExportTime(long nodeCount) {
        exportMs = TimeUnit.NANOSECONDS.toMillis(nodeCount * EXPORT_NANOS_PER_NODE);
    }

    /** Returns the time until the output files must be begun, which may be negative. */
    long getRemainingMs() {
        return durationMs - reserveMs / 2 - elapsedMs.getAsLong();
    }

    /** Returns the timeout of a call to the cluster, or of a {@code stop} command, that starts now. */
    long getCallTimeoutMs() {
        return Math.max(MIN_CALL_TIMEOUT_MS, getRemainingMs());
    }

    /** Makes a write to {@code stream} fail if it is still blocked at the end of the duration. */
    void limitWrites(PrintWriter stream) {
        if (durationMs != UNLIMITED_MS && stream instanceof DeadlineWriter writer) {
            writer.setDeadline(() -> elapsedMs.getAsLong() >= durationMs - BlockingCall.DETECTION_TIME_MS);
        }
    }

    /** Returns the value of {@code reader}, which must write nothing. */
    <T> T readInput(Supplier<T> reader) {
        long endMs = elapsedMs.getAsLong() + getCallTimeoutMs() - BlockingCall.DETECTION_TIME_MS;
        try {
            return new BlockingCall<>("input", reader)
                    .awaitValue(thread -> elapsedMs.getAsLong() >= endMs
                            && (elapsedMs.getAsLong() >= MIN_READ_TIMEOUT_MS || isInSystemCall(thread)));
        } catch (TimeoutException e) {
            throw new IncompleteException("--max-duration ended before the input files and the baseline were read");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IncompleteException("the reading of the input files was interrupted");
        }
    }

    private static boolean isInSystemCall(Thread thread) {
        ThreadInfo info = ManagementFactory.getThreadMXBean().getThreadInfo(thread.getId());
        return info != null && info.isInNative();
    }

    /** Returns a status listener that, after the deadline, lowers the campaign's budget to the time that it has used, and leaves the rest for the verification. */
    Consumer<CampaignStatus> createEnforcer(CampaignClient client, CampaignDefinition definition) {
        return status -> {
            if (isExpired() && !CampaignClient.hasEnded(status)) {
                client.submitOrResume(definition.toBuilder()
                        .setMaxDurationMs(Math.max(1, status.getSummary().getElapsedMs()))
                        .setVerificationTimeMs(Math.max(0, getRemainingMs()))
                        .build());
            }
        };
    }
}
