package org.ldfi.campaign.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.ldfi.campaign.TargetProvider;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Request;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.oracle.ExhaustiveSearch;

/** An emulated mesh that records its runs, can misbehave, and knows the oracle's answer. */
final class SimulatedTarget {
    final List<Request> requests;
    final List<Run> runs = new ArrayList<>();
    final List<String> closedFactoryHosts = new ArrayList<>();
    Behaviour behaviour = (run, evidence) -> evidence;
    /** Replaces each trace of a probe, given the host. While it is null, the target offers no probes. */
    ProbeBehaviour probeBehaviour;

    boolean runsSessionsInOrder = true;
    /** While it is set, a factory's start fails, and that factory repeats the failure from then on. */
    boolean failsToStart;

    /** While it is set, the answers need a verification, which it performs. */
    Verifier verifier;

    @FunctionalInterface
    interface Verifier {
        void verifyAnswers(String host, CampaignContext campaign) throws TargetException;
    }

    /** What the factories have joined last, by host. */
    final Map<String, CampaignContext> campaignsByHost = new HashMap<>();

    /** Gives the answers that the behaviours replace. */
    Target delegate;

    private final Emulator emulator;
    private final Map<List<Integer>, List<FaultSet>> oracleAnswers = new HashMap<>();

    /** One call of the target. */
    record Run(Experiment experiment, String host, boolean isFresh) {}

    /** Replaces the emulator's answer. */
    @FunctionalInterface
    interface Behaviour {
        Evidence answer(Run run, Evidence evidence) throws TargetException;
    }

    @FunctionalInterface
    interface ProbeBehaviour {
        Evidence answer(String host, Evidence trace) throws TargetException;
    }

    SimulatedTarget(Mesh mesh) {
        emulator = new Emulator(mesh);
        delegate = emulator;
        requests = mesh.requests();
    }

    TargetProvider.Factory createFactory(String host) {
        return new TargetProvider.Factory() {
            private boolean hasFailed;
            private CampaignContext campaign;

            @Override
            public void joinCampaign(CampaignContext newCampaign) {
                campaign = newCampaign;
                campaignsByHost.put(host, newCampaign);
            }

            @Override
            public boolean needsVerification() {
                return verifier != null;
            }

            @Override
            public void verifyAnswers() throws TargetException {
                verifier.verifyAnswers(host, campaign);
            }

            @Override
            public Target openTarget() throws TargetException {
                hasFailed |= failsToStart;
                if (hasFailed) {
                    throw TargetException.ofInfrastructure("the port is already in use");
                }
                return new Instance(host);
            }

            @Override
            public void close() {
                closedFactoryHosts.add(host);
            }
        };
    }

    List<Run> findRuns(Experiment experiment) {
        return runs.stream().filter(run -> run.experiment().equals(experiment)).toList();
    }

    Judgement replayExperiment(Experiment experiment) {
        try {
            return EvidenceChecker.checkEvidence(experiment, delegate.run(experiment))
                    .judgement();
        } catch (TargetException exception) {
            throw new AssertionError(exception);
        }
    }

    List<FaultSet> findMinimalFailingSets(int requestIndex, int maxFaults) {
        return oracleAnswers.computeIfAbsent(
                List.of(requestIndex, maxFaults),
                key -> new ExhaustiveSearch(
                                () -> emulator, EvidenceChecker::judgeRun, FaultFilter.DEFAULT, maxFaults, maxFaults, 1)
                        .findFailingSets(1, requests.get(requestIndex))
                        .failingSets());
    }

    private final class Instance implements Target {
        private final String host;
        private boolean isFresh = true;

        Instance(String host) {
            this.host = host;
        }

        @Override
        public Evidence run(Experiment experiment) throws TargetException {
            Run run = new Run(experiment, host, isFresh);
            isFresh = false;
            runs.add(run);
            return behaviour.answer(run, delegate.run(experiment));
        }

        @Override
        public Optional<List<Evidence>> runProbe(org.ldfi.model.Probe probe) throws TargetException {
            isFresh = false;
            List<Evidence> traces = new ArrayList<>();
            for (Evidence trace : delegate.runProbe(probe).orElseThrow()) {
                traces.add(probeBehaviour.answer(host, trace));
            }
            return Optional.of(traces);
        }

        @Override
        public boolean offersProbes() {
            return probeBehaviour != null;
        }

        @Override
        public boolean runsSessionsInOrder() {
            return runsSessionsInOrder;
        }
    }
}
