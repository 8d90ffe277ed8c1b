package org.ldfi.campaign.worker;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.ldfi.campaign.EventLoop;
import org.ldfi.campaign.Timeline;
import org.ldfi.campaign.WorkerService;
import org.ldfi.campaign.proto.Disposition;
import org.ldfi.campaign.proto.LogPosition;
import org.ldfi.campaign.proto.ReportReply;
import org.ldfi.campaign.proto.ReportRequest;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.WorkerIdentity;

/** Sends reports in batches while later tasks run, and repeats each until the leader has acknowledged it. */
final class Reporter {
    /** While a worker has queued tasks, a report waits this long for others to share its request. */
    private static final long LINGER_MS = 100;

    private static final long TIMEOUT_MS = 5_000;
    private static final int MAX_IN_FLIGHT_COUNT = 4;
    private static final int MAX_REQUEST_BYTES = 512 << 10;
    private static final long MAX_BACKLOG_BYTES = 16 << 20;

    private final WorkerIdentity identity;
    private final WorkerService service;
    private final EventLoop loop;
    private final Runnable onAcknowledged;
    private final Deque<TaskReport> queue = new ArrayDeque<>();
    private final Map<Long, ReportRequest> inFlight = new LinkedHashMap<>();
    private long requestCount;
    private LogPosition position = LogPosition.getDefaultInstance();
    private long backlogBytes;
    private int timeoutCount;
    private boolean lingering;
    private boolean flushDue;

    Reporter(WorkerIdentity identity, WorkerService service, EventLoop loop, Runnable onAcknowledged) {
        this.identity = identity;
        this.service = service;
        this.loop = loop;
        this.onAcknowledged = onAcknowledged;
    }

    void addReport(TaskReport report, boolean isUrgent) {
        queue.add(report);
        backlogBytes += report.getSerializedSize();
        if (isUrgent) {
            flushQueue();
        } else {
            scheduleFlush(LINGER_MS);
        }
    }

    /** Sets the position of the last poll reply. Requests to an earlier leader are repeated without a timeout. */
    void setPosition(LogPosition newPosition) {
        if (newPosition.getLeaderNonce() != position.getLeaderNonce()) {
            List<ReportRequest> requests = List.copyOf(inFlight.values());
            inFlight.clear();
            requests.forEach(this::requeueReports);
            position = newPosition;
            flushQueue();
        }
        position = newPosition;
    }

    void discardReports() {
        queue.clear();
        inFlight.clear();
        backlogBytes = 0;
    }

    boolean isIdle() {
        return queue.isEmpty() && inFlight.isEmpty();
    }

    /** Returns whether the worker should start no task until the leader has caught up. */
    boolean isBacklogged() {
        return backlogBytes > MAX_BACKLOG_BYTES;
    }

    Stream<TaskReport> streamUnacknowledged() {
        return Stream.concat(
                queue.stream(), inFlight.values().stream().flatMap(request -> request.getReportsList().stream()));
    }

    void flushQueue() {
        while (!queue.isEmpty() && inFlight.size() < MAX_IN_FLIGHT_COUNT) {
            ReportRequest.Builder request =
                    ReportRequest.newBuilder().setWorker(identity).setPosition(position);
            for (int byteCount = 0; byteCount < MAX_REQUEST_BYTES && !queue.isEmpty(); ) {
                byteCount += queue.element().getSerializedSize();
                request.addReports(queue.remove());
            }
            sendRequest(request.build());
        }
        flushDue = !queue.isEmpty();
    }

    private void scheduleFlush(long delayMs) {
        if (!lingering) {
            lingering = true;
            loop.schedule(delayMs, () -> {
                lingering = false;
                flushQueue();
            });
        }
    }

    private void sendRequest(ReportRequest request) {
        CompletableFuture<ReportReply> call = service.reportResults(request);
        long requestId = ++requestCount;
        inFlight.put(requestId, request);
        Calls.awaitReply(
                loop,
                call,
                Calls.scaleTimeout(TIMEOUT_MS, timeoutCount),
                reply -> {
                    if (inFlight.remove(requestId) != null) {
                        timeoutCount = 0;
                        recordAcknowledgements(request, reply);
                        request.getReportsList().forEach(report -> backlogBytes -= report.getSerializedSize());
                        if (flushDue) {
                            flushQueue();
                        }
                        onAcknowledged.run();
                    }
                },
                failure -> {
                    if (inFlight.remove(requestId) != null) {
                        timeoutCount += call.isCancelled() ? 1 : 0;
                        requeueReports(request);
                        scheduleFlush(Calls.RETRY_DELAY_MS);
                    }
                });
    }

    private static void recordAcknowledgements(ReportRequest request, ReportReply reply) {
        for (int index = 0; index < reply.getDispositionsCount(); index++) {
            TaskReport report = request.getReports(index);
            boolean isCounted = reply.getDispositions(index) == Disposition.DISPOSITION_COUNTED;
            Timeline.recordStep(
                    "acknowledged",
                    report.getCampaignId(),
                    report.getTaskId(),
                    () -> "counted=" + isCounted + " bytes=" + report.getSerializedSize());
        }
    }

    private void requeueReports(ReportRequest request) {
        for (int index = request.getReportsCount() - 1; index >= 0; index--) {
            queue.addFirst(request.getReports(index));
        }
    }
}
