package org.ldfi.solver;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;

/** What a search has concluded so far: its findings, including those of earlier strategies, and its notices. */
final class Conclusions {
    private final SearchOptions options;
    private final ExperimentTable experiments;
    private final NoteTable notes;
    private final Supplier<List<IntList>> requestClasses;
    private final List<String> notices = new ArrayList<>();
    /** Confirmed findings whose sets were withdrawn. Their representatives do fail, but may not be minimal. */
    private final Map<String, Finding> withdrawnFindings = new TreeMap<>();

    private final SelectionBudget selectionBudget = new SelectionBudget();
    private final FailingSetLog log = new FailingSetLog();
    private final Object2IntMap<Request> firstIndexesByRequest = new Object2IntOpenHashMap<>();
    private final BitSet loggedRows = new BitSet();

    /** The table and the number of its confirmed findings when the log last got their ids. */
    private @Nullable FindingTable loggedTable;

    private int loggedCount;
    private FindingTable findings;
    private SeenFailures seenFailures;

    Conclusions(
            SearchOptions options,
            ExperimentTable experiments,
            NoteTable notes,
            Supplier<List<IntList>> requestClasses) {
        this.requestClasses = requestClasses;
        this.options = options;
        this.experiments = experiments;
        this.notes = notes;
        firstIndexesByRequest.defaultReturnValue(-1);
        for (int index = options.requests().size() - 1; index >= 0; index--) {
            firstIndexesByRequest.put(options.requests().get(index), index);
        }
        this.findings = createTable();
        this.seenFailures = new SeenFailures(options, experiments);
    }

    /** Returns the sets that the current strategy has reported. A withdrawal or a regrouping replaces the table. */
    FindingTable getTable() {
        return findings;
    }

    private FindingTable createTable() {
        return new FindingTable(
                options,
                experiments,
                new ReportedSets(options, experiments, firstIndexesByRequest::getInt, log),
                selectionBudget);
    }

    SelectionBudget getSelectionBudget() {
        return selectionBudget;
    }

    FailingSetLog getLog() {
        return log;
    }

    /** Takes note of a result of the experiment {@code row}. */
    void acceptResult(int row) {
        findings.checkResult(row);
        if (experiments.getOutcome(row) != Outcome.PASS && !loggedRows.get(row)) {
            loggedRows.set(row);
            Experiment run = experiments.getExperiment(row);
            if (!run.isProbe()
                    && run.faults().size() <= options.maxFaults()
                    && firstIndexesByRequest.containsKey(run.request())) {
                log.addFailedRun(run, firstIndexesByRequest.getInt(run.request()));
            }
        }
    }

    void logConfirmedIds() {
        if (!findings.equals(loggedTable) || findings.getConfirmedCount() != loggedCount) {
            loggedTable = findings;
            loggedCount = findings.getConfirmedCount();
            log.setConfirmedIds(findings.collectConfirmedIds());
        }
    }

    List<String> getNotices() {
        return notices;
    }

    void addNotice(String notice) {
        notices.add(notice);
    }

    /** Withdraws every reported set. Confirmed findings stay listed until their size is complete again. */
    void withdrawSets() {
        findings.getConfirmedFindings().forEach(finding -> withdrawnFindings.put(finding.id(), finding));
        log.clearSets();
        findings = createTable();
        seenFailures = new SeenFailures(options, experiments);
    }

    void removeFlakySets() {
        findings = findings.regroupSets(notes::isFlaky, requestClasses.get());
    }

    void requestConfirmations(RunRequests requests) {
        findings.requestConfirmations(requests);
        if (findings.hasMisgroupedSet()) {
            findings = findings.regroupSets(notes::isFlaky, requestClasses.get());
            findings.requestConfirmations(requests);
        }
    }

    /** Returns the handover that a reported set causes if its run did not fail as predicted. */
    Optional<Handover> findRefutation() {
        return Optional.ofNullable(findings.getRefutedExperiment())
                .map(refuted -> new Handover.FailedModel(
                        DeterminismCheck.describeExperiment(refuted) + " did not fail as its lineage predicted"));
    }

    /** Returns the failed runs that the reported sets, which are all of up to {@code reportedSize} faults, newly fail to explain. */
    List<Experiment> takeUnexplainedFailures(int reportedSize) {
        int confirmedSize = Math.min(reportedSize, findings.getConfirmedSize());
        return seenFailures.takeUnexplained(findings, Math.min(confirmedSize, notes.getSmallestFlakySize() - 1));
    }

    /** Returns the confirmed findings, ordered by their representative sets. */
    List<Finding> listFindings(int completeSize) {
        return Finding.mergeFindings(withdrawnFindings.values(), findings.getConfirmedFindings(), completeSize);
    }
}
