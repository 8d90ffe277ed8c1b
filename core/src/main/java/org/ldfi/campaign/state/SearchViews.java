package org.ldfi.campaign.state;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.proto.CampaignRecord;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.ExportReply;
import org.ldfi.campaign.proto.ExportSection;
import org.ldfi.campaign.proto.ProgressSample;
import org.ldfi.model.InputException;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchProgress;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Task;

/** Encodes the state of a search for clients. */
final class SearchViews {
    static final List<ExportSection> SECTIONS = List.of(
            ExportSection.EXPORT_SECTION_EXPERIMENTS,
            ExportSection.EXPORT_SECTION_FAILING_SETS,
            ExportSection.EXPORT_SECTION_LINEAGE_DELTAS,
            ExportSection.EXPORT_SECTION_FINDINGS,
            ExportSection.EXPORT_SECTION_PROGRESS,
            ExportSection.EXPORT_SECTION_REQUEST_CLASSES);

    private SearchViews() {}

    static boolean isAppendOnly(ExportSection section) {
        return section == ExportSection.EXPORT_SECTION_EXPERIMENTS
                || section == ExportSection.EXPORT_SECTION_FAILING_SETS
                || section == ExportSection.EXPORT_SECTION_LINEAGE_DELTAS;
    }

    static void fillStatus(CampaignStatus.Builder status, Search search) {
        SearchProgress progress = search.getProgress();
        long openJobCount = search.getOpenTasks().stream()
                .filter(Task.Solve.class::isInstance)
                .count();
        status.getSummaryBuilder()
                .setExperimentCount(progress.experimentCount())
                .setRoundCount(progress.roundCount())
                .setRequestClassCount(progress.requestClassCount())
                .setConfirmedFindingCount(progress.findingCount())
                .setPendingCandidateCount(progress.pendingCandidateCount())
                .setFailingSetNodeCount(progress.failingSetNodeCount())
                .setCurrentSize(progress.currentSize())
                .setOpenExperimentCount(progress.openTaskCount() - openJobCount)
                .setOpenSolverJobCount(openJobCount)
                .setLineageVersion(search.getLineageVersion())
                .setSearchMode(search.getMode().name());
        search.getProofProgress()
                .ifPresent(proof -> status.getSummaryBuilder()
                        .setProofDecidedShare(proof.decidedShare())
                        .setProofFinishedJobCount(proof.finishedJobCount())
                        .setProofRemainingJobCount(proof.remainingJobCount())
                        .setProofService(proof.service())
                        .setProofCounter(proof.counter()));
        status.clearFindings()
                .addAllFindings(streamFindings(search).toList())
                .clearNotices()
                .addAllNotices(search.getNotices())
                .clearPromises()
                .addAllPromises(search.getPromises());
    }

    /** Returns a page of an export section. {@code search} is null if the campaign has ended. */
    static ExportReply readPage(
            CampaignData data,
            @Nullable Search search,
            CampaignRecord.Builder record,
            ExportSection section,
            long offset) {
        if (!SECTIONS.contains(section) || offset < 0) {
            throw new InputException("cannot export section " + section + " from offset " + offset);
        }
        if (isAppendOnly(section)) {
            return data.readPage(section, offset).build();
        }
        if (search == null) {
            return data.readPage(section, offset)
                    .setRevision(record.getEndCount())
                    .build();
        }
        // The items may change before the next request, so they all go in one reply.
        Stream<ByteString> items = streamSection(search, record.getProgressList(), section, 0);
        return ExportReply.newBuilder()
                .addAllItems(items.skip(offset).toList())
                .setLast(true)
                .build();
    }

    /** Streams the items of {@code section} from {@code offset} on. */
    static Stream<ByteString> streamSection(
            Search search, List<ProgressSample> progress, ExportSection section, int offset) {

        return switch (section) {
            case EXPORT_SECTION_EXPERIMENTS ->
                search.streamExperiments(offset)
                        .map(experiment ->
                                SolverCodec.encodeCountedExperiment(experiment).toByteString());
            case EXPORT_SECTION_LINEAGE_DELTAS -> search.getDeltas(offset, search.getLineageVersion()).stream();
            case EXPORT_SECTION_FAILING_SETS -> search.getFailingSetItems(offset).stream();
            case EXPORT_SECTION_FINDINGS -> streamFindings(search).skip(offset);
            case EXPORT_SECTION_PROGRESS -> progress.stream().skip(offset).map(ProgressSample::toByteString);
            // No client reads it. It remains because a snapshot identifies the sections by their positions.
            case EXPORT_SECTION_REQUEST_CLASSES -> Stream.empty();
            default -> throw new IllegalArgumentException("unknown export section " + section);
        };
    }

    private static Stream<ByteString> streamFindings(Search search) {
        return search.getFindings().stream()
                .map(finding -> SolverCodec.encodeFinding(finding).toByteString());
    }
}
