package org.ldfi.solver.inferred.learn;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.ldfi.solver.inferred.coverage.Combination;
import org.ldfi.solver.inferred.coverage.CoveragePlan;
import org.ldfi.solver.inferred.coverage.CoveragePlan.Combinations;
import org.ldfi.solver.inferred.learn.CombinationScripts.Speed;
import org.ldfi.solver.inferred.learn.RequestClasses.RequestClass;
import org.ldfi.solver.inferred.model.HandlerModel;
import org.ldfi.solver.inferred.model.Script;
import org.ldfi.solver.inferred.model.SiteDigests;
import org.ldfi.solver.inferred.proto.Summary;

/**
 * Runs every combination of call results that k faults can cause in a handler, and compares it with the model. This is what a
 * complete verdict rests on. A sample runs first, so that a wrong model is corrected before it costs much.
 */
final class Conformance {
    /** A list of this length takes about 300 MB of each worker's heap. */
    private static final int MAX_COMBINATION_COUNT = 4_000_000;
    /** A few probes' worth, which shows a rule that is wrong in one combination of several hundred. */
    private static final int SAMPLE_SIZE = 1500;
    /** With more combinations than this, each runs only with the slowest answers, which reveal any deadline. */
    private static final int MAX_ALL_SPEEDS_COUNT = 20_000;
    /** Further differences in one probe mostly repeat the first ones. */
    private static final int MAX_REPORT_COUNT = 8;
    /** The most sets of delays for one combination, which a handler with few combinations can afford. */
    private static final int MAX_SPEED_COUNT = 40;

    private final Knowledge knowledge;
    private final RequestClasses classes;
    private final Corrections corrections;
    private final SiblingModels siblings;
    private final CoveragePlan plan;
    private final Map<HandlerRecord, Coverage> coverages = new HashMap<>();
    private final Map<HandlerRecord, PassedSessions> passedSessions = new HashMap<>();
    private @Nullable SiteDigests plannedDigests;

    /** The test of one model against one list of combinations. */
    private static final class Coverage {
        private final HandlerModel model;
        private final long digest;
        private Combinations combinations;
        private boolean isSampled;
        private boolean isComplete;
        private boolean coversRequests;
        int testedCount;
        int firstProbeId;
        int lastProbeId;

        private Coverage(HandlerModel model, Combinations combinations, long digest) {
            this.model = model;
            this.combinations = combinations;
            this.digest = digest;
        }

        int getCombinationCount() {
            return combinations.isTruncated()
                    ? MAX_COMBINATION_COUNT
                    : combinations.list().size();
        }
    }

    Conformance(Knowledge knowledge, RequestClasses classes, Corrections corrections, SiblingModels siblings) {
        this.knowledge = knowledge;
        this.classes = classes;
        this.corrections = corrections;
        this.siblings = siblings;
        plan = new CoveragePlan(
                knowledge.options.maxFaults(), knowledge.options.filter().kinds(), MAX_COMBINATION_COUNT);
    }

    void addCoverage(HandlerRecord record, Summary.Handler.Builder summary) {
        Coverage coverage = coverages.get(record);
        if (coverage != null) {
            summary.setCombinationCount(coverage.getCombinationCount())
                    .setTestedCombinationCount(coverage.testedCount)
                    .setFirstProbeId(coverage.firstProbeId)
                    .setLastProbeId(coverage.lastProbeId);
        }
    }

    private void updateCoverages() {
        if (knowledge.getDigests().equals(plannedDigests)) {
            return;
        }
        plannedDigests = knowledge.getDigests();
        List<HandlerRecord> records = knowledge.listRecords();
        List<Combinations> lists = plan.listCombinations(
                records.stream().map(record -> record.sites).toList(), plannedDigests);
        for (int index = 0; index < records.size(); index++) {
            HandlerRecord record = records.get(index);
            Combinations combinations = lists.get(index);
            long digest =
                    combinations.list().stream().mapToLong(Combination::digest).sum();
            Coverage known = coverages.get(record);
            if (known != null && known.model.equals(record.handler.getModel()) && known.digest == digest) {
                known.combinations = combinations;
            } else {
                coverages.put(record, new Coverage(record.handler.getModel(), combinations, digest));
            }
        }
    }

    void planSamples(Round round) {
        updateCoverages();
        for (HandlerRecord record : knowledge.listRecords()) {
            Coverage coverage = Objects.requireNonNull(coverages.get(record));
            if (coverage.isSampled || coverage.combinations.isTruncated()) {
                continue;
            }
            coverage.isSampled = true;
            List<Combination> all = coverage.combinations.list();
            int size = Math.min(all.size(), SAMPLE_SIZE);
            List<Combination> sample = new ArrayList<>();
            for (long index = 0; index < size; index++) {
                sample.add(all.get((int) (index * all.size() / size)));
            }
            addTests(round, record, coverage, sample, () -> coverage.isSampled = false);
            coverage.isComplete = size == all.size();
            List<Script> boundaries = new CombinationScripts(record).listBoundaryScripts();
            addSessions(
                    round,
                    boundaries.size(),
                    boundaries::get,
                    index -> knowledge.estimateSpanCount(boundaries.get(index)),
                    reportedIndexes -> coverage.isSampled = false);
        }
    }

    /** The first of each group of siblings runs before the others, so that a correction does not repeat the tests of all. */
    void planCombinations(Round round) {
        updateCoverages();
        addCombinations(round, siblings.listLeaders());
        if (round.getProbeCount() == 0) {
            addCombinations(round, knowledge.listRecords());
        }
    }

    private void addCombinations(Round round, List<HandlerRecord> records) {
        for (HandlerRecord record : records) {
            Coverage coverage = Objects.requireNonNull(coverages.get(record));
            if (!coverage.isComplete) {
                coverage.isComplete = true;
                addTests(round, record, coverage, coverage.combinations.list(), () -> coverage.isComplete = false);
            }
        }
    }

    private void addTests(
            Round round, HandlerRecord record, Coverage coverage, List<Combination> combinations, Runnable onFailure) {
        CombinationScripts scripts = new CombinationScripts(record);
        int speedCount = countSpeeds(record, combinations.size());
        int testedCount = coverage.testedCount;
        round.addCallback(() -> coverage.testedCount = combinations.size());
        coverage.firstProbeId = Math.max(round.getFirstProbeId(), round.getLastProbeId());
        int count = speedCount * combinations.size();
        IntFunction<Script> sessions =
                index -> scripts.createScript(combinations.get(index / speedCount), index % speedCount);
        PassedSessions passed = passedSessions.computeIfAbsent(record, key -> new PassedSessions(knowledge));
        int[] untested = passed.listUntested(count, sessions);
        addSessions(
                round,
                untested.length,
                index -> sessions.apply(untested[index]),
                index -> 1 + combinations.get(untested[index] / speedCount).spanCount(),
                reportedIndexes -> {
                    if (combinations.size() > MAX_ALL_SPEEDS_COUNT) {
                        passed.addSessions(
                                untested.length,
                                index -> sessions.apply(untested[index]),
                                reportedIndexes,
                                MAX_REPORT_COUNT);
                    }
                    coverage.testedCount = testedCount;
                    onFailure.run();
                });
        coverage.lastProbeId = round.getLastProbeId();
    }

    /** Returns how often each of {@code count} combinations runs. A small handler gets many sets of random delays. */
    private static int countSpeeds(HandlerRecord record, int count) {
        if (count > MAX_ALL_SPEEDS_COUNT || record.calleesByCall.isEmpty()) {
            return 1;
        }
        return Math.max(Speed.values().length, Math.min(MAX_SPEED_COUNT, SAMPLE_SIZE / count));
    }

    private void addSessions(
            Round round,
            int count,
            IntFunction<Script> sessions,
            IntUnaryOperator spanCounts,
            Consumer<List<Integer>> onFailure) {
        round.addBatch(
                count, index -> Query.createTest(sessions.apply(index)), spanCounts, MAX_REPORT_COUNT, reports -> {
                    // Reports from all over the batch teach more than those of its first probes.
                    int stride = 1 + reports.size() / (8 * MAX_REPORT_COUNT);
                    List<Integer> indexes = List.copyOf(reports.keySet());
                    for (int position = 0; position < indexes.size(); position += stride) {
                        int index = indexes.get(position);
                        corrections.acceptReport(sessions.apply(index), Objects.requireNonNull(reports.get(index)));
                    }
                    if (!indexes.isEmpty()) {
                        onFailure.accept(indexes);
                    }
                });
    }

    /** Tests the client under every other request of its class. Requests under which it differs get classes of their own. */
    void planRequests(Round round) {
        for (HandlerRecord record : knowledge.listRecords()) {
            if (Objects.requireNonNull(coverages.get(record)).combinations.isTruncated()) {
                throw new ModelException(
                        record,
                        String.format(
                                Locale.ROOT,
                                "faults can cause more than %,d combinations of its call results",
                                MAX_COMBINATION_COUNT));
            }
        }
        for (RequestClass requestClass : classes.getClasses()) {
            HandlerRecord record = knowledge.getRecord(requestClass.client());
            Coverage coverage = Objects.requireNonNull(coverages.get(record));
            if (coverage.coversRequests) {
                continue;
            }
            coverage.coversRequests = true;
            CombinationScripts scripts = new CombinationScripts(record);
            List<Combination> combinations = coverage.combinations.list();
            Map<Object, List<Integer>> leavers = new LinkedHashMap<>();
            requestClass.groups().stream()
                    .skip(1)
                    .forEach(group -> round.addBatch(
                            combinations.size(),
                            index -> {
                                Script script = scripts.createScript(combinations.get(index), 0);
                                return Query.createTest(script.withInvocation(
                                        script.invocation().withRequest(classes.getRequest(group))));
                            },
                            index -> 1 + combinations.get(index).spanCount(),
                            1,
                            reports -> reports.entrySet().stream()
                                    .findFirst()
                                    .ifPresent(first -> leavers.computeIfAbsent(
                                                    List.of(
                                                            first.getKey(),
                                                            RequestClasses.describeMessages(first.getValue()
                                                                    .trace())),
                                                    key -> new ArrayList<>())
                                            .add(group))));
            round.addCallback(() -> leavers.values().forEach(classes::addClass));
        }
    }

    /** Estimates the experiments that the combinations of all handlers still need. */
    long estimateRemainingExperiments() {
        return knowledge.listRecords().stream()
                .mapToLong(this::estimateRemainingExperiments)
                .sum();
    }

    long estimateRemainingExperiments(HandlerRecord record) {
        Coverage coverage = coverages.get(record);
        if (coverage == null || coverage.testedCount == coverage.getCombinationCount()) {
            return 0;
        }
        long spanCount =
                (long) coverage.getCombinationCount() * record.estimateSpanCount(knowledge.options.maxFaults());
        return 1 + spanCount / knowledge.getMaxProbeSpans();
    }
}
