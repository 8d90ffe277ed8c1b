package org.ldfi.campaign.worker;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.Discovery;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.Experiment;
import org.ldfi.model.Request;
import org.ldfi.solver.SolverCodec;

/** One worker's copy of a campaign's discoveries, and those of its own that it has not seen in the log yet. It is thread-safe. */
final class WorkerDiscoveries implements CampaignContext {
    private final Consumer<List<Discovery>> reporter;
    private final List<String> loggedTexts = new ArrayList<>();
    private final Set<String> knownTexts = new HashSet<>();
    private final Map<String, Discovery> pendingByText = new LinkedHashMap<>();

    private String targetVersion = "";
    private boolean needsOneMachine;

    /** Set before the target is loaded. */
    volatile CampaignDefinition definition = CampaignDefinition.getDefaultInstance();

    /** {@code reporter} gets all pending discoveries with each new one, so that reordered reports keep their order. */
    WorkerDiscoveries(Consumer<List<Discovery>> reporter) {
        this.reporter = reporter;
    }

    synchronized void addLoggedDiscoveries(List<Discovery> discoveries) {
        for (Discovery discovery : discoveries) {
            loggedTexts.add(discovery.getText());
            knownTexts.add(discovery.getText());
            pendingByText.remove(discovery.getText());
            needsOneMachine |= discovery.getNeedsOneMachine();
        }
    }

    synchronized boolean needsOneMachine() {
        return needsOneMachine;
    }

    synchronized int getLoggedCount() {
        return loggedTexts.size();
    }

    synchronized List<Discovery> listPendingDiscoveries() {
        return List.copyOf(pendingByText.values());
    }

    @Override
    public List<Request> listRequests() {
        return SolverCodec.decodeOptions(definition.getSearchOptions()).requests();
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
    public void addFailure(String text, Experiment experiment) {
        reportDiscovery(
                Discovery.newBuilder().setText(text).setFailedExperiment(SolverCodec.encodeExperiment(experiment)));
    }

    @Override
    public void addGap(String text, String notice) {
        reportDiscovery(Discovery.newBuilder().setText(text).setGapNotice(notice));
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
        if (knownTexts.add(discovery.getText())) {
            pendingByText.put(
                    discovery.getText(),
                    discovery.setTargetVersion(targetVersion).build());
            reporter.accept(listPendingDiscoveries());
        }
    }
}
