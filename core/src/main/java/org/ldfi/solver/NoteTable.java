package org.ldfi.solver;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.ldfi.lineage.AliasCheck;
import org.ldfi.model.CoverageGap;
import org.ldfi.model.Experiment;
import org.ldfi.model.Judgement;
import org.ldfi.model.RunNotes;

/** Collects the {@link RunNotes} of a campaign's results: the flaky sets, the untested services and other remarks. */
final class NoteTable {
    private static final int MAX_LISTED_FLAKY_SETS = 100;

    private final Map<Experiment, String> flakinessByExperiment = new LinkedHashMap<>();
    private final SortedSet<String> remarks = new TreeSet<>();
    private final Map<String, String> reasonsByService = new TreeMap<>();
    private final Set<String> testedServices = new HashSet<>();
    private final Set<CoverageGap> gaps = new LinkedHashSet<>();
    private final AliasCheck aliases = new AliasCheck();
    private int smallestFlakySize = Integer.MAX_VALUE;

    /** Records the notes of a result, if it has any. A pack need not reach all its faults. */
    void addResult(Experiment experiment, Purpose purpose, Judgement judgement) {
        RunNotes notes = judgement.notes();
        if (notes == null) {
            return;
        }

        experiment.faults().faults().forEach(fault -> testedServices.add(fault.getRealService()));
        for (RunNotes.Remark remark : notes.remarks()) {
            switch (remark.kind()) {
                case NOTICE -> remarks.add(remark.text());
                case UNTESTED_SERVICE -> reasonsByService.putIfAbsent(remark.untestedService(), remark.text());
                case GAP -> gaps.add(CoverageGap.ofLegacyNotice(remark.text()));
                case ALIAS, SIMILAR_CALLS -> gaps.addAll(aliases.addRemark(remark));
            }
        }
        if (notes.flakiness() != null && !(purpose == Purpose.PACK && judgement.hasUnreachedFault())) {
            addFlakySet(experiment, notes.flakiness());
        }
    }

    /** Records that the outcome of {@code experiment} varies, and returns whether that is new. */
    boolean addFlakySet(Experiment experiment, String description) {
        smallestFlakySize = Math.min(smallestFlakySize, experiment.faults().size());
        return flakinessByExperiment.putIfAbsent(experiment, description) == null;
    }

    boolean isFlaky(Experiment experiment) {
        return flakinessByExperiment.containsKey(experiment);
    }

    List<CoverageGap> listGaps() {
        return List.copyOf(gaps);
    }

    /** Returns the size of the smallest flaky set, or {@link Integer#MAX_VALUE}. */
    int getSmallestFlakySize() {
        return smallestFlakySize;
    }

    /** Returns a sentence for each flaky set, smallest first, one for each kind of untested service, and the remarks. */
    List<String> listNotices() {
        List<String> notices = new ArrayList<>();
        flakinessByExperiment.keySet().stream()
                .sorted(Comparator.comparing(Experiment::faults))
                .limit(MAX_LISTED_FLAKY_SETS)
                .forEach(experiment -> notices.add("flaky: " + DeterminismCheck.describeExperiment(experiment)
                        + " is neither a finding nor a pass: " + flakinessByExperiment.get(experiment)));
        if (flakinessByExperiment.size() > MAX_LISTED_FLAKY_SETS) {
            notices.add("flaky: " + (flakinessByExperiment.size() - MAX_LISTED_FLAKY_SETS)
                    + " more fault sets, which 'ldfi experiments' lists");
        }
        Map<String, List<String>> servicesByReason = new TreeMap<>();
        reasonsByService.forEach((service, reason) -> {
            if (!testedServices.contains(service)) {
                servicesByReason
                        .computeIfAbsent(reason, key -> new ArrayList<>())
                        .add(service);
            }
        });
        servicesByReason.forEach((reason, services) ->
                notices.add(RunNotes.UNTESTED_PREFIX + String.join(", ", services) + " (" + reason + ")"));
        notices.addAll(remarks);
        return notices;
    }
}
