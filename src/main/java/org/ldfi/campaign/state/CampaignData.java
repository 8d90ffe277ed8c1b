package org.ldfi.campaign.state;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.ExportReply;
import org.ldfi.campaign.proto.ExportSection;
import org.ldfi.campaign.proto.HistoryItem;
import org.ldfi.campaign.proto.ProgressSample;
import org.ldfi.solver.Search;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.proto.TaskResultMessage;

/** The bulk data of one campaign: its definition, the results that rebuild its search, and its final export. */
final class CampaignData {
    private final BlobPool pool;
    private final ItemList definition;
    private final ItemList history;
    /** One list for each of {@link SearchViews#SECTIONS}; empty while the campaign runs. */
    private final List<ItemList> sections;

    private CampaignData(BlobPool pool, List<ItemList> lists) {
        this.pool = pool;
        this.definition = lists.get(0);
        this.history = lists.get(1);
        this.sections = new ArrayList<>(lists.subList(2, lists.size()));
    }

    static CampaignData create(BlobPool pool, CampaignDefinition definition) {
        return new CampaignData(
                pool, List.of(ItemList.of(pool, Stream.of(definition.toByteString())), new ItemList(pool)));
    }

    static CampaignData readFrom(BlobPool pool, InputStream input, List<Integer> chunkCounts) throws IOException {
        List<ItemList> lists = new ArrayList<>();
        for (int chunkCount : chunkCounts) {
            lists.add(ItemList.readFrom(pool, input, chunkCount));
        }
        return new CampaignData(pool, lists);
    }

    CampaignDefinition readDefinition() {
        return SolverCodec.parseMessage(
                CampaignDefinition.parser(),
                definition.streamItems().findFirst().orElseThrow());
    }

    void addResult(TaskResultMessage result) {
        history.addItem(HistoryItem.newBuilder().setResult(result).build().toByteString(), result.getTaskId());
    }

    void addBudgetChange(long maxExperiments) {
        history.addItem(
                HistoryItem.newBuilder()
                        .setMaxExperiments(maxExperiments)
                        .build()
                        .toByteString(),
                0);
    }

    /** Returns the first result of a task that has one. */
    TaskResultMessage findResult(long taskId) {
        return history.streamItemsNear(taskId)
                .map(item -> SolverCodec.parseMessage(HistoryItem.parser(), item))
                .filter(item -> item.hasResult() && item.getResult().getTaskId() == taskId)
                .findFirst()
                .orElseThrow()
                .getResult();
    }

    /** Returns a new search with the whole history applied. */
    Search replaySearch(CampaignDefinition campaignDefinition) {
        Search search = new Search(
                SolverCodec.decodeOptions(campaignDefinition.getSearchOptions()),
                toLimit(campaignDefinition.getMaxExperiments()));
        history.streamItems()
                .map(item -> SolverCodec.parseMessage(HistoryItem.parser(), item))
                .forEachOrdered(item -> {
                    if (item.hasResult()) {
                        search.applyResult(SolverCodec.decodeResult(item.getResult()));
                    } else {
                        search.setMaxExperiments(toLimit(item.getMaxExperiments()));
                    }
                });
        return search;
    }

    /** Converts a budget, where 0 means unlimited. */
    static long toLimit(long budget) {
        return budget == 0 ? Long.MAX_VALUE : budget;
    }

    void archiveSections(Search search, List<ProgressSample> progress) {
        history.flushTail();
        for (ExportSection section : SearchViews.SECTIONS) {
            sections.add(ItemList.of(pool, SearchViews.streamSection(search, progress, section, 0)));
        }
    }

    ExportReply.Builder readPage(ExportSection section, long offset) {
        return sections.get(SearchViews.SECTIONS.indexOf(section)).readPage(offset);
    }

    /** Deletes the export sections, and returns the progress history that they held. */
    List<ProgressSample> removeSections() {
        List<ProgressSample> progress = sections.get(
                        SearchViews.SECTIONS.indexOf(ExportSection.EXPORT_SECTION_PROGRESS))
                .streamItems()
                .map(item -> SolverCodec.parseMessage(ProgressSample.parser(), item))
                .toList();
        sections.forEach(ItemList::deleteChunks);
        sections.clear();
        return progress;
    }

    /** Returns every list, in the order that {@link #readFrom} expects. */
    List<ItemList> getLists() {
        return Stream.concat(Stream.of(definition, history), sections.stream()).toList();
    }
}
