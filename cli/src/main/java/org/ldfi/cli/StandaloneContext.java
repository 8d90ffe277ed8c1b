package org.ldfi.cli;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.CoverageGap;
import org.ldfi.model.Experiment;
import org.ldfi.model.GapClosure;
import org.ldfi.model.Request;
import org.ldfi.model.ScopeLimit;

/** The context of {@link StandaloneRuns}. No other process reads its discoveries, so it keeps only their effect. Thread-safe. */
final class StandaloneContext implements CampaignContext {
    private final List<Request> requests;
    private final Map<List<String>, CoverageGap> openGapsByKey = new LinkedHashMap<>();
    private volatile @Nullable String restartReason;

    StandaloneContext(List<Request> requests) {
        this.requests = requests;
    }

    Optional<String> findRestartReason() {
        return Optional.ofNullable(restartReason);
    }

    synchronized List<CoverageGap> listOpenGaps() {
        return List.copyOf(openGapsByKey.values());
    }

    @Override
    public List<Request> listRequests() {
        return requests;
    }

    @Override
    public boolean isEmbedded() {
        return true;
    }

    @Override
    public synchronized void openGap(String text, CoverageGap gap) {
        openGapsByKey.put(gap.toKey(), gap);
    }

    @Override
    public synchronized void closeGap(String text, CoverageGap gap, GapClosure closure) {
        openGapsByKey.remove(gap.toKey());
    }

    @Override
    public void restartSearch(String text, String reason) {
        restartReason = reason;
    }

    @Override
    public List<String> listDiscoveries(int startIndex) {
        return List.of();
    }

    @Override
    public void addDiscovery(String text) {}

    @Override
    public void addFailure(String text, Experiment experiment, String reason) {}

    @Override
    public void addLimit(ScopeLimit limit) {}

    @Override
    public void requireOneMachine() {}
}
