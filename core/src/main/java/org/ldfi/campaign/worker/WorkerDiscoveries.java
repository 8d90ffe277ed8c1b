package org.ldfi.campaign.worker;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.CoverageCodec;
import org.ldfi.campaign.DiscoveryKey;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.Discovery;
import org.ldfi.campaign.proto.GapMessage;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.CoverageGap;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.GapClosure;
import org.ldfi.model.Request;
import org.ldfi.model.ScopeLimit;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;

/** One worker's copy of a campaign's discoveries, and those of its own that it has not seen in the log yet. It is thread-safe. */
final class WorkerDiscoveries implements CampaignContext {
    private final boolean isEmbedded;
    private final Consumer<List<Discovery>> reporter;
    private final List<String> loggedTexts = new ArrayList<>();
    private final Set<DiscoveryKey> loggedKeys = new HashSet<>();
    /** The log omits the discoveries of another build than the campaign's, so each version has its own entry for a key. */
    private final Map<PendingKey, Discovery> pendingByKey = new LinkedHashMap<>();

    private record PendingKey(DiscoveryKey key, @Nullable String targetVersion) {}

    private @Nullable String targetVersion;
    private boolean needsOneMachine;

    /** Set before the target is loaded. */
    volatile CampaignDefinition definition = CampaignDefinition.getDefaultInstance();

    /** {@code reporter} gets all pending discoveries with each new one, so that reordered reports keep their order. */
    WorkerDiscoveries(boolean isEmbedded, Consumer<List<Discovery>> reporter) {
        this.isEmbedded = isEmbedded;
        this.reporter = reporter;
    }

    synchronized void addLoggedDiscoveries(List<Discovery> discoveries) {
        for (Discovery discovery : discoveries) {
            loggedTexts.add(discovery.getText());
            loggedKeys.add(DiscoveryKey.of(discovery));
            needsOneMachine |= discovery.getNeedsOneMachine();
        }
        pendingByKey.keySet().removeIf(pending -> loggedKeys.contains(pending.key()));
    }

    synchronized boolean needsOneMachine() {
        return needsOneMachine;
    }

    synchronized int getLoggedCount() {
        return loggedTexts.size();
    }

    synchronized List<Discovery> listPendingDiscoveries() {
        return List.copyOf(pendingByKey.values());
    }

    @Override
    public boolean isEmbedded() {
        return isEmbedded;
    }

    @Override
    public List<Request> listRequests() {
        return SolverCodec.decodeOptions(definition.getSearchOptions()).requests();
    }

    @Override
    public Optional<Predicate<Fault>> findSingleFaultFilter() {
        SearchOptions options = SolverCodec.decodeOptions(definition.getSearchOptions());
        return isEmbedded && options.maxFaults() > 0 && options.filter().given().isEmpty()
                ? Optional.of(options.filter()
                        .toPredicate()
                        .and(fault -> options.maxCrashes() > 0 || !fault.kind().isCrash()))
                : Optional.empty();
    }

    @Override
    public synchronized List<String> listDiscoveries(int startIndex) {
        return List.copyOf(loggedTexts.subList(startIndex, loggedTexts.size()));
    }

    @Override
    public synchronized void setTargetVersion(String version) {
        targetVersion = version;
    }

    @Override
    public void addDiscovery(String text) {
        reportDiscovery(Discovery.newBuilder().setText(text));
    }

    @Override
    public void addFailure(String text, Experiment experiment, String reason) {
        reportDiscovery(Discovery.newBuilder()
                .setText(text)
                .setFailureReason(reason)
                .setFailedExperiment(SolverCodec.encodeExperiment(experiment)));
    }

    @Override
    public void openGap(String text, CoverageGap gap) {
        reportDiscovery(Discovery.newBuilder().setText(text).setGap(CoverageCodec.encodeGap(gap)));
    }

    @Override
    public void closeGap(String text, CoverageGap gap, GapClosure closure) {
        Discovery.Builder discovery = Discovery.newBuilder().setText(text);
        GapMessage.Builder message = CoverageCodec.encodeGap(gap);
        if (closure instanceof GapClosure.Finding finding) {
            discovery
                    .setFailureReason(gap.message())
                    .setFailedExperiment(SolverCodec.encodeExperiment(finding.experiment()));
            message.setFailedFaults(finding.experiment().faults().toString());
        } else if (closure instanceof GapClosure.FurtherTest test) {
            message.setTestName(test.name());
        } else if (closure instanceof GapClosure.Refutation) {
            message.setIsRefuted(true);
        } else {
            message.setWaiverReason(((GapClosure.Waiver) closure).reason());
        }
        reportDiscovery(discovery.setGap(message));
    }

    @Override
    public void addLimit(ScopeLimit limit) {
        reportDiscovery(Discovery.newBuilder().setLimit(CoverageCodec.encodeLimit(limit)));
    }

    @Override
    public void restartSearch(String text, String reason) {
        reportDiscovery(Discovery.newBuilder().setText(text).setRestartReason(reason));
    }

    @Override
    public void requireOneMachine() {
        reportDiscovery(Discovery.newBuilder().setNeedsOneMachine(true));
    }

    private synchronized void reportDiscovery(Discovery.Builder discovery) {
        String chosenVersion = definition.getTarget().getVersion();
        if (targetVersion != null
                && !chosenVersion.isEmpty()
                && !chosenVersion.equals(targetVersion)
                && !discovery.getNeedsOneMachine()) {
            // It would never be logged, and so be repeated in every report.
            return;
        }
        PendingKey pending = new PendingKey(DiscoveryKey.of(discovery), targetVersion);
        if (!loggedKeys.contains(pending.key()) && !pendingByKey.containsKey(pending)) {
            pendingByKey.put(
                    pending, (targetVersion == null ? discovery : discovery.setTargetVersion(targetVersion)).build());
            reporter.accept(listPendingDiscoveries());
        }
    }
}
