package org.ldfi.lineage;

import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Cause;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.model.Results;
import org.ldfi.model.RunJudge;
import org.ldfi.model.RunNotes;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;

/** Judges a target's answer. An experiment passes only with a reported pass and complete, consistent evidence. */
public final class EvidenceChecker {
    private static final String NO_ANSWER = "the target repeatedly gave no usable answer";
    private static final Cause NO_ANSWER_CAUSE = new Cause(Outcome.MISSING_EVIDENCE, "", "target", "no usable answer");

    private static final String NONDETERMINISTIC = "the target is not deterministic: ";

    private static final Pattern ERROR_STATUS = Pattern.compile("the response has status [4-9]");
    private static final Pattern WRONG_STATUS = Pattern.compile("the response has status [123][0-9]{2}");
    private static final Pattern LATER_STEP = Pattern.compile(" in (step (?!1 )[0-9]+) of [0-9]+");

    /** A 0 before a plural, as in {@code 0 times}. Any other may be an index or a duration, which varies between runs. */
    static final Pattern ZERO_COUNT = Pattern.compile("(?<![\\w.:@#/-])0(?= (?!\\w*seconds)[a-z]{3,}s\\b)");

    private EvidenceChecker() {}

    public static CheckedEvidence checkEvidence(Experiment experiment, Evidence evidence) {
        SpanTree tree = new SpanTree(experiment, evidence);
        SpanNode root = tree.getRoot();
        SpanTree.Problem problem = findProblem(evidence, tree);
        RunNotes notes = evidence.notes();
        Judgement judgement;
        if (evidence.nondeterminism() != null) {
            Cause cause = new Cause(Outcome.MISSING_EVIDENCE, "", "target", "nondeterministic");
            String reason = NONDETERMINISTIC + evidence.nondeterminism();
            judgement = new Judgement(
                    cause.kind(), reason, tree.getDigest(), cause, evidence.version(), evidence.nondeterminism(), null);
        } else if (notes != null && notes.flakiness() != null) {
            Cause cause = new Cause(Outcome.MISSING_EVIDENCE, "", "target", "flaky");
            judgement = createJudgement(cause, "flaky: " + notes.flakiness(), tree, evidence);
        } else if (problem != null) {
            Cause cause = findMissingEvidenceCause(evidence, root, problem);
            judgement = createJudgement(cause, describeProblem(evidence, problem), tree, evidence);
        } else if (Objects.requireNonNull(root).getResult().equals(Results.PASS)) {
            judgement = createJudgement(null, "", tree, evidence);
        } else {
            String reason = getReason(evidence).isEmpty() ? root.getResult() : getReason(evidence);
            // Earlier releases traced a failure without regard to the faults, which gives its former ids.
            Cause cause = findCause(evidence, root, reason, experiment.faults(), Set.of());
            if (!evidence.structured()) {
                cause = cause.refine(findCause(
                        evidence,
                        root,
                        reason,
                        experiment.faults(),
                        FaultedSpans.findSpans(root, experiment.faults())));
            }
            judgement = createJudgement(CommandTables.addTables(cause, root), reason, tree, evidence);
        }
        return new CheckedEvidence(judgement, root);
    }

    /** The same checks as a {@link RunJudge}. Nondeterminism or flakiness is an {@link InputException}. */
    public static RunJudge.JudgedRun judgeRun(Experiment experiment, Evidence evidence) {
        CheckedEvidence checked = checkEvidence(experiment, evidence);
        RunNotes notes = Objects.requireNonNullElse(evidence.notes(), RunNotes.NONE);
        if (evidence.nondeterminism() != null || notes.flakiness() != null) {
            throw new InputException("fault set [" + experiment.faults() + "]: "
                    + checked.judgement().reason());
        }
        return new RunJudge.JudgedRun(checked.judgement().outcome() == Outcome.PASS, kinds -> {
            Set<Fault> points =
                    InjectionPoints.collectPoints(Objects.requireNonNull(checked.root()), kinds, point -> true);
            notes.otherPoints().stream()
                    .filter(point -> kinds.contains(point.kind()))
                    .forEach(points::add);
            if (evidence.isRealTime()) {
                // A fault that none of the repeated runs reached would have made the answer flaky.
                points.addAll(experiment.faults().faults());
            }
            return points;
        });
    }

    /** Judges an experiment whose target repeatedly failed. Only the first line of {@code message} is kept. */
    public static Judgement judgeTargetFailure(String message) {
        String reason = NO_ANSWER + ": " + message.lines().findFirst().orElse("");
        return new Judgement(Outcome.MISSING_EVIDENCE, reason, 0, NO_ANSWER_CAUSE, null);
    }

    private static SpanTree.@Nullable Problem findProblem(Evidence evidence, SpanTree tree) {
        Boolean passed = evidence.passed();
        SpanNode root = tree.getRoot();
        if (passed == null) {
            return new SpanTree.Problem("no reported outcome", null);
        }
        if (tree.getProblem() == null
                && root != null
                && passed != root.getResult().equals(Results.PASS)) {
            return new SpanTree.Problem("an outcome that disagrees with the root's result", null);
        }
        return tree.getProblem();
    }

    private static Cause findCause(
            Evidence evidence, TraceNode root, String reason, FaultSet faults, Set<TraceNode> faultedSpans) {
        return addZeroCounts(
                addEntryEndpoint(findViolationCause(evidence, root, reason, faults, faultedSpans), evidence, root),
                root,
                reason);
    }

    private static Cause findViolationCause(
            Evidence evidence, TraceNode root, String reason, FaultSet faults, Set<TraceNode> faultedSpans) {
        FailurePath path = new FailureTracer(root, faultedSpans).tracePath();
        boolean isUnexplained = path.nodes().size() == 1 && !evidence.structured();
        // If no span explains the failure, and no set of this target is ever predicted, the reason tells causes apart.
        Cause cause = isUnexplained
                ? new Cause(
                        Outcome.VIOLATION,
                        "",
                        evidence.notes() == null ? root.getResult() : Results.FAIL,
                        removeNumbers(reason))
                : path.cause();
        if (evidence.notes() != null && root.getResult().equals(Results.PROCESS_EXITED)) {
            return ExitCauses.refineByFaults(
                    NO_ANSWER_CAUSE.withKind(Outcome.VIOLATION).refine("", root.getResult(), removeNumbers(reason)),
                    faults);
        }
        // One missing fallback gives 500 under one fault and 504 under another, so an error status is no effect.
        boolean isErrorStatus = root.getResult().equals(Results.FAIL)
                && ERROR_STATUS.matcher(reason).lookingAt();
        if (evidence.notes() == null) {
            return ClientResult.addReason(cause, path, evidence.structured(), reason);
        }
        if (!isUnexplained && isErrorStatus) {
            return cause;
        }
        // The spans of real services show no check and no degraded response, so the cause is the failed call together
        // with its effect. A duplicate write and an error page that follow from one call are two findings.
        Cause origin = isUnexplained ? FailureTracer.traceHandledFailure(root, faultedSpans) : cause;
        if (origin == null) {
            return cause.refine(cause.service(), cause.subject(), describeEffect(reason));
        }
        String prefix = origin.mechanism() + FailurePath.EFFECT_SEPARATOR;
        // Each refinement leaves the id of an earlier release.
        return cause.refine(new Cause(
                        cause.kind(),
                        origin.service(),
                        SpanNames.maskUrlIds(origin.subject()),
                        SpanNames.maskUrlIds(origin.mechanism())
                                + FailurePath.EFFECT_SEPARATOR
                                + removeNumbers(reason)))
                .refine(origin.service(), origin.subject(), prefix + describeEffect(reason))
                .refineEndpoint(Objects.requireNonNull(origin.endpoint()));
    }

    /**
     * The root of real services stands for the handlers of all steps of the request. So a later step's number names its endpoint, and so
     * does its input, which holds the request's attributes that select a path.
     */
    private static Cause addEntryEndpoint(Cause cause, Evidence evidence, TraceNode root) {
        if (evidence.notes() == null || !"".equals(cause.endpoint())) {
            return cause;
        }
        Matcher step = LATER_STEP.matcher(getReason(evidence));
        String stepName = step.find() ? step.group(1) : "";
        Cause refined = cause.refineEndpoint(stepName);
        return root.getKind() instanceof SpanKind.Internal internal && internal.input() != null
                ? refined.refineEndpoint((stepName + " " + internal.input()).strip())
                : refined;
    }

    /** A check that prints a count of 0 reports lost work, and with a larger count repeated work, so the cause keeps the zeros. */
    private static Cause addZeroCounts(Cause cause, TraceNode root, String reason) {
        String effect = removeNonzeroNumbers(reason);
        return root.getResult().equals(Results.CHECK_FAILED)
                ? cause.refine(
                        cause.service(), cause.subject(), cause.mechanism().replace(removeNumbers(reason), effect))
                : cause;
    }

    private static String removeNonzeroNumbers(String reason) {
        return Arrays.stream(ZERO_COUNT.split(reason, -1))
                .map(EvidenceChecker::removeNumbers)
                .collect(Collectors.joining("0"));
    }

    /** Returns {@code reason} without its numbers, but for a status below 400, which is a wrong answer and not an error. */
    private static String describeEffect(String reason) {
        Matcher status = WRONG_STATUS.matcher(reason);
        int prefixLength = status.lookingAt() ? status.end() : 0;
        return reason.substring(0, prefixLength) + removeNumbers(reason.substring(prefixLength));
    }

    private static Cause findMissingEvidenceCause(
            Evidence evidence, @Nullable SpanNode root, SpanTree.Problem problem) {
        if (root != null && !root.getResult().equals(Results.PASS)) {
            FailurePath path = FailurePath.traceFailure(root);
            Cause cause = path.cause();
            if (path.nodes().size() > 1) {
                return cause.withKind(Outcome.MISSING_EVIDENCE);
            }
        }
        SpanNode node = problem.node();
        String service = node == null ? "" : SpanNames.getServiceName(node.scope.getInstance());
        String subject =
                node == null && !getReason(evidence).isEmpty() ? removeNumbers(getReason(evidence)) : "evidence";
        return new Cause(Outcome.MISSING_EVIDENCE, service, subject, problem.description());
    }

    private static String describeProblem(Evidence evidence, SpanTree.Problem problem) {
        StringBuilder text = new StringBuilder(getReason(evidence));
        text.append(text.isEmpty() ? "" : "; ").append("the evidence has ").append(problem.description());
        SpanNode node = problem.node();
        if (node != null) {
            text.append(" at span '").append(node.getName()).append('\'');
            String path = node.scope.getPath();
            text.append(path.isEmpty() || path.equals(node.getName()) ? "" : " of " + path);
        }

        return text.toString();
    }

    private static Judgement createJudgement(@Nullable Cause cause, String reason, SpanTree tree, Evidence evidence) {
        Outcome outcome = cause == null ? Outcome.PASS : cause.kind();
        RunNotes notes = evidence.notes();
        if (notes == null) {
            return new Judgement(outcome, reason, tree.getDigest(), cause, evidence.version());
        }
        String laterCheck = getLaterCheck(evidence);
        return new Judgement(
                outcome,
                reason + laterCheck,
                RunNotes.EVIDENCE_DIGEST,
                cause == null || laterCheck.isEmpty()
                        ? cause
                        : cause.refineResult(ClientResult.maskResult(laterCheck.substring("; ".length()))),
                evidence.version(),
                null,
                notes.withoutTrace());
    }

    /** Replaces counts, attempt numbers and replica indexes, which vary between the sets of one defect. */
    static String removeNumbers(String reason) {
        return reason.replaceAll("\\b[0-9]+\\b", "N");
    }

    /** Returns the reason of the first failure of the run. */
    private static String getReason(Evidence evidence) {
        String reason = Objects.requireNonNullElse(evidence.reason(), "");
        return reason.substring(0, reason.length() - getLaterCheck(evidence).length());
    }

    /** Returns the end of the reason, from {@link Results#LATER_CHECK_SEPARATOR} on, or an empty string. */
    private static String getLaterCheck(Evidence evidence) {
        String reason = Objects.requireNonNullElse(evidence.reason(), "");
        int index = reason.indexOf(Results.LATER_CHECK_SEPARATOR);
        RunNotes notes = evidence.notes();
        return index < 0 || notes == null || notes.flakiness() != null ? "" : reason.substring(index);
    }
}
