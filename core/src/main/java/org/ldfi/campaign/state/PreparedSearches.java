package org.ldfi.campaign.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.solver.Search;

/**
 * The searches of the campaigns that one entry creates or resumes. Indexing 100,000 requests takes as long as a poll's interval, so a
 * coordinator does it before it takes its lock. It is a cache: the entry has the same effect without it.
 */
public final class PreparedSearches {
    public static final PreparedSearches NONE = new PreparedSearches(List.of());

    private final Map<CampaignDefinition, Search> searchesByDefinition = new HashMap<>();

    /** @param definitions the result of {@link CampaignStateMachine#listNewDefinitions} */
    public PreparedSearches(List<CampaignDefinition> definitions) {
        for (CampaignDefinition definition : definitions) {
            searchesByDefinition.computeIfAbsent(
                    definition, absent -> CampaignData.createSearch(definition, Stream.empty(), Stream.empty()));
        }
    }

    boolean isEmpty() {
        return searchesByDefinition.isEmpty();
    }

    @Nullable
    Search takeSearch(CampaignDefinition definition) {
        return isEmpty() ? null : searchesByDefinition.remove(definition);
    }
}
