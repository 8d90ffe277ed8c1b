package org.ldfi.targets.services.judge;

import java.util.List;
import java.util.Locale;
import org.ldfi.model.FaultSet;
import org.ldfi.model.ScopeLimit;
import org.ldfi.targets.services.checker.RepeatPolicy;
import org.ldfi.targets.services.config.ServicesFile;
import org.ldfi.targets.services.config.ServicesFile.Service;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.profile.CoverageGaps;
import org.ldfi.targets.services.run.ExperimentAttempt;

/** Adds to the verdict what no run can test, if it applies to the services. Thread-safe. */
final class ScopeLimits {
    private final ServicesFile file;
    private final CoverageGaps gaps;
    /** The fewest runs that a passing set with faults has had. */
    private int minPassCount = Integer.MAX_VALUE;

    ScopeLimits(ServicesFile file, CoverageGaps gaps) {
        this.file = file;
        this.gaps = gaps;
    }

    /** Adds the limits that follow from the services file and from the {@code runs} without faults. */
    void addBaseline(List<Observation> runs, boolean hasProxiedCheck) {
        addEntryLimit(runs);
        addOpaqueLimits(runs);
        if (file.commands().start() != null
                || file.services().stream().anyMatch(service -> service.isOpaque() && !file.canRestart(service))) {
            addLimit(
                    "server-state",
                    "state that database servers or containers keep across restarts, and their use by other campaigns");
        }
        if (file.hasTcpService()) {
            addLimit(
                    "background-messages",
                    "pings, session settings and messages that resemble a poll, if only some runs of a fault set send them to a TCP service");
        }
        if (file.expectation().command() != null) {
            addLimit(
                    "state-changes",
                    "whether a later change of state is progress or a defect: only expect.command decides that");
        }
        if (file.expectation().command() != null && !file.usesRunId()) {
            addLimit(
                    "unkeyed-check",
                    "what later requests commit of a faulted one, and the state after all but the last request under a lasting crash: expect.command tests them only with ${run_id} in the request");
        }
        if (hasProxiedCheck) {
            addLimit(
                    "calls-during-check",
                    "calls and commands that expect.command triggers, since it runs through a proxy and they look like its own");
        }
    }

    /** Adds the limits of the {@code runs} by which {@code attempt} has passed. */
    synchronized void addPass(ExperimentAttempt attempt, List<Observation> runs) {
        FaultSet faults = attempt.experiment().faults();
        addEntryLimit(runs);
        addOpaqueLimits(runs);
        int passCount = Math.min(runs.size(), Math.max(file.repeatCount(), RepeatPolicy.DETECTION_PASS_COUNT));
        if (passCount < minPassCount) {
            minPassCount = passCount;
            addLimit(
                    "rare-failures",
                    String.format(
                            Locale.ROOT,
                            "rare failures and calls: each passing set ran at least %s, which may miss those in under %.0f%% of its runs (95%% confidence)",
                            passCount == 1 ? "once" : passCount + " times",
                            100 * RepeatPolicy.computeMissedRate(passCount)));
        }
        if (faults.faults().stream()
                .anyMatch(fault -> fault.kind().isCrash()
                        && file.getService(fault.getRealService()).start() == null)) {
            addLimit(
                    "crashed-memory",
                    "the memory that an instance loses in a crash, unless its service has a 'start' command of its own");
        }
        if (!file.timing().lateWindow().isZero()) {
            addLimit(
                    "rare-late-failures",
                    "rare failures in late work, and after a fault has lasted: most sets get one window for each");
            if (DelayedRuns.hasInstanceFault(faults) && !attempt.canRepeatUnderFaults()) {
                addLimit(
                        "rare-failures-after-mark-down",
                        "rare failures once an instance is marked down: "
                                + (file.repeatCount() == 1
                                        ? "with 'repeats: 1', each state got one request for that"
                                        : "each request needs 'reset', during which the instance was up again"));
            }
        }
    }

    private void addEntryLimit(List<Observation> runs) {
        Service entry = file.getLastEntry();
        String instance = entry.formatInstanceName(0);
        if (runs.stream()
                .flatMap(Observation::streamCalls)
                .anyMatch(call -> call.instance().equals(instance))) {
            addLimit(
                    "entry-crash",
                    "crashes of " + instance + " for the services that call it, since it also receives the request");
        }
    }

    private void addOpaqueLimits(List<Observation> runs) {
        runs.stream()
                .flatMap(Observation::streamCalls)
                .filter(call -> call.message() != null && call.message().isOpaque())
                .map(Call::getService)
                .distinct()
                .forEach(service -> gaps.addLimit(new ScopeLimit(
                        "opaque-messages",
                        service,
                        "separate faults for messages of " + service
                                + " that directly follow each other, since it uses TLS or an unknown protocol")));
    }

    private void addLimit(String kind, String message) {
        gaps.addLimit(new ScopeLimit(kind, "", message));
    }
}
