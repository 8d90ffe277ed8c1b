package org.ldfi.junit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.ldfi.api.LocalCampaign;
import org.ldfi.api.LocalResult;
import org.ldfi.cluster.thread.Threads;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.NearestName;
import org.ldfi.model.Request;
import org.ldfi.simulation.SimulationTarget;
import org.ldfi.solver.Finding;

/** Turns the campaign or the replay that {@code settings} describe into the outcome of a test. */
record SimulationCheck(LdfiTest settings, SimulationTarget target) {
    void assertNoFailure() {
        if (!settings.replay().isBlank()) {
            replayFaults(
                    FaultSet.parse(Stream.of(settings.replay().split("[,\\s]+"))
                            .filter(id -> !id.isEmpty())
                            .toList()),
                    target::replayExperiment);
            Assumptions.abort("[" + settings.replay() + "] passes; remove 'replay' to search all fault sets");
        }
        runWithoutFaults();
        List<FaultKind> kinds =
                Stream.of(settings.faultKinds()).map(FaultKind::parse).toList();
        target.checkFaultKinds(kinds);
        LocalCampaign campaign = new LocalCampaign(() -> target)
                .setMaxFaults(settings.maxFaults())
                .setSeeds(Arrays.stream(settings.seeds()).boxed().toList())
                .setRequests(parseRequests())
                .setFilter(new FaultFilter(kinds, List.of(), List.of(settings.exclude())))
                .setMaxDuration(Duration.ofSeconds(settings.maxDurationSeconds()));
        LocalResult result;
        try {
            result = campaign.run();
        } catch (RuntimeException e) {
            checkAbortedRun("INCOMPLETE", true);
            throw e;
        }
        boolean hasPassed = result.verdict() == LocalResult.Verdict.NO_BUG;
        String description = hasPassed ? "INCOMPLETE" : describeResult(result);
        checkAbortedRun(description, result.verdict() == LocalResult.Verdict.INCOMPLETE);
        if (!hasPassed) {
            throw new AssertionError(description);
        }
    }

    /** Reports a wrong definition with its stack trace. It has its own thread, because a handler may block for good. */
    private void runWithoutFaults() {
        FutureTask<?> task = new FutureTask<>(() -> replayFaults(FaultSet.of(), target::runTwice), null);
        Threads.createFactory("first-run").newThread(task).start();
        try {
            int timeoutSeconds = settings.maxDurationSeconds();
            task.get(timeoutSeconds > 0 ? timeoutSeconds : Long.MAX_VALUE, TimeUnit.SECONDS);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        } catch (TimeoutException e) {
            String description = "INCOMPLETE: the runs without faults have exceeded maxDurationSeconds";
            checkAbortedRun(description, true);
            throw new AssertionError(description, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        } finally {
            task.cancel(true);
        }
    }

    private void checkAbortedRun(String description, boolean mayBeBlocked) {
        target.findAbortedRun()
                .or(() -> target.findBlockedRun().filter(run -> mayBeBlocked))
                .ifPresent(run -> {
                    Throwable cause = run.cause();
                    throw new AssertionError(
                            "a run has no result" + describeScope(run.experiment()) + ": "
                                    + cause.getClass().getSimpleName() + ": " + cause.getMessage()
                                    + formatReplayLine(run.experiment()) + "\n\n" + description,
                            cause);
                });
    }

    /** A fault that no run reaches has no effect, so a pass under it shows nothing. */
    private void replayFaults(FaultSet faults, Function<Experiment, SimulationTarget.Replay> runner) {
        List<FaultKind> kinds =
                faults.faults().stream().map(Fault::kind).distinct().toList();
        Set<String> reachedIds = new TreeSet<>();
        for (long seed : settings.seeds()) {
            for (Request request : parseRequests()) {
                Experiment experiment = new Experiment(seed, request, faults);
                SimulationTarget.Replay replay = runner.apply(experiment);
                if (!Boolean.TRUE.equals(replay.evidence().passed())) {
                    AssertionError error =
                            new AssertionError("the run with the faults [" + faults + "]" + describeScope(experiment)
                                    + " failed: " + replay.evidence().reason());
                    replay.exceptions().forEach(error::addSuppressed);
                    throw error;
                }
                if (replay.evidence().nondeterminism() != null) {
                    throw new AssertionError("INCOMPLETE: the target is not deterministic" + describeScope(experiment)
                            + ": " + replay.evidence().nondeterminism());
                }
                EvidenceChecker.judgeRun(experiment, replay.evidence())
                        .reachedPoints()
                        .apply(kinds)
                        .forEach(point -> reachedIds.add(point.getId()));
            }
        }
        for (String id : faults.getIds()) {
            if (!reachedIds.contains(id)) {
                throw new IllegalArgumentException("'replay' has the fault '" + id + "', which no run reaches"
                        + NearestName.formatHint(id, reachedIds));
            }
        }
    }

    private String describeResult(LocalResult result) {
        List<String> lines = new ArrayList<>();
        lines.add((result.verdict() == LocalResult.Verdict.INCOMPLETE ? "INCOMPLETE" : "BUGS FOUND") + " (findings: "
                + result.findings().size() + ", maxFaults: " + settings.maxFaults() + ", experiments: "
                + result.experimentCount() + ")");
        result.notices().forEach(notice -> lines.add("notice: " + notice));
        result.findings().forEach(finding -> lines.add(describeFinding(finding)));
        return String.join("\n", lines);
    }

    private String describeFinding(Finding finding) {
        Cause cause = finding.cause();
        String exceptions = target.replayExperiment(finding.experiment()).exceptions().stream()
                .map(exception -> exception.getClass().getSimpleName() + ": " + exception.getMessage())
                .distinct()
                .map(text -> "\n  thrown: " + text)
                .collect(Collectors.joining());
        return "\n" + finding.id() + ": " + finding.judgement().reason() + describeScope(finding.experiment())
                + "\n  cause:  " + (cause.service().isEmpty() ? "" : "in " + cause.service() + ", ") + cause.subject()
                + ": " + cause.mechanism()
                + exceptions
                + formatReplayLine(finding.experiment());
    }

    private static String formatReplayLine(Experiment experiment) {
        return "\n  replay = \"" + String.join(", ", experiment.faults().getIds()) + "\"";
    }

    private String describeScope(Experiment experiment) {
        return (settings.seeds().length > 1 ? " for seed " + experiment.seed() : "")
                + (settings.requests().length > 1
                        ? " for request " + experiment.request().attributes()
                        : "");
    }

    private List<Request> parseRequests() {
        return Stream.of(settings.requests()).map(SimulationCheck::parseRequest).toList();
    }

    private static Request parseRequest(String text) {
        Map<String, String> attributes = new TreeMap<>();
        for (String pair : text.isBlank() ? new String[0] : text.split(",")) {
            String[] parts = pair.split("=", 2);
            if (parts.length < 2 || attributes.put(parts[0].strip(), parts[1].strip()) != null) {
                throw new IllegalArgumentException("the request '" + text + "' has the part '" + pair
                        + "'; expected key=value, with each key once");
            }
        }
        return new Request(attributes);
    }
}
