package org.ldfi.solver.guarded;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.ContractViolationException;
import org.ldfi.lineage.graph.FragmentStore;
import org.ldfi.lineage.graph.RequestPartition;
import org.ldfi.lineage.graph.proto.ExportMessage;
import org.ldfi.lineage.graph.proto.IncompleteRun;
import org.ldfi.lineage.graph.proto.LineageDelta;
import org.ldfi.lineage.graph.proto.Observation;
import org.ldfi.lineage.graph.proto.ReusableLineage;
import org.ldfi.model.Experiment;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.model.Promises;
import org.ldfi.model.Request;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchVersion;
import org.ldfi.solver.SolverCodec;

/** The coordinator's record of all observations, from which it publishes deltas. */
final class LineageStore {
    private final RequestPartition partition;
    private final Map<Request, Integer> requestIndexes = new HashMap<>();
    private final Long2ObjectMap<FragmentStore> stores = new Long2ObjectLinkedOpenHashMap<>();
    private final LineageDelta.Builder unpublished = LineageDelta.newBuilder();
    private boolean hasObservation;
    private boolean hasIncompleteRun;
    private boolean hasUnpublishedResult;
    private int stateCount;
    private int version;
    private int publishedClassCount;
    private boolean offersProbes;
    private boolean isMesh;
    private boolean hasRunWithoutDigests;
    private Map<String, String> serviceDigests = Map.of();
    private List<ExportMessage> exports = List.of();
    private final @Nullable ByteString warmLineage;
    private @Nullable LineageReuse reuse;
    private boolean hasPublishedFragment;
    private @Nullable List<String> rulePromises;

    LineageStore(SearchOptions options) {
        warmLineage = options.warmLineage();
        partition = new RequestPartition(options.requests(), options.classBy());
        for (int index = 0; index < options.requests().size(); index++) {
            requestIndexes.putIfAbsent(options.requests().get(index), index);
        }
    }

    RequestPartition getPartition() {
        return partition;
    }

    /** Returns the number of published lineage deltas. */
    int getVersion() {
        return version;
    }

    /** Returns the number of request classes in the last published version. */
    int getPublishedClassCount() {
        return publishedClassCount;
    }

    boolean offersProbes() {
        return offersProbes;
    }

    boolean isMesh() {
        return isMesh;
    }

    int getStateCount() {
        return stateCount;
    }

    /** Returns whether a result has added something that the next delta will hold. */
    boolean hasUnpublishedResult() {
        return hasUnpublishedResult;
    }

    boolean hasIncompleteRun() {
        return hasIncompleteRun;
    }

    /**
     * Returns false if the evidence is complete but not structured.
     *
     * @throws ContractViolationException if the evidence contradicts the protocol or earlier evidence
     */
    boolean addResult(Experiment experiment, int countedIndex, Judgement judgement, ByteString observation) {
        Observation parsed = SolverCodec.parseMessage(Observation.parser(), observation);
        int knownCount = stateCount + unpublished.getAttributeTestsCount();
        offersProbes |= parsed.getOffersProbes();
        if (parsed.getIsMesh()) {
            isMesh = true;
            exports = parsed.getExportsList();
        }
        if (judgement.outcome() == Outcome.MISSING_EVIDENCE && !experiment.isProbe()) {
            hasIncompleteRun = true;
            IncompleteRun.Builder run = unpublished
                    .addIncompleteRunsBuilder()
                    .setCountedIndex(countedIndex)
                    .setSeed(experiment.seed())
                    .setRequestIndex(Objects.requireNonNull(requestIndexes.get(experiment.request())))
                    .addAllFaults(experiment.faults().getIds());
            if (parsed.hasLostSpans()) {
                run.setLostSpans(parsed.getLostSpans());
            }
        }
        if (parsed.hasFragment() && !experiment.isProbe()) {
            pinRulePromises(parsed.getRulePromisesList());
            pinDigests(parsed.getServiceDigestsMap());
            hasRunWithoutDigests |= parsed.getLacksDigests();
        }
        if (parsed.getStructured()) {
            addObservation(parsed, countedIndex);
        }
        hasUnpublishedResult |= experiment.isProbe()
                || judgement.outcome() == Outcome.MISSING_EVIDENCE
                || stateCount + unpublished.getAttributeTestsCount() > knownCount;
        return parsed.getStructured() || experiment.isProbe() || judgement.outcome() == Outcome.MISSING_EVIDENCE;
    }

    private void pinRulePromises(List<String> names) {
        if (rulePromises != null && !rulePromises.equals(names)) {
            throw new ContractViolationException("one run promises " + rulePromises + ", and another " + names);
        }
        rulePromises = List.copyOf(names);
    }

    private void pinDigests(Map<String, String> reported) {
        if (serviceDigests.isEmpty()) {
            serviceDigests = reported;
        } else if (!reported.isEmpty() && !reported.equals(serviceDigests)) {
            throw new ContractViolationException("the target's digests differ between runs");
        }
    }

    /** Returns what the first delta has taken from the baseline, or null if that is nothing. */
    @Nullable
    LineageReuse getReuse() {
        return reuse;
    }

    int getDigestCount() {
        return serviceDigests.size();
    }

    /**
     * The keys of the baseline's facts have their meaning only under the same promises. A command's changed client may have a misspelt
     * assertion, which shows only beside the counters that real runs of the unchanged services increment.
     */
    private void reuseBaseline(ByteString bytes) {
        ReusableLineage baseline = SolverCodec.parseMessage(ReusableLineage.parser(), bytes);
        LineageReuse divided = LineageReuse.divideFacts(baseline, serviceDigests);
        boolean hasSameClient = Objects.equals(
                serviceDigests.get(Promises.CLIENT),
                baseline.getServiceDigestsMap().get(Promises.CLIENT));
        if (divided.validFacts().getAlternativesCount() > 0
                && (isMesh || hasSameClient)
                && baseline.getRulePromisesList().equals(getRulePromises())
                && baseline.getAttributesTraced() == partition.isAttributesTraced()) {
            reuse = divided;
            unpublished
                    .setReused(divided.validFacts())
                    .addAllAttributeTests(
                            partition.addTests(partition.isAttributesTraced(), baseline.getAttributeTestsList()));
        }
    }

    /** Returns the names of the {@link org.ldfi.model.RulePromises} that every complete run has declared. */
    List<String> getRulePromises() {
        return rulePromises == null ? List.of() : rulePromises;
    }

    void addProbedKeys(List<Long> keys) {
        unpublished.addAllProbedKeys(keys);
    }

    /** Returns what is new since the last call. */
    ByteString drainDelta() {
        stores.values().forEach(store -> store.drainInto(unpublished));
        if (!hasPublishedFragment && unpublished.getFragmentsCount() > 0) {
            hasPublishedFragment = true;
            unpublished.putAllServiceDigests(serviceDigests).setSearchVersion(SearchVersion.CURRENT);
            if (warmLineage != null && !hasRunWithoutDigests) {
                reuseBaseline(warmLineage);
            }
        }
        ByteString delta = unpublished
                .setAttributesTraced(partition.isAttributesTraced())
                .addAllRulePromises(getRulePromises())
                .addAllExports(exports)
                .setLacksDigests(hasRunWithoutDigests)
                .build()
                .toByteString();
        unpublished.clear();
        version++;
        publishedClassCount = partition.getMembers().size();
        hasUnpublishedResult = false;
        return delta;
    }

    private void addObservation(Observation observation, int countedIndex) {
        if (!observation.getContractViolation().isEmpty()) {
            throw new ContractViolationException(observation.getContractViolation());
        }
        if (hasObservation && observation.getAttributesTraced() != partition.isAttributesTraced()) {
            throw new ContractViolationException("attributes_traced differs between runs");
        }
        hasObservation = true;
        unpublished.addAllAttributeTests(
                partition.addTests(observation.getAttributesTraced(), observation.getAttributeTestsList()));
        if (observation.hasFragment()) {
            FragmentStore store =
                    stores.computeIfAbsent(observation.getFragment().getGraphKey(), FragmentStore::new);
            stateCount -= store.getStateCount();
            store.mergeFragment(observation.getFragment(), countedIndex);
            stateCount += store.getStateCount();
        }
    }
}
