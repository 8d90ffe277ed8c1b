package org.ldfi.targets.http;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.ldfi.model.RunNotes;
import org.ldfi.targets.http.Discovery.Gap;

/**
 * Shares the coverage gaps with all processes of the campaign. Like a failure, a gap outlasts its process and a new search, unless copies
 * that disturbed each other explain it. Thread-safe.
 */
final class CoverageGaps implements AutoCloseable {
    private final TestBed bed;
    private final Map<String, Gap> gapsByNotice = new HashMap<>();

    /** Late calls also reach a process that has no experiment. */
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("coverage-gaps", true));

    /** The trials up to this version of the knowledge ran beside copies that have proved to disturb each other. */
    private int disturbedVersion = -1;

    @SuppressWarnings("FutureReturnValueIgnored") // The trials make the same call, and report its failure.
    CoverageGaps(TestBed bed) {
        this.bed = bed;
        timer.scheduleWithFixedDelay(this::publishGaps, 0, Trial.POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Adds a gap that {@code trial} has shown, and that another copy may have caused. */
    synchronized void addGap(Trial trial, String description) {
        if (trial.knowledge().version > disturbedVersion) {
            publishGap(RunNotes.GAP_PREFIX + description, true);
            bed.notices.add(RunNotes.GAP_PREFIX + description);
        }
    }

    /** Takes account of the late calls, and logs the new gaps that the proxies have shown. */
    void publishGaps() {
        bed.pool.listCopies().forEach(copy -> bed.settleTimes.pollLateCalls(copy.getRegistry()));
        List<String> trafficGaps = bed.names.traffic.listGaps(List.of());
        synchronized (this) {
            Stream.concat(bed.notices.stream(), trafficGaps.stream().map(gap -> RunNotes.GAP_PREFIX + gap))
                    .filter(notice -> notice.startsWith(RunNotes.GAP_PREFIX))
                    .forEach(notice -> publishGap(notice, false));
        }
    }

    private synchronized void publishGap(String notice, boolean mayBeInterference) {
        if (!gapsByNotice.containsKey(notice)) {
            Gap gap = new Gap(UUID.randomUUID(), notice, mayBeInterference);
            gapsByNotice.put(notice, gap);
            bed.discoveries.publishDiscovery(gap);
        }
    }

    synchronized void adoptGap(Gap gap) {
        gapsByNotice.putIfAbsent(gap.notice(), gap);
        bed.notices.add(gap.notice());
    }

    /** Withdraws the gaps of the trials up to {@code knowledgeVersion}, which is the current one. */
    synchronized void explainByInterference(int knowledgeVersion) {
        disturbedVersion = knowledgeVersion;
        gapsByNotice.values().stream()
                .filter(Gap::mayBeInterference)
                .map(Gap::notice)
                .forEach(bed.notices::remove);
        gapsByNotice.values().removeIf(Gap::mayBeInterference);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
