package org.ldfi.solver;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.solver.proto.CauseMessage;
import org.ldfi.solver.proto.CountedExperimentMessage;
import org.ldfi.solver.proto.ExperimentMessage;
import org.ldfi.solver.proto.FindingMessage;
import org.ldfi.solver.proto.JudgementMessage;
import org.ldfi.solver.proto.RequestMessage;
import org.ldfi.solver.proto.SearchOptionsMessage;
import org.ldfi.solver.proto.TaskMessage;
import org.ldfi.solver.proto.TaskResultMessage;

/** Converts the search's records to and from the messages of {@code solver.proto}. */
public final class SolverCodec {
    private static final Outcome[] OUTCOMES = Outcome.values();
    private static final Purpose[] PURPOSES = Purpose.values();

    private SolverCodec() {}

    public static SearchOptionsMessage encodeOptions(SearchOptions options) {
        return SearchOptionsMessage.newBuilder()
                .setMaxFaults(options.maxFaults())
                .setMaxCrashes(options.maxCrashes())
                .addAllSeeds(options.seeds())
                .setRequestTable(RequestTable.encodeRequests(options.requests().iterator()))
                .addAllFaultKinds(options.filter().kinds().stream()
                        .map(FaultKind::getLabel)
                        .toList())
                .addAllInclude(options.filter().include())
                .addAllExclude(options.filter().exclude())
                .addAllGiven(options.filter().given())
                .setMode(options.mode().name())
                .setPacking(options.packing().name())
                .setConfirmCount(options.confirmCount())
                .setAuditCount(options.auditCount())
                .addAllClassBy(options.classBy())
                .addAllWarmStart(options.warmStart().stream()
                        .map(SolverCodec::encodeExperiment)
                        .toList())
                .setWorkerCount(options.workerCount())
                .addAllWarmProbes(options.warmProbes())
                .setAuditBudgetMs(options.auditBudgetMs())
                .setAvoidsProbes(options.avoidsProbes())
                .setWarmLineage(Objects.requireNonNullElse(options.warmLineage(), ByteString.EMPTY))
                .build();
    }

    /** Returns {@code message} with the requests of formats 1 to 4 converted to a {@link RequestTable}. */
    public static SearchOptionsMessage upgradeOptions(SearchOptionsMessage message) {
        if (message.getLegacyRequestsCount() == 0) {
            return message;
        }
        return message.toBuilder()
                .clearLegacyRequests()
                .setRequestTable(RequestTable.encodeRequests(message.getLegacyRequestsList().stream()
                        .map(encoded -> decodeRequest(parseMessage(RequestMessage.parser(), encoded)))
                        .iterator()))
                .build();
    }

    public static SearchOptions decodeOptions(SearchOptionsMessage message) {
        return new SearchOptions(
                message.getMaxFaults(),
                message.getMaxCrashes(),
                message.getSeedsList().stream().toList(),
                RequestTable.decodeRequests(upgradeOptions(message).getRequestTable()),
                new FaultFilter(
                        message.getFaultKindsList().stream()
                                .map(FaultKind::parse)
                                .toList(),
                        message.getIncludeList(),
                        message.getExcludeList(),
                        message.getGivenList()),
                SearchOptions.Mode.valueOf(message.getMode()),
                SearchOptions.Packing.valueOf(message.getPacking()),
                message.getConfirmCount(),
                message.getAuditCount(),
                message.getClassByList().stream().toList(),
                message.getWarmStartList().stream()
                        .map(SolverCodec::decodeExperiment)
                        .toList(),
                message.getWorkerCount(),
                List.copyOf(message.getWarmProbesList()),
                message.getAuditBudgetMs(),
                message.getAvoidsProbes(),
                message.getWarmLineage().isEmpty() ? null : message.getWarmLineage());
    }

    public static TaskMessage encodeTask(Task task) {
        TaskMessage.Builder builder = TaskMessage.newBuilder()
                .setId(task.id())
                .setPriority(task.priority())
                .setLineageVersion(task.lineageVersion());
        if (task instanceof Task.Run run) {
            builder.setRun(encodeRun(run));
        } else {
            builder.setJob(((Task.Solve) task).job());
        }
        return builder.build();
    }

    public static TaskMessage.Run encodeRun(Task.Run run) {
        return TaskMessage.Run.newBuilder()
                .setExperiment(encodeExperiment(run.experiment()))
                .setPurposeValue(run.purpose().ordinal())
                .setFreshTarget(run.freshTarget())
                .setPlanDigest(run.planDigest())
                .build();
    }

    public static Task decodeTask(TaskMessage message) {
        if (!message.hasRun()) {
            return new Task.Solve(
                    message.getId(), message.getPriority(), message.getLineageVersion(), message.getJob());
        }
        TaskMessage.Run run = message.getRun();
        return new Task.Run(
                message.getId(),
                message.getPriority(),
                message.getLineageVersion(),
                decodeExperiment(run.getExperiment()),
                PURPOSES[run.getPurposeValue()],
                run.getFreshTarget(),
                run.getPlanDigest());
    }

    public static TaskResultMessage encodeResult(TaskResult result) {
        TaskResultMessage.Builder builder = TaskResultMessage.newBuilder().setTaskId(result.taskId());
        if (result instanceof TaskResult.Ran ran) {
            builder.setRan(TaskResultMessage.Ran.newBuilder()
                    .setJudgement(encodeJudgement(ran.judgement()))
                    .setObservation(ran.observation())
                    .setElapsedMs(ran.elapsedMs())
                    .setPlanDigest(ran.planDigest())
                    .setPassesWithoutPoints(ran.passesWithoutPoints()));
            if (ran.wholeRun() != null) {
                builder.getRanBuilder()
                        .setWholeRun(encodeExperiment(ran.wholeRun().experiment()))
                        .setWholeRunJudgement(encodeJudgement(ran.wholeRun().judgement()));
            }
            if (ran.profile() != null) {
                builder.getRanBuilder().setProfile(ran.profile().toMessage());
            }
        } else {
            builder.setAnswer(((TaskResult.Solved) result).answer());
        }
        return builder.build();
    }

    public static TaskResult decodeResult(TaskResultMessage message) {
        if (!message.hasRan()) {
            return new TaskResult.Solved(message.getTaskId(), message.getAnswer());
        }
        TaskResultMessage.Ran ran = message.getRan();
        return new TaskResult.Ran(
                message.getTaskId(),
                decodeJudgement(ran.getJudgement()),
                ran.getObservation(),
                ran.getElapsedMs(),
                ran.hasProfile() ? TargetProfile.fromMessage(ran.getProfile()) : null,
                ran.getPlanDigest(),
                ran.hasWholeRun()
                        ? new TaskResult.WholeRun(
                                decodeExperiment(ran.getWholeRun()), decodeJudgement(ran.getWholeRunJudgement()))
                        : null,
                ran.getPassesWithoutPoints());
    }

    public static ExperimentMessage encodeExperiment(Experiment experiment) {
        return ExperimentMessage.newBuilder()
                .setSeed(experiment.seed())
                .setRequest(encodeRequest(experiment.request()))
                .addAllFaultIds(experiment.faults().getIds())
                .setProbeId(experiment.probeId())
                .build();
    }

    public static Experiment decodeExperiment(ExperimentMessage message) {
        return new Experiment(
                message.getSeed(),
                decodeRequest(message.getRequest()),
                FaultSet.parse(message.getFaultIdsList()),
                message.getProbeId());
    }

    public static CountedExperimentMessage encodeCountedExperiment(CountedExperiment counted) {
        return CountedExperimentMessage.newBuilder()
                .setExperiment(encodeExperiment(counted.experiment()))
                .setJudgement(encodeJudgement(counted.judgement()))
                .setPurposeValue(counted.purpose().ordinal())
                .setRound(counted.round())
                .build();
    }

    public static CountedExperiment decodeCountedExperiment(CountedExperimentMessage message) {
        return new CountedExperiment(
                decodeExperiment(message.getExperiment()),
                decodeJudgement(message.getJudgement()),
                PURPOSES[message.getPurposeValue()],
                message.getRound());
    }

    public static FindingMessage encodeFinding(Finding finding) {
        return FindingMessage.newBuilder()
                .setId(finding.id())
                .setCause(encodeCause(finding.cause()))
                .setExperiment(encodeExperiment(finding.experiment()))
                .setRequestIndex(finding.requestIndex())
                .setJudgement(encodeJudgement(finding.judgement()))
                .setFaultSetCount(finding.faultSetCount())
                .setAffectedRequestCount(finding.affectedRequestCount())
                .build();
    }

    public static Finding decodeFinding(FindingMessage message) {
        return new Finding(
                message.getId(),
                decodeCause(message.getCause()),
                decodeExperiment(message.getExperiment()),
                message.getRequestIndex(),
                decodeJudgement(message.getJudgement()),
                message.getFaultSetCount(),
                message.getAffectedRequestCount()
                        + decodeBitSet(message.getAffectedRequests()).cardinality());
    }

    public static ByteString encodeBitSet(BitSet bits) {
        return ByteString.copyFrom(bits.toByteArray());
    }

    public static BitSet decodeBitSet(ByteString bytes) {
        return BitSet.valueOf(bytes.asReadOnlyByteBuffer());
    }

    /** Parses bytes that this program wrote, so that a failure is an internal error. */
    public static <T> T parseMessage(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("malformed message of " + bytes.size() + " bytes", exception);
        }
    }

    public static RequestMessage encodeRequest(Request request) {
        return RequestMessage.newBuilder()
                .addAllKeys(request.attributes().keySet())
                .addAllValues(request.attributes().values())
                .build();
    }

    public static Request decodeRequest(RequestMessage message) {
        Map<String, String> attributes = new TreeMap<>();
        for (int index = 0; index < message.getKeysCount(); index++) {
            attributes.put(message.getKeys(index), message.getValues(index));
        }
        return new Request(attributes);
    }

    public static JudgementMessage encodeJudgement(Judgement judgement) {
        JudgementMessage.Builder builder = JudgementMessage.newBuilder()
                .setOutcomeValue(judgement.outcome().ordinal())
                .setReason(judgement.reason())
                .setEvidenceDigest(judgement.evidenceDigest());
        if (judgement.cause() != null) {
            builder.setCause(encodeCause(judgement.cause()));
        }
        if (judgement.nondeterminism() != null) {
            builder.setNondeterminism(judgement.nondeterminism());
        }
        if (judgement.notes() != null) {
            builder.setNotes(NotesCodec.encodeNotes(judgement.notes()));
        }
        if (judgement.unreachedFaults() != null) {
            builder.getUnreachedFaultsBuilder()
                    .addAllFaultIds(judgement.unreachedFaults().getIds());
        }
        if (judgement.targetVersion() != null) {
            builder.setTargetVersion(judgement.targetVersion());
        }
        return builder.build();
    }

    public static Judgement decodeJudgement(JudgementMessage message) {
        return new Judgement(
                OUTCOMES[message.getOutcomeValue()],
                message.getReason(),
                message.getEvidenceDigest(),
                message.hasCause() ? decodeCause(message.getCause()) : null,
                message.hasTargetVersion() ? message.getTargetVersion() : null,
                message.hasNondeterminism() ? message.getNondeterminism() : null,
                message.hasNotes() ? NotesCodec.decodeNotes(message.getNotes()) : null,
                message.hasUnreachedFaults()
                        ? FaultSet.parse(message.getUnreachedFaults().getFaultIdsList())
                        : null);
    }

    public static CauseMessage encodeCause(Cause cause) {
        CauseMessage.Builder builder = CauseMessage.newBuilder()
                .setKindValue(cause.kind().ordinal())
                .setService(cause.service())
                .setSubject(cause.subject())
                .setMechanism(cause.mechanism())
                .setResult(cause.result())
                .addAllOtherIds(cause.otherIds());
        if (cause.endpoint() != null) {
            builder.setEndpoint(cause.endpoint());
        }
        if (cause.formerId() != null) {
            builder.setFormerId(cause.formerId());
        }
        return builder.build();
    }

    public static Cause decodeCause(CauseMessage message) {
        return new Cause(
                OUTCOMES[message.getKindValue()],
                message.getService(),
                message.hasEndpoint() ? message.getEndpoint() : null,
                message.getSubject(),
                message.getMechanism(),
                message.getResult(),
                message.hasFormerId() ? message.getFormerId() : null,
                List.copyOf(message.getOtherIdsList()));
    }
}
