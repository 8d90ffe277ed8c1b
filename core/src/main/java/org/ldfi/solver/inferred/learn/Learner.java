package org.ldfi.solver.inferred.learn;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.solver.AuditExtension;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.inferred.proto.FailingSets;
import org.ldfi.solver.inferred.proto.Observation;
import org.ldfi.solver.inferred.proto.Plan;
import org.ldfi.solver.inferred.proto.Profile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Learns the target under one seed, round by round. Between two calls of {@link #createPlan} and the methods that feed it, any
 * number of threads may create and reduce probes.
 */
public final class Learner {
    private static final Logger LOGGER = LoggerFactory.getLogger(Learner.class);

    /** Ten times the rounds that a mesh of 5,000 points needs. */
    private static final int MAX_PLAN_COUNT = 1000;
    /** A search of a large model takes CPU minutes, so one whose sets keep being wrong is not repeated for long. */
    private static final int MAX_MODEL_SEARCH_COUNT = 5;
    /** If the coverage needs more experiments than this, the findings are worth a search of the model before it. */
    private static final int MAX_COVERAGE_BEFORE_FINDINGS = 1000;

    private final long seed;
    private final double wholeRunCount;
    private final Knowledge knowledge;
    private final RequestClasses classes;
    private final Conformance conformance;
    private final Audit audit;
    private final Summaries summaries;
    /** These make a model that is probably right. */
    private final List<Stage> learningStages;
    /** These show that it is. */
    private final List<Stage> coverageStages;

    private Round round;
    private int planCount;
    private int modelSearchCount;
    private boolean hasUnansweredProbe;
    private boolean isCovering;
    private AuditExtension auditExtension = AuditExtension.NONE;
    private @Nullable ModelTarget model;
    private @Nullable Verification verification;

    /** The probes get ids from {@code firstProbeId} on. */
    public Learner(SearchOptions options, Profile profile, int firstProbeId) {
        seed = profile.getSeed();
        wholeRunCount = profile.getWholeRunCount();
        knowledge = new Knowledge(options, profile);
        classes = new RequestClasses(knowledge);
        SiblingModels siblings = new SiblingModels(knowledge);
        Corrections corrections = new Corrections(knowledge, siblings);
        conformance = new Conformance(knowledge, classes, corrections, siblings);
        audit = new Audit(knowledge, classes, corrections);
        summaries = new Summaries(knowledge, conformance);
        learningStages = List.of(
                corrections,
                classes,
                new Exploration(knowledge),
                unused -> knowledge.fitModels(),
                siblings,
                new Routing(knowledge),
                new RandomTests(knowledge, corrections, siblings),
                new FinalChecks(knowledge, classes),
                audit,
                conformance::planSamples);
        coverageStages = List.of(conformance::planRequests, conformance::planCombinations);
        round = new Round(firstProbeId, 0);
    }

    /** Returns the id after those of all probes so far. */
    public int getNextProbeId() {
        return round.getLastProbeId() + 1;
    }

    /** Takes the observation of a probe of the last plan. */
    public void acceptObservation(int probeId, ByteString bytes) {
        Observation observation = SolverCodec.parseMessage(Observation.parser(), bytes);
        hasUnansweredProbe |= !observation.getAnswered();
        List<String> strings = List.copyOf(observation.getStringsList());
        for (Observation.Report report : observation.getReportsList()) {
            round.addReport(
                    probeId,
                    report.getQueryIndex(),
                    new Query.Report(report.getPathPrefix(), ObservationCodec.decodeTrace(report.getTrace(), strings)));
        }
    }

    /** Takes the failing sets of the model, which the last plan asked for, and the size of the last audit. */
    public void acceptModelSets(FailingSets sets, AuditExtension extension) {
        auditExtension = extension;
        verification = new Verification(classes, getModel(), sets);
    }

    /** Learns from the answers to the last plan, and returns the next. */
    public Plan createPlan() {
        Plan.Builder plan = Plan.newBuilder().setSeed(seed);
        try {
            if (hasUnansweredProbe) {
                throw new ModelException("it did not answer a probe");
            }
            if (++planCount > MAX_PLAN_COUNT) {
                throw new ModelException("its model still changed after " + MAX_PLAN_COUNT + " rounds");
            }
            round.deliverReports();
            round = new Round(getNextProbeId(), knowledge.getMaxProbeSpans());
            fillPlan(plan);
        } catch (ModelException exception) {
            round = new Round(getNextProbeId(), 0);
            plan.setFallBackReason("no lineage can be inferred for the target, because " + exception.getMessage());
        }
        return plan.addAllGaps(summaries.listGaps())
                .addAllMajorGaps(summaries.listProgressNotices())
                .build();
    }

    private void fillPlan(Plan.Builder plan) {
        Verification pending = verification;
        if (pending != null && !pending.isContradicted()) {
            pending.planQueries(round, audit);
            if (round.getProbeCount() == 0 && isCovering) {
                audit.planExtension(round, auditExtension, pending::markContradicted);
            }
            if (round.getProbeCount() > 0) {
                plan.setProbes(describeProbes());
                return;
            }
            if (isCovering) {
                plan.setConclusion(createConclusion(pending));
                return;
            }
            plan.setEarlySets(pending.encodeSample());
            isCovering = true;
        }
        verification = null;
        planStages(learningStages);
        if (round.getProbeCount() == 0) {
            long coverageCount = conformance.estimateRemainingExperiments();
            isCovering |= coverageCount <= MAX_COVERAGE_BEFORE_FINDINGS;
            if (coverageCount > Math.max(MAX_COVERAGE_BEFORE_FINDINGS, wholeRunCount)) {
                throw new ModelException(String.format(
                        Locale.ROOT,
                        "its combinations of call results need about %,d experiments, which is more than its fault sets do",
                        coverageCount));
            }
        }
        if (isCovering) {
            planStages(coverageStages);
        }
        if (round.getProbeCount() > 0) {
            plan.setProbes(describeProbes());
        } else if (++modelSearchCount > MAX_MODEL_SEARCH_COUNT) {
            throw new ModelException("failing sets keep differing from their predictions");
        } else {
            model = new ModelTarget(classes.getClasses(), knowledge.getDigests());
            plan.setModelRequestCount(model.getRequestCount());
        }
    }

    private void planStages(List<Stage> stages) {
        for (int index = 0; index < stages.size() && round.getProbeCount() == 0; index++) {
            stages.get(index).planQueries(round);
            if (round.getProbeCount() > 0) {
                LOGGER.debug(
                        "plan {}: stage {} of {} has {} probes",
                        planCount,
                        index,
                        stages.size(),
                        round.getProbeCount());
            }
        }
    }

    private Plan.Probes.Builder describeProbes() {
        return Plan.Probes.newBuilder()
                .setFirstId(round.getFirstProbeId())
                .setCount(round.getProbeCount())
                .setDigest(round.computeDigest());
    }

    private Plan.Conclusion.Builder createConclusion(Verification verified) {
        Plan.Conclusion.Builder conclusion = Plan.Conclusion.newBuilder()
                .setSets(verified.encodeAllSets())
                .setSummary(summaries.createSummary().setSeed(seed));
        for (int index = 0; index < getModel().getRequestCount(); index++) {
            conclusion.addRequestClasses(
                    SolverCodec.encodeBitSet(classes.expandGroups(getModel().getGroups(index))));
        }
        return conclusion;
    }

    public ModelTarget getModel() {
        return Objects.requireNonNull(model);
    }

    /** Returns the probe {@code probeId} with what reduces its traces, or null if it is not one of the last plan. */
    public @Nullable PreparedProbe prepareProbe(int probeId) {
        return round.hasProbe(probeId) ? new PreparedProbe(seed, round.listEntries(probeId)) : null;
    }
}
