package org.ldfi.mesh;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.OfferedKinds;

/**
 * One of a file's {@code scopes}: named values of a campaign's options. Null or an empty list leaves an option its default.
 *
 * @param faultKinds labels, as for {@code --fault-kinds}
 * @param given a glob on fault ids, as for {@code --given}
 * @param flows the flows to which it applies; empty for all
 */
public record CampaignScope(
        String name,
        @Nullable Integer maxFaults,
        @Nullable Integer maxCrashes,
        List<String> faultKinds,
        List<String> include,
        List<String> exclude,
        @Nullable String given,
        List<String> flows) {
    public static final int MAX_FAULT_COUNT = 64;
    public static final CampaignScope DEFAULT =
            new CampaignScope("", null, null, List.of(), List.of(), List.of(), null, List.of());

    private static final int DEFAULT_MAX_FAULTS = 3;

    public boolean includesFlow(Mesh mesh) {
        Mesh.Flow flow = mesh.flow();
        return flows.isEmpty() || (flow != null && flows.contains(flow.name()));
    }

    /** Returns this scope with each value that {@code overrides} sets. */
    public CampaignScope withOverrides(CampaignScope overrides) {
        return new CampaignScope(
                name,
                overrides.maxFaults == null ? maxFaults : overrides.maxFaults,
                overrides.maxCrashes == null ? maxCrashes : overrides.maxCrashes,
                overrides.faultKinds.isEmpty() ? faultKinds : overrides.faultKinds,
                overrides.include.isEmpty() ? include : overrides.include,
                overrides.exclude.isEmpty() ? exclude : overrides.exclude,
                overrides.given == null ? given : overrides.given,
                flows);
    }

    public int resolveMaxFaults() {
        return maxFaults == null ? DEFAULT_MAX_FAULTS : maxFaults;
    }

    public int resolveMaxCrashes() {
        return maxCrashes == null ? resolveMaxFaults() : Math.min(resolveMaxFaults(), maxCrashes);
    }

    public FaultFilter createFilter(OfferedKinds offered) {
        return new FaultFilter(
                faultKinds.isEmpty() ? offered.defaults() : offered.selectKinds(faultKinds), include, exclude);
    }
}
