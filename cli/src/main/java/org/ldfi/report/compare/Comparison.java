package org.ldfi.report.compare;

import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.Judgement;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.OptionalKey;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.store.VersionedJson;
import org.ldfi.solver.Finding;

/**
 * The content of {@code comparison.json}: the status of every finding of a campaign and of its baseline.
 *
 * @param baseline the baseline's directory, as the user named it
 * @param experimentCount that of the compared campaign, which grows when it is resumed; -1 in a <i>pending</i> comparison, which
 *     only carries the baseline's open findings
 * @param coldExperimentCount that of the latest campaign without a warm start: this one, or one of its baselines
 * @param changes sorted by status, then by the size of the fault set
 * @param reruns the baseline's experiments that ran again on this campaign's target
 */
public record Comparison(
        String baseline,
        Instant baselineStartedAt,
        long experimentCount,
        long coldExperimentCount,
        List<Change> changes,
        List<Rerun> reruns) {
    public static final String FILE_NAME = CampaignDirectory.COMPARISON_FILE;

    private static final long PENDING_COUNT = -1;

    public enum Status {
        NEW,
        /** The finding has a fault set or a symptom that its acceptance lacks or, without an acceptance, the baseline. */
        WORSE,
        ONGOING,
        /** The baseline has the finding, and this campaign cannot tell whether it is resolved, or whether it is worse. */
        UNKNOWN,
        RESOLVED;

        /** Returns whether the finding failed on this campaign's target. */
        public boolean isFailing() {
            return this == NEW || this == WORSE || this == ONGOING;
        }
    }

    /**
     * @param finding this campaign's record if it has one, otherwise the baseline's
     * @param firstSeenAt the start of the first campaign, in the chain of baselines, that had the finding
     * @param explanation the evidence for {@code status}; empty if the two lists of findings show it
     * @param rerunMissing whether the status needs a rerun or a search, and none gave an answer
     * @param obsolete whether the finding's request is no longer in use, so that the next campaign does not inherit the finding
     * @param inheritedIds the other ids that this defect had in the chain of baselines, whose acceptances still cover it
     * @param maskedFinding the record of this defect with the largest set, if {@code finding} has a smaller one; both must be resolved
     * @param settings those under which {@code finding} failed, if an earlier campaign found it
     * @param otherScopes the open changes of this id in other scopes of earlier campaigns; they must be resolved too
     */
    public record Change(
            Status status,
            FindingRecord finding,
            Instant firstSeenAt,
            String explanation,
            @OptionalKey boolean rerunMissing,
            @OptionalKey boolean obsolete,
            @OptionalKey List<String> inheritedIds,
            @OptionalKey @Nullable FindingRecord maskedFinding,
            @OptionalKey @Nullable RunSettings settings,
            @OptionalKey List<Change> otherScopes) {
        Change(Status status, FindingRecord finding, Instant firstSeenAt, String explanation) {
            this(status, finding, firstSeenAt, explanation, false, false, List.of(), null, null, List.of());
        }

        /** Returns the next status of this defect, whose record is now {@code newFinding}. */
        Change createSuccessor(
                Status newStatus, FindingRecord newFinding, String newExplanation, boolean isRerunMissing) {
            List<String> ids = Stream.concat(inheritedIds.stream(), Stream.of(finding.id()))
                    .filter(id -> !id.equals(newFinding.id()))
                    .toList();
            FindingRecord largest = maskedFinding == null ? finding : maskedFinding;
            return new Change(
                    newStatus,
                    newFinding,
                    firstSeenAt,
                    newExplanation,
                    isRerunMissing,
                    false,
                    ids,
                    newFinding.faults().size() < largest.faults().size() ? largest : null,
                    newStatus.isFailing() ? null : settings,
                    otherScopes);
        }

        /** Returns this change with {@code defaults} as its settings, unless it has some. */
        Change withSettings(RunSettings defaults) {
            return new Change(
                    status,
                    finding,
                    firstSeenAt,
                    explanation,
                    rerunMissing,
                    obsolete,
                    inheritedIds,
                    maskedFinding,
                    Objects.requireNonNullElse(settings, defaults),
                    otherScopes);
        }

        /** Returns this change with those of {@code changes} as its {@code otherScopes} that have an experiment of their own. */
        Change withOtherScopes(List<Change> changes) {
            Set<Experiment> experiments = new HashSet<>(Set.of(finding.toExperiment()));
            return new Change(
                    status,
                    finding,
                    firstSeenAt,
                    explanation,
                    rerunMissing,
                    obsolete,
                    inheritedIds,
                    maskedFinding,
                    settings,
                    changes.stream()
                            .filter(other -> experiments.add(other.finding.toExperiment()))
                            .toList());
        }

        /** Returns this change with {@code witnesses} among its {@code otherScopes}, so that it is not resolved while one fails. */
        Change withWitnesses(List<Experiment> witnesses) {
            Stream<Change> scopes = witnesses.stream()
                    .map(witness -> new Change(
                            status,
                            finding.withExperiment(witness),
                            firstSeenAt,
                            explanation,
                            false,
                            false,
                            inheritedIds,
                            null,
                            settings,
                            List.of()));
            return withOtherScopes(Stream.concat(otherScopes.stream(), scopes).toList());
        }

        /** Returns this change and its {@code otherScopes}, each without any. */
        List<Change> splitScopes() {
            return Stream.concat(Stream.of(withOtherScopes(List.of())), otherScopes.stream())
                    .toList();
        }

        /**
         * Returns the status that follows from {@code decision}, for a finding that has failed on this campaign's target. A new
         * finding stays new, and a worse one keeps its explanation. Only a listed one can be unknown, since the others then count as
         * not failing.
         *
         * @param reference what {@code decision} has compared the finding with
         * @param isListed whether the campaign's result has the finding, and not only a rerun
         */
        public Change applyDecision(String reference, Decision decision, boolean isListed) {
            Status newStatus = switch (decision.kind()) {
                case COVERED -> Status.ONGOING;
                case UNPROVEN -> isListed ? Status.UNKNOWN : Status.ONGOING;
                case EXCEEDS -> Status.WORSE;
            };
            if (status == Status.NEW || status == newStatus) {
                return this;
            }
            return createSuccessor(
                    newStatus,
                    finding,
                    decision.isCovered()
                            ? "It is no worse than " + reference + "."
                            : "Compared with " + reference + ", " + decision.clause() + ".",
                    false);
        }

        Change markObsolete(String newExplanation) {
            return new Change(
                    Status.UNKNOWN,
                    finding,
                    firstSeenAt,
                    newExplanation,
                    false,
                    true,
                    inheritedIds,
                    maskedFinding,
                    settings,
                    otherScopes);
        }

        /** Returns whether the finding keeps the exit code from 0, unless it is accepted. */
        public boolean needsAcceptance() {
            return status.isFailing() || rerunMissing;
        }
    }

    /**
     * @param findingId the id of the run's cause; empty if it passed
     * @param allFaultsInjected whether the run reached every fault of {@code experiment}
     * @param reason that of the run's judgement, or why its request could not run; empty if a release before 0.3.0 stored the rerun
     * @param evidenceDigest as {@code reason}
     * @param cause null if it passed, or a release before 0.4.0 stored the rerun
     * @param searchComplete whether this stands for a complete search of the experiment's seed, request and size, and for no run
     */
    public record Rerun(
            Experiment experiment,
            String findingId,
            boolean allFaultsInjected,
            @OptionalKey String reason,
            @OptionalKey String evidenceDigest,
            @OptionalKey @Nullable Cause cause,
            @OptionalKey boolean searchComplete) {
        public Rerun(
                Experiment experiment,
                String findingId,
                boolean allFaultsInjected,
                String reason,
                String evidenceDigest,
                @Nullable Cause cause) {
            this(experiment, findingId, allFaultsInjected, reason, evidenceDigest, cause, false);
        }

        public static Rerun ofCompleteSearch(Experiment experiment) {
            return new Rerun(experiment, "", false, "", "", null, true);
        }

        /** Returns the record of an experiment that could not run because of {@code problem}. */
        public static Rerun ofProblem(Experiment experiment, String problem) {
            return new Rerun(experiment, "", false, problem, "", null);
        }

        public static Rerun of(Experiment experiment, Judgement judgement, boolean allFaultsInjected) {
            return new Rerun(
                    experiment,
                    judgement.cause() == null ? "" : Finding.computeId(judgement.cause()),
                    allFaultsInjected,
                    judgement.reason(),
                    StoreJson.formatDigest(judgement.evidenceDigest()),
                    judgement.cause());
        }

        boolean isProblem() {
            return cause == null && !reason.isEmpty();
        }

        /** Returns whether the request failed without faults. */
        public boolean isFaultFreeFailure() {
            return cause != null && experiment.faults().size() == 0;
        }

        /** Returns whether the request cannot be sent, or failed without faults. */
        boolean hasFailedRequest() {
            return isProblem() || isFaultFreeFailure();
        }

        /** Returns whether this is a run of {@code other}, or a failed run of a subset of its faults. */
        boolean isAnswerFor(Experiment other) {
            return experiment.equals(other)
                    || (cause != null
                            && experiment.seed() == other.seed()
                            && experiment.request().equals(other.request())
                            && other.faults()
                                    .faults()
                                    .containsAll(experiment.faults().faults()));
        }
    }

    /** Returns this pending comparison with the further findings of {@code other}. */
    public Comparison addOpenFindings(Comparison other) {
        Map<String, Change> changesById = new LinkedHashMap<>();
        Stream.concat(changes.stream(), other.changes.stream())
                .forEach(change -> changesById.merge(
                        change.finding().id(),
                        change,
                        (first, second) -> first.withOtherScopes(
                                Stream.concat(first.otherScopes().stream(), second.splitScopes().stream())
                                        .toList())));
        return new Comparison(
                baseline,
                baselineStartedAt,
                experimentCount,
                coldExperimentCount,
                List.copyOf(changesById.values()),
                reruns);
    }

    /** Returns the pending comparison with the findings of {@code baseline}, and the earlier ones that it did not resolve. */
    public static Comparison createPending(CampaignDirectory baseline) {
        CampaignResult result = baseline.readResult();
        Map<String, Change> changesById = new LinkedHashMap<>();
        read(baseline).or(() -> readPending(baseline)).stream()
                .flatMap(comparison -> comparison.changes.stream())
                .filter(change -> change.status() != Status.RESOLVED && !change.obsolete())
                .forEach(change -> changesById.put(change.finding().id(), change));
        for (FindingRecord finding : result.findings()) {
            Change earlier = changesById.get(finding.id());
            changesById.put(
                    finding.id(),
                    earlier == null
                            ? new Change(Status.ONGOING, finding, result.startedAt(), "")
                            : earlier.createSuccessor(Status.ONGOING, finding, "", false));
        }
        if (!changesById.isEmpty()) {
            RunSettings settings = RunSettings.read(baseline.readManifest());
            PinEvidence evidence = PinEvidence.read(baseline);
            changesById.replaceAll(
                    (id, change) -> change.withSettings(settings).withWitnesses(evidence.listWitnesses(id)));
        }
        return createPending(
                baseline.getPath().toString(),
                result.startedAt(),
                WarmStart.readColdExperimentCount(baseline),
                changesById.values().stream());
    }

    private static Comparison createPending(
            String baseline, Instant startedAt, long coldExperimentCount, Stream<Change> openChanges) {
        List<Change> changes = openChanges
                .map(change ->
                        change.createSuccessor(Status.UNKNOWN, change.finding(), "It is not compared yet.", false))
                .toList();
        return new Comparison(baseline, startedAt, PENDING_COUNT, coldExperimentCount, changes, List.of());
    }

    /** Returns the stored comparison as a pending one, which holds for every state of the campaign. */
    public static Optional<Comparison> readPending(CampaignDirectory directory) {
        return readFile(directory)
                .map(stored -> createPending(
                        stored.baseline,
                        stored.baselineStartedAt,
                        stored.coldExperimentCount,
                        stored.changes.stream().filter(change -> change.status() != Status.NEW)));
    }

    /** Returns the stored comparison, unless it is pending or the campaign has gone on since it was written. */
    public static Optional<Comparison> read(CampaignDirectory directory) {
        return readFile(directory)
                .filter(comparison ->
                        comparison.experimentCount == directory.readResult().experimentCount());
    }

    private static Optional<Comparison> readFile(CampaignDirectory directory) {
        return directory.findComparisonFile().map(path -> VersionedJson.readDocument(path, Comparison.class));
    }

    /** Returns the finding whose id starts with {@code id}, among the campaign's and those that reruns showed on its target. */
    public static FindingRecord readFinding(CampaignDirectory directory, String id) {
        return directory.readFinding(
                id,
                read(directory).stream()
                        .flatMap(comparison -> comparison.changes.stream())
                        .filter(change -> change.status().isFailing())
                        .map(Change::finding)
                        .toList());
    }

    /** Returns whether {@code change} lacks its rerun because its request no longer works. That is not the defect that its acceptance covers. */
    public boolean hasFailedRequest(Change change) {
        return change.rerunMissing()
                && reruns.stream()
                        .anyMatch(rerun -> rerun.hasFailedRequest()
                                && rerun.isAnswerFor(change.finding().toExperiment()));
    }

    public Comparison withChanges(Collection<Change> newChanges) {
        return new Comparison(
                baseline,
                baselineStartedAt,
                experimentCount,
                coldExperimentCount,
                newChanges.stream().sorted(CampaignComparer.CHANGE_ORDER).toList(),
                reruns);
    }

    public void write(CampaignDirectory directory) {
        VersionedJson.writeDocument(directory.getPath().resolve(FILE_NAME), this);
    }

    public List<Change> getChanges(Status status) {
        return changes.stream().filter(change -> change.status() == status).toList();
    }

    /** Returns text such as {@code 1 new, 8 ongoing, 0 unknown, 1 resolved}. It names {@code worse} only if there is one. */
    public String describeCounts() {
        return Arrays.stream(Status.values())
                .filter(status -> status != Status.WORSE || !getChanges(status).isEmpty())
                .map(status -> getChanges(status).size() + " " + StoreJson.toLabel(status))
                .collect(Collectors.joining(", "));
    }
}
