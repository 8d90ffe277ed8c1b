package org.ldfi.cluster.embedded;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.ldfi.campaign.ForwardingWorkerService;
import org.ldfi.campaign.Futures;
import org.ldfi.campaign.WorkerService;
import org.ldfi.campaign.proto.CampaignUpdate;
import org.ldfi.campaign.proto.PollReply;
import org.ldfi.campaign.proto.PollRequest;
import org.ldfi.campaign.proto.ReportReply;
import org.ldfi.campaign.proto.ReportRequest;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.model.Experiment;
import org.ldfi.model.Judgement;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.proto.TaskMessage;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Appends what a worker reports and what is acknowledged to a JSON Lines file, from which a checker can judge a run.
 * docs/guarantees.md describes the lines. Each call's lines reach the operating system in one write, before the request
 * is sent or the reply is passed on, so they survive a kill of the process.
 */
public final class RecordingWorkerService extends ForwardingWorkerService implements Closeable {
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_TASK_COUNT = 20_000;

    private final OutputStream output;
    /** The most recently leased tasks, by campaign and task id. A worker holds far fewer than this at once. */
    private final Map<List<Long>, TaskMessage> tasksByKey =
            Collections.synchronizedMap(new LinkedHashMap<>(16, 0.75f, true) {
                @Override
                protected boolean removeEldestEntry(Map.Entry<List<Long>, TaskMessage> eldest) {
                    return super.size() > MAX_TASK_COUNT;
                }
            });

    private final AtomicLong requestCount = new AtomicLong();

    public RecordingWorkerService(WorkerService delegate, Path historyFile) throws IOException {
        super(delegate);
        this.output = Files.newOutputStream(historyFile, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    @Override
    public CompletableFuture<PollReply> pollLeader(PollRequest request) {
        return observeCall(super.pollLeader(request), reply -> {
            for (CampaignUpdate update : reply.getCampaignsList()) {
                update.getLeasesList()
                        .forEach(lease -> tasksByKey.put(
                                List.of(update.getCampaignId(), lease.getTask().getId()), lease.getTask()));
            }
        });
    }

    @Override
    public CompletableFuture<ReportReply> reportResults(ReportRequest request) {
        long requestId = requestCount.incrementAndGet();
        List<ObjectNode> lines = request.getReportsList().stream()
                .map(report -> describeReport(request.getWorker(), requestId, report))
                .toList();
        writeLines("sent", lines);
        return observeCall(super.reportResults(request), reply -> {
            for (int index = 0; index < lines.size(); index++) {
                lines.get(index).put("disposition", toLabel(reply.getDispositions(index), "DISPOSITION_"));
            }
            writeLines("acknowledged", lines);
        });
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    /** Passes the reply to {@code observer} first, and a cancellation back to {@code call}. */
    private static <T> CompletableFuture<T> observeCall(CompletableFuture<T> call, Consumer<T> observer) {
        CompletableFuture<T> observed = call.thenApply(reply -> {
            observer.accept(reply);
            return reply;
        });
        Futures.observeOutcome(observed, (reply, failure) -> call.cancel(false));
        return observed;
    }

    private ObjectNode describeReport(WorkerIdentity worker, long requestId, TaskReport report) {
        ObjectNode line = JsonMapper.shared()
                .createObjectNode()
                .put("format_version", FORMAT_VERSION)
                .put("worker", worker.getWorkerId())
                .put("incarnation", Long.toHexString(worker.getIncarnation()))
                .put("request_id", requestId)
                .put("campaign_id", report.getCampaignId())
                .put("task_id", report.getTaskId())
                .put("elapsed_us", report.getElapsedUs());
        TaskMessage task = tasksByKey.getOrDefault(
                List.of(report.getCampaignId(), report.getTaskId()), TaskMessage.getDefaultInstance());
        line.put("kind", task.hasJob() ? "solver-job" : "experiment");
        if (task.hasRun()) {
            Experiment experiment = SolverCodec.decodeExperiment(task.getRun().getExperiment());
            line.put("purpose", toLabel(task.getRun().getPurpose(), "PURPOSE_")).put("seed", experiment.seed());
            experiment.request().attributes().forEach(line.putObject("request")::put);
            experiment.faults().getIds().forEach(line.putArray("faults")::add);
            line.put("probe_id", experiment.probeId());
        }
        if (report.hasFailure()) {
            line.put("failure", toLabel(report.getFailure().getKind(), "FAILURE_KIND_"))
                    .put("message", report.getFailure().getMessage());
        } else if (report.getResult().hasRan()) {
            Judgement judgement =
                    SolverCodec.decodeJudgement(report.getResult().getRan().getJudgement());
            line.put("outcome", judgement.outcome().getLabel())
                    .put("reason", judgement.reason())
                    .put("evidence_digest", String.format("%016x", judgement.evidenceDigest()));
        }
        return line;
    }

    private synchronized void writeLines(String event, List<ObjectNode> lines) {
        long timeMs = System.currentTimeMillis();
        String text = lines.stream()
                .map(line -> line.put("event", event).put("time_ms", timeMs) + "\n")
                .collect(Collectors.joining());
        try {
            output.write(text.getBytes(StandardCharsets.UTF_8));
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot append to the history file", exception);
        }
    }

    private static String toLabel(Enum<?> value, String prefix) {
        return value.name().substring(prefix.length()).toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
