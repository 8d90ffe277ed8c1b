package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.solver.guarded.HandlerRuns.Attempt;
import org.ldfi.solver.guarded.HandlerRuns.HandlerRun;
import org.ldfi.solver.guarded.proto.Job;

/**
 * Drops retries that no run has shown. If attempts are named {@code CALL@NUMBER}, one run then shows a whole chain of them,
 * which would take a round for each. A fault on an attempt that is never made has no effect.
 */
final class RetrySpeculation {
    /** A round waits for its slowest run. Retries with a longer timeout may together only double the time of their pack. */
    static final long MAX_TIMEOUT_MS = 1000;

    private static final Pattern NUMBERED_NAME = Pattern.compile("(.*@)([0-9]{1,6})", Pattern.DOTALL);

    private final Workspace workspace;
    private final HandlerRuns handlerRuns;
    private final Predicate<Fault> isInScope;
    private final int size;
    private final Set<Fault> faults = new LinkedHashSet<>();
    private long spareMs;

    private RetrySpeculation(Workspace workspace, HandlerRuns handlerRuns, int size, long spareMs) {
        this.workspace = workspace;
        this.handlerRuns = handlerRuns;
        this.size = size;
        this.spareMs = spareMs;
        isInScope = workspace.options.filter().toPredicate();
    }

    /** Returns faults on the unobserved retries that may follow the claims of {@code pack}. */
    static List<Fault> listFaults(Workspace workspace, HandlerRuns handlerRuns, Packer.Pack pack, Job job) {
        workspace.scenario.replaceInjected(pack.faults);
        Derivation run = workspace.predictRun(pack.classIndex);
        RetrySpeculation speculation =
                new RetrySpeculation(workspace, handlerRuns, job.getSize(), run.measureExtentMs());
        pack.claims
                .longStream()
                .sorted()
                .mapToObj(key -> handlerRuns.findHypothesis(run, key))
                .filter(Objects::nonNull)
                .forEach(speculation::addRetries);
        workspace.scenario.replaceInjected(IntList.of());
        speculation.faults.removeAll(workspace.sites.toFaultSet(pack.faults).faults());
        return List.copyOf(speculation.faults);
    }

    private void addRetries(HandlerRun caller) {
        for (Attempt attempt : handlerRuns.listAttempts(caller)) {
            Matcher name = NUMBERED_NAME.matcher(attempt.getName());
            if (attempt.mayBeRetried() && attempt.result() == ResultTable.TIMEOUT && name.matches()) {
                addRetries(caller, attempt, name.group(1), Integer.parseInt(name.group(2)));
            }
        }
    }

    private void addRetries(HandlerRun caller, Attempt attempt, String prefix, int attemptNumber) {
        String path = workspace.sites.formatPath(caller.site());
        long timeoutMs = attempt.rpc().kind.timeoutMs();
        long costMs = timeoutMs > MAX_TIMEOUT_MS ? timeoutMs : 0;
        for (int number = attemptNumber + 1;
                number <= size
                        && attempt.mayHaveSuccessor(prefix + number)
                        && costMs <= spareMs
                        && !handlerRuns.hasAttempt(caller.handler(), prefix + number);
                number++) {
            Fault fault = new Fault(FaultKind.DROP_REQUEST, (path.isEmpty() ? "" : path + "/") + prefix + number);
            if (isInScope.test(fault) && faults.add(fault)) {
                spareMs -= costMs;
            }
        }
    }
}
