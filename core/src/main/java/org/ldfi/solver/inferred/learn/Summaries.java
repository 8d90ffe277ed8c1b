package org.ldfi.solver.inferred.learn;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.ldfi.solver.inferred.model.ModelText;
import org.ldfi.solver.inferred.proto.Summary;

/** Describes what has been learned, and what keeps the answer from being complete. */
record Summaries(Knowledge knowledge, Conformance conformance) {
    // These keep the verdict and the stored summary short.
    private static final int MAX_GAP_COUNT = 20;
    private static final int MAX_CALL_PATH_COUNT = 200;
    /** A service whose test needs this many experiments is announced while the campaign runs. */
    private static final int MIN_ANNOUNCED_EXPERIMENT_COUNT = 5000;

    /** Returns one sentence for each service whose combinations have not all run. */
    List<String> listGaps() {
        return describeServices(
                1, "%s is not fully tested: its combinations of call results need about %,d more experiments");
    }

    /** Returns the notices of a running campaign: the tests that are expensive. */
    List<String> listProgressNotices() {
        return describeServices(
                MIN_ANNOUNCED_EXPERIMENT_COUNT,
                "the campaign is still testing %s, whose combinations of call results need about %,d experiments");
    }

    private List<String> describeServices(long minExperimentCount, String format) {
        Map<String, Long> countsByService = new TreeMap<>();
        knowledge
                .listRecords()
                .forEach(record -> countsByService.merge(
                        record.handler.getLabel(), conformance.estimateRemainingExperiments(record), Long::sum));
        return countsByService.entrySet().stream()
                .filter(entry -> entry.getValue() >= minExperimentCount)
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(MAX_GAP_COUNT)
                .map(entry -> String.format(Locale.ROOT, format, entry.getKey(), entry.getValue()))
                .toList();
    }

    Summary.Builder createSummary() {
        Summary.Builder summary = Summary.newBuilder();
        Map<String, Set<String>> writersByKey = new TreeMap<>();
        for (HandlerRecord record : knowledge.listRecords()) {
            Summary.Handler.Builder handler = summary.addHandlersBuilder()
                    .setLabel(record.handler.getLabel())
                    .setInput(record.handler.getInput())
                    .addAllFacts(new ModelText(record.handler).listFacts());
            record.sites.stream()
                    .limit(MAX_CALL_PATH_COUNT)
                    .forEach(site -> handler.addCallPaths(site.getCallPath().replaceFirst("^/", "")));
            conformance.addCoverage(record, handler);
            record.handler.getModel().getAccesses().stream()
                    .filter(access -> !access.isTest())
                    .forEach(access -> writersByKey
                            .computeIfAbsent(access.operation().key(), key -> new TreeSet<>())
                            .add(record.handler.getLabel()));
        }
        writersByKey.forEach(
                (key, writers) -> summary.addSharedState("'" + key + "' is written by " + String.join(", ", writers)));
        return summary;
    }
}
