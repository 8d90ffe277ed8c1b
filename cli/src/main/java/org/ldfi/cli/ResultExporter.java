package org.ldfi.cli;

import static org.ldfi.campaign.proto.StopReason.STOP_REASON_NONE;
import static org.ldfi.campaign.proto.Verdict.VERDICT_INCOMPLETE;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.CampaignChangedException;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.CoverageCodec;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.CoverageMessage;
import org.ldfi.campaign.proto.ProgressSample;
import org.ldfi.mesh.CampaignPart;
import org.ldfi.mesh.UnreachedSteps;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Judgement;
import org.ldfi.model.OfferedKinds;
import org.ldfi.model.ScopeLimit;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignDirectoryWriter;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.ExperimentRecord;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.StopReason;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.store.Verdict;
import org.ldfi.report.text.Formats;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.solver.Finding;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.diagram.SetLabel;
import org.ldfi.targets.TargetSpec;

/** Copies a campaign from its coordinator to its output directory. */
final class ResultExporter {
    private static final int MAX_ATTEMPT_COUNT = 10;
    private static final ScopeLimit VERSION_LIMIT = new ScopeLimit(
            "unversioned-inputs",
            "",
            "changes that the target's version or build_id does not reflect, during the campaign or before a resume");

    private final CampaignStatus status;
    private final CampaignSummary summary;
    private final SearchOptions options;
    private final String targetSpec;
    private final Path path;
    private final boolean isIncomplete;
    private final List<Finding> findings;
    private final RemainingWork remainingWork;
    private final UnconfirmedFailures unconfirmedFailures;

    private boolean hasRealTimeRun;
    private long auditedSetCount;
    private long runSetCount;
    private long predictedSetCount;

    private ResultExporter(CampaignStatus status, FailingSetDiagram failingSets, CampaignDirectoryWriter writer) {
        this.status = status;
        this.summary = status.getSummary();
        this.isIncomplete = getVerdict(summary) == Verdict.INCOMPLETE;
        this.findings = Finding.countSets(CampaignClient.decodeFindings(status), failingSets);
        this.remainingWork = new RemainingWork(summary);
        this.options = writer.getManifest().options();
        this.targetSpec = writer.getManifest().targetSpec();
        this.path = writer.getDirectory().getPath();
        this.unconfirmedFailures = new UnconfirmedFailures(status, options, failingSets);
    }

    /** A late result or coverage gap can change a campaign that has ended. The export then starts again, with its new status. */
    static void exportResult(CampaignClient client, CampaignStatus status, CampaignDirectoryWriter writer) {
        CampaignStatus latest = status;
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                exportRevision(client, latest, writer);
                return;
            } catch (CampaignChangedException e) {
                latest = client.getStatus(status.getSummary().getCampaignId());
                if (!CampaignClient.hasEnded(latest) || attemptCount == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }

    private static void exportRevision(CampaignClient client, CampaignStatus status, CampaignDirectoryWriter writer) {
        if (!CampaignClient.hasEnded(status)) {
            exportStatus(
                    status, sink -> client.exportExperiments(status.getSummary().getCampaignId(), sink), writer);
            return;
        }
        // The release that ended this campaign exported it with the failing sets that a reconstruction lacks.
        if (status.getIsReconstructed() && holdsEnd(writer.getDirectory(), status)) {
            return;
        }
        long campaignId = status.getSummary().getCampaignId();
        List<ByteString> deltas = new ArrayList<>();
        client.exportLineageDeltas(campaignId, deltas::add);
        Stream<CountedExperiment> experiments = createStream(sink -> client.exportExperiments(campaignId, sink));
        FailingSetDiagram failingSets = Finding.addRepresentatives(
                CampaignClient.decodeFindings(status),
                client.exportFailingSets(campaignId),
                writer.getManifest().options().filter());
        ResultExporter exporter = new ResultExporter(status, failingSets, writer);
        for (String faultId : exporter.options.filter().given()) {
            failingSets = failingSets.withFault(Fault.parse(faultId));
        }
        failingSets.countSets(exporter::countFailingSets);
        writer.writeResult(experiments.map(exporter::countExperiment), failingSets, deltas, () -> {
            CampaignResult result = exporter.createResult(client.exportProgress(campaignId));
            client.checkUnchanged(status);
            return result;
        });
    }

    private static boolean holdsEnd(CampaignDirectory directory, CampaignStatus status) {
        if (!directory.hasResult()) {
            return false;
        }
        CampaignResult stored = directory.readResult();
        return stored.stopReason() == getStopReason(status.getSummary())
                && stored.experimentCount() >= status.getSummary().getExperimentCount()
                && stored.findings().size() >= status.getFindingsCount();
    }

    /**
     * Writes an incomplete result that holds only what {@code status} does, and the unconfirmed failures among {@code experiments}. It
     * stores no experiments, failing sets or lineage, so it supports no count and no complete size.
     */
    static void exportStatus(
            CampaignStatus status, Consumer<Consumer<CountedExperiment>> experiments, CampaignDirectoryWriter writer) {
        CampaignStatus.Builder partial = status.toBuilder();
        partial.getSummaryBuilder()
                .setVerdict(VERDICT_INCOMPLETE)
                .clearCompleteUpTo()
                .clearExperimentCount();
        ResultExporter exporter = new ResultExporter(partial.build(), FailingSetDiagram.NO_SETS, writer);
        experiments.accept(exporter.unconfirmedFailures::addExperiment);
        writer.writeResult(
                Stream.empty(), FailingSetDiagram.NO_SETS, List.of(), () -> exporter.createResult(List.of()));
    }

    /** Returns a stream that buffers nothing: its terminal operation calls {@code producer}. */
    private static <T> Stream<T> createStream(Consumer<Consumer<T>> producer) {
        return Stream.of(producer).mapMulti(Consumer::accept);
    }

    private ExperimentRecord countExperiment(CountedExperiment counted) {
        Experiment experiment = options.filter().addGivenFaults(counted.experiment());
        Judgement judgement = counted.judgement();

        remainingWork.countExperiment(counted.experiment());
        if (isIncomplete) {
            unconfirmedFailures.addExperiment(counted);
        }
        hasRealTimeRun |= judgement.isRealTime();
        auditedSetCount += counted.purpose() == Purpose.AUDIT ? 1 : 0;
        return new ExperimentRecord(
                experiment.seed(),
                experiment.request(),
                experiment.faults(),
                judgement.outcome(),
                judgement.reason(),
                counted.purpose(),
                counted.round(),
                StoreJson.formatDigest(judgement.evidenceDigest()),
                experiment.probeId());
    }

    private void countFailingSets(SetLabel label, int size, long count) {
        if (label.predicted()) {
            predictedSetCount += count;
        } else {
            runSetCount += count;
        }
    }

    private CampaignResult createResult(List<ProgressSample> progress) {
        Verdict verdict = getVerdict(summary);
        CampaignResult.Scope scope = createScope();

        List<String> notices = new ArrayList<>(status.getNoticesList());
        if (!summary.getStopMessage().isEmpty() && !notices.contains(summary.getStopMessage())) {
            notices.add(summary.getStopMessage());
        }
        if (isIncomplete && scope.search().equals("whole-run")) {
            notices.addAll(remainingWork.listNotices(options.maxFaults()));
        }
        CoverageMessage coverage = status.getCoverage();
        return new CampaignResult(
                verdict,
                options.maxFaults(),
                summary.hasCompleteUpTo() && !status.getIsReconstructed() ? summary.getCompleteUpTo() : null,
                getStopReason(summary),
                scope,
                summary.getExperimentCount(),
                summary.getRoundCount(),
                summary.getRequestClassCount(),
                new CampaignResult.SetCounts(runSetCount, predictedSetCount, auditedSetCount),
                Instant.ofEpochMilli(summary.getSubmittedAtEpochMs()),
                summary.getElapsedMs(),
                status.getPromisesList(),
                notices,
                coverage.getOpenGapsList().stream()
                        .map(CoverageCodec::decodeGap)
                        .toList(),
                coverage.getWaivedGapsList().stream()
                        .map(gap -> new CampaignResult.WaivedGap(CoverageCodec.decodeGap(gap), gap.getWaiverReason()))
                        .toList(),
                Stream.concat(
                                Stream.concat(
                                        findMesh().flatMap(mesh -> MeshFile.findImportLimit(mesh.text())).stream(),
                                        listTargetLimits().stream()),
                                coverage.getLimitsList().stream().map(CoverageCodec::decodeLimit))
                        .toList(),
                findings.stream().map(this::convertFinding).toList(),
                isIncomplete ? unconfirmedFailures.listFailures() : List.of(),
                progress.stream().map(ResultExporter::convertSample).toList());
    }

    /** Returns the verdict of a campaign that has ended. */
    static Verdict getVerdict(CampaignSummary summary) {
        return Verdict.valueOf(summary.getVerdict().name().substring("VERDICT_".length()));
    }

    static StopReason getStopReason(CampaignSummary summary) {
        return summary.getStopReason() == STOP_REASON_NONE
                ? StopReason.STILL_RUNNING
                : StopReason.valueOf(summary.getStopReason().name().substring("STOP_REASON_".length()));
    }

    private CampaignResult.Scope createScope() {
        List<FaultKind> kinds = options.filter().kinds();
        OfferedKinds offered = targetSpec.isEmpty()
                ? (hasRealTimeRun ? OfferedKinds.PROXIED : OfferedKinds.EMULATED)
                : TargetSpec.fromJson(targetSpec).getOfferedKinds();
        return new CampaignResult.Scope(
                summary.getTargetName(),
                summary.getTargetDigest(),
                summary.getTargetVersion().isEmpty() ? null : summary.getTargetVersion(),
                options.seeds(),
                options.requests().size(),
                kinds.stream().map(FaultKind::getLabel).toList(),
                offered.kinds().stream()
                        .filter(kind -> !kinds.contains(kind))
                        .map(FaultKind::getLabel)
                        .toList(),
                options.filter().include(),
                options.filter().exclude(),
                options.maxCrashes(),
                options.classBy(),
                StoreJson.toLabel(SearchOptions.Mode.valueOf(summary.getSearchMode())),
                findUnreachedSteps(),
                options.filter().given());
    }

    private Optional<TargetSpec.MeshText> findMesh() {
        return !targetSpec.isEmpty() && TargetSpec.fromJson(targetSpec) instanceof TargetSpec.MeshText mesh
                ? Optional.of(mesh)
                : Optional.empty();
    }

    private @Nullable List<String> findUnreachedSteps() {
        return findMesh()
                .map(mesh -> UnreachedSteps.describeSteps(mesh.parseMesh(), options.requests()))
                .orElse(null);
    }

    private List<ScopeLimit> listTargetLimits() {
        return findMesh()
                .map(mesh -> mesh.parseDocument()
                        .listLimits(List.of(new CampaignPart(
                                mesh.parseMesh(), "", options.filter(), options.maxFaults(), options.maxCrashes()))))
                .orElse(summary.getTargetVersion().isEmpty() ? List.of() : List.of(VERSION_LIMIT));
    }

    private FindingRecord convertFinding(Finding finding) {
        int affectedRequestCount = finding.affectedRequestCount();
        return new FindingRecord(
                finding.id(),
                finding.judgement().outcome(),
                finding.judgement().reason(),
                finding.cause(),
                options.filter().addGivenFaults(finding.experiment()).faults(),
                finding.experiment().seed(),
                finding.experiment().request(),
                finding.requestIndex(),
                finding.faultSetCount(),
                affectedRequestCount,
                (double) affectedRequestCount / options.requests().size(),
                StoreJson.formatDigest(finding.judgement().evidenceDigest()),
                Formats.formatReplayCommand(path, finding.id()));
    }

    private static CampaignResult.ProgressSample convertSample(ProgressSample sample) {
        return new CampaignResult.ProgressSample(
                sample.getElapsedMs(),
                sample.hasCompleteUpTo() ? sample.getCompleteUpTo() : null,
                sample.getPendingCandidateCount(),
                sample.getExperimentCount(),
                sample.getConfirmedFindingCount());
    }
}
