package org.ldfi.report.compare;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.ClientResult;
import org.ldfi.lineage.CommandTables;
import org.ldfi.lineage.ExitCauses;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.ExceededMaximum;
import org.ldfi.report.DiagnosisFile;
import org.ldfi.report.problem.ProblemGroups;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.solver.diagram.DiagramBuilder;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.diagram.SetLabel;

/**
 * Recognizes the findings that a baseline holds under other ids, because an earlier release gave them other
 * causes. Several defects can share a former id, so a match also needs a common fault set.
 */
final class FormerIds {
    private final @Nullable CampaignDirectory baseline;
    private final DiagnosisFile diagnoses;

    /** @param baseline null if only the findings of the baseline are known */
    FormerIds(@Nullable CampaignDirectory baseline) {
        Optional<CampaignDirectory> origin = Optional.ofNullable(baseline).flatMap(FormerIds::findEarlierRelease);
        this.baseline = origin.orElse(baseline);
        diagnoses = origin.map(DiagnosisFile::read).orElse(new DiagnosisFile(Map.of(), List.of()));
    }

    /** Returns the campaign of an earlier release whose findings {@code directory} holds or still carries, if it is on this machine. */
    private static Optional<CampaignDirectory> findEarlierRelease(CampaignDirectory directory) {
        CampaignResult result = directory.readResult();
        if (result.findings().stream().anyMatch(finding -> finding.cause().hasEarlierFormat())) {
            return Optional.of(directory);
        }
        return Comparison.readPending(directory)
                .filter(pending -> pending.baselineStartedAt().isBefore(result.startedAt())
                        && pending.changes().stream()
                                .anyMatch(change -> change.finding().cause().hasEarlierFormat()))
                .flatMap(pending -> Optional.of(Path.of(pending.baseline()))
                        .filter(CampaignDirectory::holdsCampaign)
                        .map(CampaignDirectory::open)
                        .filter(earlier -> earlier.hasResult()
                                && earlier.readResult().startedAt().equals(pending.baselineStartedAt())))
                .flatMap(FormerIds::findEarlierRelease);
    }

    /**
     * Returns, by the id of each current finding that has any, the other ids under which {@code earlierFindings} holds its defect.
     */
    Map<String, List<String>> findFormerIds(List<FindingRecord> earlierFindings, CampaignDirectory current) {
        MaskedNames names = MaskedNames.read(current);
        Map<FindingRecord, List<FindingRecord>> candidates = findCandidates(
                earlierFindings, names.addFormerIds(current.readResult().findings(), earlierFindings));
        BiPredicate<FindingRecord, FindingRecord> sharesSet = baseline == null || candidates.isEmpty()
                ? (earlier, finding) -> false
                : compareSets(baseline, current, names);
        Map<String, List<String>> formerIdsById = new HashMap<>();
        candidates.forEach((finding, matches) -> formerIdsById.put(
                finding.id(),
                matches.stream()
                        .filter(earlier -> isSameRun(earlier, finding) || sharesSet.test(earlier, finding))
                        .map(FindingRecord::id)
                        .toList()));
        return formerIdsById;
    }

    /** Returns whether {@code rerun}, of the experiment that an earlier release stored as {@code earlier}, shows the same defect. */
    boolean isRenamedRerun(FindingRecord earlier, FindingRecord rerun) {
        // No single run has the id that the inferred search gave it, not even as a former id.
        if (earlier.cause().hasEarlierFormat()
                && isSameRun(earlier, rerun)
                && earlier.reason().equals(rerun.reason())) {
            return true;
        }
        return isSuccessor(earlier, rerun)
                && (isSameRun(earlier, rerun)
                        || hasSameOrigin(earlier, rerun, UnaryOperator.identity())
                        || rerun.faults().faults().stream()
                                .allMatch(fault -> fault.kind().isOnAttempt()));
    }

    private static boolean isSuccessor(FindingRecord earlier, FindingRecord finding) {
        return earlier.cause().hasEarlierFormat() && hasFormerId(finding, earlier);
    }

    /** Returns whether {@code exact} has the id of {@code coarse} as a former id, the same result and the same kind of effect. One
     * run has one result, although only the inferred search knows it if the run has lost its spans. */
    static boolean hasFormerId(FindingRecord exact, FindingRecord coarse) {
        return exact.cause().listFormerIds().contains(coarse.id())
                && (exact.cause().result().equals(coarse.cause().result())
                        || exact.cause().result().equals(ClientResult.maskResult(coarse.reason()))
                        || (!coarse.cause().hasEarlierFormat()
                                && isSameRun(coarse, exact)
                                && exact.reason().equals(coarse.reason())))
                && (ProblemGroups.getKind(exact) == ProblemGroups.getKind(coarse)
                        || exact.reason().equals(coarse.reason()));
    }

    private static Map<FindingRecord, List<FindingRecord>> findCandidates(
            List<FindingRecord> earlierFindings, List<FindingRecord> findings) {
        Map<String, List<FindingRecord>> earlierByAnyId = earlierFindings.stream()
                .flatMap(earlier -> streamIds(earlier).map(id -> Map.entry(id, earlier)))
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
        Map<FindingRecord, List<FindingRecord>> candidates = new HashMap<>();
        for (FindingRecord finding : findings) {
            List<FindingRecord> matches = streamIds(finding)
                    .map(earlierByAnyId::get)
                    .filter(Objects::nonNull)
                    .flatMap(List::stream)
                    .distinct()
                    .filter(earlier -> isSuccessor(earlier, finding))
                    .filter(earlier -> !hasNewCounter(earlier, finding, earlierFindings))
                    .toList();
            if (!matches.isEmpty()) {
                candidates.put(finding, matches);
            }
        }
        return candidates;
    }

    /**
     * Returns a test of whether an earlier and a current finding share a fault set. The crash of an instance fails every endpoint that
     * calls it, whereas the path of an attempt belongs to one. So a crash counts only if the finding has no other sets, and the same
     * origin.
     */
    private BiPredicate<FindingRecord, FindingRecord> compareSets(
            CampaignDirectory baseline, CampaignDirectory current, MaskedNames names) {
        FailingSetDiagram earlierSets = names.maskSets(baseline.readFailingSets());
        FailingSetDiagram sets = current.readFailingSets().withoutRequests();
        DiagramBuilder commonSets = new DiagramBuilder();
        commonSets.addDiagram(sets);
        commonSets.retainDiagram(
                earlierSets.withoutRequests(),
                (labels, earlierLabels) -> labels.stream()
                        .flatMap(label -> earlierLabels.stream()
                                .map(earlier -> new SetLabel(
                                        label.seed(),
                                        label.requests(),
                                        earlier.findingId() + label.findingId(),
                                        false)))
                        .distinct()
                        .toList());
        Set<String> idPairs = listIdsWithAttemptSets(commonSets.build());
        Set<String> idsWithAttemptSets = listIdsWithAttemptSets(sets);
        return (earlier, finding) -> idsWithAttemptSets.contains(finding.id())
                ? idPairs.contains(earlier.id() + finding.id())
                : hasSameOrigin(earlier, finding, names.digests()::replaceValues)
                        && earlierSets.findSubsets(finding.faults()).stream()
                                .anyMatch(set -> set.findingId().equals(earlier.id()));
    }

    /** A cause of an earlier release lacks the endpoint, and may mask the step. Its diagnosis has both, as the names of calls. */
    private boolean hasSameOrigin(FindingRecord earlier, FindingRecord finding, UnaryOperator<String> masker) {
        Set<String> names =
                new HashSet<>(List.of("", masker.apply(earlier.cause().subject())));
        diagnoses.findDiagnosis(earlier).stream()
                .flatMap(diagnosis -> diagnosis.listOriginPath().stream())
                .map(masker)
                .forEach(label -> names.addAll(List.of(SpanNames.getCallName(label), SpanNames.maskUrlIds(label))));
        return !earlier.cause().hasEarlierFormat()
                || ExitCauses.isExit(finding.cause())
                || (names.contains(finding.cause().endpoint())
                        && names.contains(CommandTables.removeTables(finding.cause())));
    }

    private static boolean hasNewCounter(
            FindingRecord earlier, FindingRecord finding, List<FindingRecord> earlierFindings) {
        return !ExceededMaximum.findCounter(finding.cause().mechanism())
                        .equals(ExceededMaximum.findCounter(earlier.cause().mechanism()))
                && ProblemGroups.findCounterFinding(finding, earlierFindings).isEmpty();
    }

    private static Set<String> listIdsWithAttemptSets(FailingSetDiagram sets) {
        return sets.countSetsWithout(fault -> !fault.kind().isOnAttempt()).keySet();
    }

    private static boolean isSameRun(FindingRecord earlier, FindingRecord finding) {
        return !finding.runsOnRealServices()
                && earlier.toExperiment().equals(finding.toExperiment())
                && earlier.evidenceDigest().equals(finding.evidenceDigest());
    }

    static Stream<String> streamIds(FindingRecord finding) {
        return Stream.concat(Stream.of(finding.id()), finding.cause().listFormerIds().stream());
    }
}
