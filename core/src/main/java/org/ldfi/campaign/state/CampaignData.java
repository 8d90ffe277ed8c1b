package org.ldfi.campaign.state;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.ExportReply;
import org.ldfi.campaign.proto.ExportSection;
import org.ldfi.campaign.proto.HistoryItem;
import org.ldfi.campaign.proto.PinnedTarget;
import org.ldfi.campaign.proto.ProgressSample;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.solver.Search;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.proto.CountedExperimentMessage;
import org.ldfi.solver.proto.JudgementMessage;
import org.ldfi.solver.proto.TaskResultMessage;
import tools.jackson.databind.json.JsonMapper;

/** The bulk data of one campaign: its definition, the results that rebuild its search, and its export. The
 * append-only export sections grow with each result, so that the end of a large campaign does not stall the log. */
final class CampaignData {
    private static final long NO_TASK_ID = -1;

    private final ItemList definition;
    private final ItemList history;
    /** One list for each of {@link SearchViews#SECTIONS}. Those that are not append-only are empty until the end. */
    private final List<ItemList> sections;

    private CampaignData(List<ItemList> lists) {
        this.definition = lists.get(0);
        this.history = lists.get(1);
        this.sections = lists.subList(2, lists.size());
    }

    static CampaignData create(BlobPool pool, CampaignDefinition definition) {
        ItemList encodedDefinition = ItemList.of(pool, Stream.of(definition.toByteString()));
        Stream<ItemList> emptyLists = Stream.generate(() -> new ItemList(pool)).limit(1L + SearchViews.SECTIONS.size());
        CampaignData data = new CampaignData(
                Stream.concat(Stream.of(encodedDefinition), emptyLists).toList());
        data.addBudgetChange(definition.getMaxExperiments());
        return data;
    }

    static CampaignData readFrom(BlobPool pool, InputStream input, List<Integer> chunkCounts) throws IOException {
        List<ItemList> lists = new ArrayList<>();
        for (int chunkCount : chunkCounts) {
            lists.add(ItemList.readFrom(pool, input, chunkCount));
        }
        return new CampaignData(lists);
    }

    CampaignDefinition readDefinition() {
        return SolverCodec.parseMessage(CampaignDefinition.parser(), readEncodedDefinition());
    }

    ByteString readEncodedDefinition() {
        return definition.streamItems().findFirst().orElseThrow();
    }

    void addResult(TaskResultMessage result, boolean isCompressed) {
        history.addItem(
                HistoryItem.newBuilder()
                        .setResult(result)
                        .setIsCompressed(isCompressed)
                        .build()
                        .toByteString(),
                result.getTaskId());
    }

    /** Records the experiments and the lineage that {@code search} has gained since the last call. */
    void extendAppendOnlySections(Search search) {
        extendSection(ExportSection.EXPORT_SECTION_EXPERIMENTS, search, List.of());
        extendSection(ExportSection.EXPORT_SECTION_LINEAGE_DELTAS, search, List.of());
    }

    int getExperimentCount() {
        return getSection(ExportSection.EXPORT_SECTION_EXPERIMENTS).getItemCount();
    }

    /** Deletes the history and the lineage, which belong to one search version. The experiments stay. */
    void discardHistory() {
        history.clearItems();
        getSection(ExportSection.EXPORT_SECTION_LINEAGE_DELTAS).clearItems();
    }

    /**
     * Deletes the experiments on real services, and returns their number. ldfi's own proxy injects their faults, so the
     * same fault set is another experiment in another version. Release 0.1.0 gave such results no notes, and no version.
     */
    int discardServiceExperiments() {
        boolean mayBeServices = mayBeServices(readDefinition().getTarget());
        return getSection(ExportSection.EXPORT_SECTION_EXPERIMENTS).removeItems(item -> {
            JudgementMessage judgement = SolverCodec.parseMessage(CountedExperimentMessage.parser(), item)
                    .getJudgement();
            return judgement.hasNotes() || (mayBeServices && !judgement.hasTargetVersion());
        });
    }

    void addBudgetChange(long maxExperiments) {
        history.addItem(
                HistoryItem.newBuilder()
                        .setMaxExperiments(maxExperiments)
                        .build()
                        .toByteString(),
                NO_TASK_ID);
    }

    void addWorkerShare(int workerCount) {
        history.addItem(
                HistoryItem.newBuilder().setWorkerShare(workerCount).build().toByteString(), NO_TASK_ID);
    }

    /** Returns the first result of a task that has one. */
    TaskResultMessage findResult(long taskId) {
        return SolverCodec.parseMessage(HistoryItem.parser(), history.findItem(taskId))
                .getResult();
    }

    /**
     * Starts a search that has inherited the first {@code inheritedCount} experiments. The history's first item sets the
     * budget.
     */
    HistoryReplay startReplay(int inheritedCount) {
        Stream<CountedExperiment> inherited = getSection(ExportSection.EXPORT_SECTION_EXPERIMENTS)
                .streamItems()
                .limit(inheritedCount)
                .map(item -> SolverCodec.decodeCountedExperiment(
                        SolverCodec.parseMessage(CountedExperimentMessage.parser(), item)));
        Search search = new Search(SolverCodec.decodeOptions(readDefinition().getSearchOptions()), 0, inherited);
        return new HistoryReplay(search, history.streamItems().iterator());
    }

    long getHistoryBytes() {
        return history.getByteCount();
    }

    /** Converts a budget, where 0 means unlimited. */
    static long toLimit(long budget) {
        return budget == 0 ? Long.MAX_VALUE : budget;
    }

    /** Completes the export sections, and moves everything off the heap. */
    void archiveSections(Search search, List<ProgressSample> progress) {
        SearchViews.SECTIONS.forEach(section -> extendSection(section, search, progress));
        getLists().forEach(ItemList::flushTail);
    }

    /** Returns a page of an ended campaign's section, or of an append-only section at any time. */
    ExportReply.Builder readPage(ExportSection section, long offset) {
        return getSection(section).readPage(offset);
    }

    /** Empties the sections that only an ended campaign has, and returns the progress history that they held. */
    List<ProgressSample> reopenSections() {
        List<ProgressSample> progress = getSection(ExportSection.EXPORT_SECTION_PROGRESS)
                .streamItems()
                .map(item -> SolverCodec.parseMessage(ProgressSample.parser(), item))
                .toList();
        for (ExportSection section : SearchViews.SECTIONS) {
            if (!SearchViews.isAppendOnly(section)) {
                getSection(section).clearItems();
            }
        }
        return progress;
    }

    /** Returns every list, in the order that {@link #readFrom} expects. */
    List<ItemList> getLists() {
        return Stream.concat(Stream.of(definition, history), sections.stream()).toList();
    }

    private ItemList getSection(ExportSection section) {
        return sections.get(SearchViews.SECTIONS.indexOf(section));
    }

    private void extendSection(ExportSection section, Search search, List<ProgressSample> progress) {
        ItemList list = getSection(section);
        SearchViews.streamSection(search, progress, section, list.getItemCount())
                .forEachOrdered(item -> list.addItem(item, 0));
    }

    /** Only the workers know what a registered target is. */
    private static boolean mayBeServices(PinnedTarget target) {
        return !target.getIsSelfContained()
                && (target.getSpecification().isEmpty()
                        || JsonMapper.shared()
                                .readTree(target.getSpecification())
                                .path("type")
                                .asString("")
                                .equals("http-services"));
    }
}
