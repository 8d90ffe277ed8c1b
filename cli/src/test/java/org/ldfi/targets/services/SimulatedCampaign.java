package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.ldfi.lineage.CheckedEvidence;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.model.ScopeLimit;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.config.ServicesReader;
import org.ldfi.targets.services.run.ServiceEnvironment;

/** Judges every single fault of a {@link SimulatedSystem}. */
final class SimulatedCampaign {
    record CampaignResult(
            Map<Fault, String> failuresByFault,
            Map<Fault, String> flakinessByFault,
            Set<String> gapMessages,
            Set<String> limitKinds,
            long durationNanos) {}

    private SimulatedCampaign() {}

    /** Searches as a campaign with one fault does: it confirms each failure, and starts again after an invalidation. */
    static CampaignResult runCampaign(String servicesText, SimulatedSystem system, Path directory)
            throws TargetException {
        try (ServiceEnvironment environment =
                new ServiceEnvironment(ServicesReader.parse(servicesText, "services.yaml", directory), system)) {
            FakeCampaignLog log = new FakeCampaignLog();
            log.isEmbedded = true;
            environment.profileLog.joinCampaign(log);
            HttpTarget target = new HttpTarget(environment);
            Map<Fault, String> failures = new TreeMap<>();
            Map<Fault, String> flakiness = new TreeMap<>();
            for (int restartCount = -1; restartCount < log.restartReasons.size(); ) {
                restartCount = log.restartReasons.size();
                failures.clear();
                flakiness.clear();
                for (Fault fault : listPoints(target)) {
                    Judgement judgement = judgeFault(target, fault);
                    judgement = judgement.outcome() == Outcome.PASS ? judgement : judgeFault(target, fault);
                    if (judgement.outcome() != Outcome.PASS) {
                        (judgement.notes().flakiness() == null ? failures : flakiness).put(fault, judgement.reason());
                    }
                }
            }
            Set<String> gapMessages = new TreeSet<>();
            log.openGapsByKey.values().forEach(gap -> gapMessages.add(gap.message()));
            return new CampaignResult(
                    failures,
                    flakiness,
                    gapMessages,
                    log.limits.stream().map(ScopeLimit::kind).collect(Collectors.toSet()),
                    system.time.getNanos());
        }
    }

    /** Judges {@code faults} together, after the request without faults. */
    static Judgement judgeFaultSet(String servicesText, SimulatedSystem system, Path directory, FaultSet faults)
            throws TargetException {
        try (ServiceEnvironment environment =
                new ServiceEnvironment(ServicesReader.parse(servicesText, "services.yaml", directory), system)) {
            HttpTarget target = new HttpTarget(environment);
            listPoints(target);
            Experiment experiment = new Experiment(1, Request.EMPTY, faults);
            return EvidenceChecker.checkEvidence(experiment, target.run(experiment))
                    .judgement();
        }
    }

    private static Set<Fault> listPoints(HttpTarget target) throws TargetException {
        Experiment experiment = new Experiment(1, Request.EMPTY, FaultSet.EMPTY);
        Evidence evidence = target.run(experiment);
        CheckedEvidence checked = EvidenceChecker.checkEvidence(experiment, evidence);
        assertThat(checked.judgement().outcome())
                .as(checked.judgement().reason())
                .isEqualTo(Outcome.PASS);
        Set<Fault> points =
                new TreeSet<>(InjectionPoints.collectPoints(checked.root(), FaultKind.SERVICE_DEFAULTS, point -> true));
        points.addAll(evidence.notes().otherPoints());
        points.removeIf(point -> !FaultKind.SERVICE_DEFAULTS.contains(point.kind()));
        return points;
    }

    private static Judgement judgeFault(HttpTarget target, Fault fault) throws TargetException {
        Experiment experiment = new Experiment(1, Request.EMPTY, FaultSet.EMPTY.with(fault));
        return EvidenceChecker.checkEvidence(experiment, target.run(experiment)).judgement();
    }
}
