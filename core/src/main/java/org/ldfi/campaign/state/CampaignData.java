package org.ldfi.campaign.state;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.ExportReply;
import org.ldfi.campaign.proto.ExportSection;
import org.ldfi.campaign.proto.HistoryItem;
import org.ldfi.campaign.proto.PinnedTarget;
import org.ldfi.campaign.proto.ProgressSample;
import org.ldfi.campaign.proto.SectionPage;
import org.ldfi.campaign.transfer.ResultPayloads;
import org.ldfi.model.Judgement;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.solver.FailingSetCodec;
import org.ldfi.solver.InheritedRuns;
import org.ldfi.solver.Search;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.TargetProfile;
import org.ldfi.solver.TaskResult;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.proto.CountedExperimentMessage;
import org.ldfi.solver.proto.ExperimentMessage;
import org.ldfi.solver.proto.TaskResultMessage;
import tools.jackson.databind.json.JsonMapper;

/** The bulk data of one campaign: its definition, the results that rebuild its search, and its export. The
 * append-only export sections grow with each result, so that the end of a large campaign does not stall the log. */
final class CampaignData {
    private static final long NO_TASK_ID = -1;
    private static final int LIST_COUNT = SearchViews.SECTIONS.size() + 3;

    private final ItemList definition;
    private final ItemList history;
    /** One list for each of {@link SearchViews#SECTIONS}. Those that are not append-only are empty until the end. */
    private final List<ItemList> sections;
    /** The pages of another search version's end record, until its last part is applied. */
    private final ItemList stagedPages;

    private CampaignData(List<ItemList> lists) {
        this.definition = lists.get(0);
        this.history = lists.get(1);
        this.sections = lists.subList(2, LIST_COUNT - 1);
        this.stagedPages = lists.get(LIST_COUNT - 1);
    }

    static CampaignData create(BlobPool pool, CampaignDefinition definition) {
        ItemList encodedDefinition = ItemList.of(pool, Stream.of(definition.toByteString()));
        Stream<ItemList> emptyLists = Stream.generate(() -> new ItemList(pool)).limit(LIST_COUNT - 1L);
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
        if (lists.size() < LIST_COUNT) {
            // Formats 1 and 3 have no staged pages.
            lists.add(new ItemList(pool));
        }
        return new CampaignData(lists);
    }

    /** Rewrites the definition in the current format. */
    void upgradeDefinition() {
        ByteString upgraded = Submissions.upgradeDefinition(readDefinition()).toByteString();
        definition.clearItems();
        definition.addItem(upgraded, 0);
        definition.flushTail();
    }

    CampaignDefinition readDefinition() {
        return SolverCodec.parseMessage(CampaignDefinition.parser(), readEncodedDefinition());
    }

    ByteString readEncodedDefinition() {
        return definition.streamItems().findFirst().orElseThrow();
    }

    void addResult(TaskResultMessage result, boolean isCompressed) {
        addResult(result, isCompressed, 0);
    }

    /** @param experimentKey the result of {@link TaskReports#computeUnansweredKey} */
    void addResult(TaskResultMessage result, boolean isCompressed, long experimentKey) {
        history.addItem(
                HistoryItem.newBuilder()
                        .setResult(result)
                        .setIsCompressed(isCompressed)
                        .setExperimentKey(experimentKey)
                        .build()
                        .toByteString(),
                result.getTaskId());
    }

    /** Records the experiments, the failing sets and the lineage that {@code search} has gained since the last call. */
    void extendAppendOnlySections(Search search) {
        extendExperiments(search);
        extendSection(ExportSection.EXPORT_SECTION_FAILING_SETS, search, List.of());
        extendSection(ExportSection.EXPORT_SECTION_LINEAGE_DELTAS, search, List.of());
    }

    void extendExperiments(Search search) {
        extendSection(ExportSection.EXPORT_SECTION_EXPERIMENTS, search, List.of());
    }

    int getExperimentCount() {
        return getSection(ExportSection.EXPORT_SECTION_EXPERIMENTS).getItemCount();
    }

    /**
     * Deletes the history, the failing sets and the lineage, which belong to one search version. The experiments stay and, with
     * {@code keepsRuns}, so do the {@link InheritedRuns}.
     */
    void discardHistory(boolean keepsRuns) {
        int keptCount =
                keepsRuns ? InheritedRuns.countGuardedRuns(streamRunItems().map(CampaignData::decodeInheritedRun)) : 0;
        List<HistoryItem> keptItems = streamRunItems().limit(keptCount).toList();
        history.clearItems();
        keptItems.forEach(item -> history.addItem(item.toByteString(), NO_TASK_ID));
        stagedPages.clearItems();
        getSection(ExportSection.EXPORT_SECTION_FAILING_SETS).clearItems();
        getSection(ExportSection.EXPORT_SECTION_LINEAGE_DELTAS).clearItems();
    }

    /**
     * Deletes the experiments on real services, and returns their number. ldfi's own proxy injects their faults, so the
     * same fault set is another experiment in another version.
     */
    int discardServiceExperiments() {
        boolean holdsServices = holdsServices(readDefinition().getTarget());
        return getSection(ExportSection.EXPORT_SECTION_EXPERIMENTS)
                .removeItems(item -> holdsServices
                        || SolverCodec.parseMessage(CountedExperimentMessage.parser(), item)
                                .getJudgement()
                                .hasNotes());
    }

    /** Returns whether a pass of {@code experiment} is counted. */
    boolean hasPass(ExperimentMessage experiment) {
        return getSection(ExportSection.EXPORT_SECTION_EXPERIMENTS)
                .streamItems()
                .map(item -> SolverCodec.parseMessage(CountedExperimentMessage.parser(), item))
                .anyMatch(counted ->
                        counted.getExperiment().equals(experiment) && TargetChecks.isPass(counted.getJudgement()));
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

    void addDelayedTask(long taskId) {
        history.addItem(
                HistoryItem.newBuilder().setDelayedTaskId(taskId).build().toByteString(), NO_TASK_ID);
    }

    /** Returns the first result of a task that has one. */
    TaskResultMessage findResult(long taskId) {
        return SolverCodec.parseMessage(HistoryItem.parser(), history.findItem(taskId))
                .getResult();
    }

    /** Streams the judgement of each run in the history. */
    Stream<Judgement> streamJudgements() {
        return streamRuns()
                .map(result -> SolverCodec.decodeJudgement(result.getRan().getJudgement()));
    }

    /** Counts the results without an answer in the history by their experiment's key, which is 0 before format 7. */
    Map<Long, Long> countUnansweredRuns() {
        return streamHistory()
                .filter(item -> TaskReports.isUnanswered(item.getResult()))
                .collect(Collectors.groupingBy(HistoryItem::getExperimentKey, Collectors.counting()));
    }

    /** Streams the answer of each solver job in the history. */
    Stream<ByteString> streamAnswers() {
        return streamHistory()
                .filter(item -> item.getResult().hasAnswer())
                .map(item -> ((TaskResult.Solved) ResultPayloads.decodeResult(item.getResult(), item.getIsCompressed()))
                        .answer());
    }

    /** Returns whether the history holds the profile of a target with structured evidence. */
    boolean hasStructuredEvidence() {
        return streamRuns()
                .anyMatch(result -> result.getRan()
                        .getProfile()
                        .getEvidenceKind()
                        .equals(TargetProfile.EvidenceKind.STRUCTURED.name()));
    }

    private Stream<TaskResultMessage> streamRuns() {
        return streamHistory().map(HistoryItem::getResult).filter(TaskResultMessage::hasRan);
    }

    /** Streams the inherited runs and then those of the history's own version, all as inherited ones. */
    private Stream<HistoryItem> streamRunItems() {
        return streamHistory()
                .map(item -> item.hasResult()
                        ? item.toBuilder().setInheritedResult(item.getResult()).build()
                        : item)
                .filter(item -> item.getInheritedResult().hasRan());
    }

    private Stream<HistoryItem> streamHistory() {
        return history.streamItems().map(item -> SolverCodec.parseMessage(HistoryItem.parser(), item));
    }

    private static TaskResult.Ran decodeInheritedRun(HistoryItem item) {
        return (TaskResult.Ran) ResultPayloads.decodeResult(item.getInheritedResult(), item.getIsCompressed());
    }

    /** Starts the replay of the history, whose first item after the inherited runs sets the budget. */
    HistoryReplay startReplay(int inheritedCount) {
        Stream<TaskResult.Ran> inheritedRuns =
                streamHistory().takeWhile(HistoryItem::hasInheritedResult).map(CampaignData::decodeInheritedRun);
        return startReplay(createSearch(inheritedCount, inheritedRuns));
    }

    /** Starts the replay of the history on a search that {@link #createSearch} has returned. */
    HistoryReplay startReplay(Search search) {
        return new HistoryReplay(search, history.streamItems().iterator());
    }

    /** Returns a search without a budget that has inherited the first {@code inheritedCount} experiments. */
    Search createSearch(int inheritedCount, Stream<TaskResult.Ran> inheritedRuns) {
        Stream<CountedExperiment> inherited = getSection(ExportSection.EXPORT_SECTION_EXPERIMENTS)
                .streamItems()
                .limit(inheritedCount)
                .map(item -> SolverCodec.decodeCountedExperiment(
                        SolverCodec.parseMessage(CountedExperimentMessage.parser(), item)));
        return createSearch(readDefinition(), inherited, inheritedRuns);
    }

    static Search createSearch(
            CampaignDefinition definition, Stream<CountedExperiment> inherited, Stream<TaskResult.Ran> inheritedRuns) {
        return new Search(
                SolverCodec.decodeOptions(definition.getSearchOptions()),
                0,
                inherited,
                inheritedRuns,
                definition.getTarget().getIsSelfContained());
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

    /** As {@link #archiveSections}, for a campaign whose lineage belongs to another search version. {@code deltas} replace it. */
    void archiveWithoutLineage(
            Search search, FailingSetDiagram failingSets, List<ByteString> deltas, List<ProgressSample> progress) {
        extendExperiments(search);
        extendSection(ExportSection.EXPORT_SECTION_PROGRESS, search, progress);
        getSection(ExportSection.EXPORT_SECTION_FAILING_SETS).clearItems();
        getSection(ExportSection.EXPORT_SECTION_LINEAGE_DELTAS).clearItems();
        deltas.forEach(
                delta -> getSection(ExportSection.EXPORT_SECTION_LINEAGE_DELTAS).addItem(delta, 0));
        FailingSetCodec.encodeItems(failingSets)
                .forEachOrdered(item ->
                        getSection(ExportSection.EXPORT_SECTION_FAILING_SETS).addItem(item, 0));
        getLists().forEach(ItemList::flushTail);
    }

    void stagePage(SectionPage page) {
        stagedPages.addItem(page.toByteString(), 0);
    }

    void discardStagedPages() {
        stagedPages.clearItems();
    }

    /** Replaces the export with the staged pages, of which a repeated append or a new leader may have logged copies. */
    void adoptStagedPages(boolean keepsHistory) {
        if (!keepsHistory) {
            history.clearItems();
        }
        sections.forEach(ItemList::clearItems);
        stagedPages.streamItems().forEachOrdered(encoded -> {
            SectionPage page = SolverCodec.parseMessage(SectionPage.parser(), encoded);
            ItemList section = getSection(page.getSection());
            page.getItemsList().stream()
                    .skip(section.getItemCount() - page.getOffset())
                    .forEachOrdered(item -> section.addItem(item, 0));
        });
        stagedPages.clearItems();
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
        return Stream.of(List.of(definition, history), sections, List.of(stagedPages))
                .flatMap(List::stream)
                .toList();
    }

    private ItemList getSection(ExportSection section) {
        return sections.get(SearchViews.SECTIONS.indexOf(section));
    }

    private void extendSection(ExportSection section, Search search, List<ProgressSample> progress) {
        ItemList list = getSection(section);
        SearchViews.streamSection(search, progress, section, list.getItemCount())
                .forEachOrdered(item -> list.addItem(item, 0));
    }

    /** Release 0.1.0 gave the results of services no notes, so only a specification identifies them. */
    private static boolean holdsServices(PinnedTarget target) {
        return !target.getIsSelfContained()
                && !target.getSpecification().isEmpty()
                && JsonMapper.shared()
                        .readTree(target.getSpecification())
                        .path("type")
                        .asString("")
                        .equals("http-services");
    }
}
