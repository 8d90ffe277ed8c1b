package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.Site;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.solver.guarded.proto.Job;

/**
 * Drops retries that no run has shown. If attempts are named {@code CALL@NUMBER}, one run then shows a whole chain of them,
 * which would take a round for each. A fault on an attempt that is never made has no effect.
 */
final class RetrySpeculation {
    /** A round waits for its slowest run. Retries with a longer timeout are shown by crashes, which take no time. */
    static final long MAX_TIMEOUT_MS = 1000;

    private static final Pattern NUMBERED_NAME = Pattern.compile("(.*@)([0-9]{1,6})", Pattern.DOTALL);

    private final Workspace workspace;
    private final Predicate<Fault> isInScope;
    private final Packer.Pack pack;
    private final int lastNumber;
    private final List<Fault> faults = new ArrayList<>();

    private RetrySpeculation(Workspace workspace, Packer.Pack pack, Job job) {
        this.workspace = workspace;
        this.pack = pack;
        // The attempt after the last that the job's faults can drop shows how the call fails.
        lastNumber = job.getSize() + 1;
        isInScope = workspace.options.filter().toPredicate();
    }

    /** Returns faults on the unobserved retries that may follow the claims of {@code pack}. */
    static List<Fault> listFaults(Workspace workspace, Packer.Pack pack, Job job) {
        RetrySpeculation speculation = new RetrySpeculation(workspace, pack, job);
        workspace.scenario.replaceInjected(pack.faults);
        speculation.visitRun(workspace.predictRun(pack.classIndex), workspace.sites.getRoot());
        workspace.scenario.replaceInjected(IntList.of());
        return speculation.faults;
    }

    private void visitRun(Derivation run, Site site) {
        for (Derivation.Step step : run.steps) {
            Site inner = step.child() instanceof Child.Rpc rpc ? workspace.sites.getChild(site, rpc.nameId) : site;
            if (step.run().undetermined) {
                visitRun(step.run(), inner);
            }
            if (run.hypothesis != null
                    && step.child() instanceof Child.Rpc rpc
                    && step.run().result == ResultTable.TIMEOUT
                    && pack.claims.contains(run.hypothesis.key())) {
                addRetries(run.hypothesis.rule().getHandler(), rpc, inner);
            }
        }
    }

    private void addRetries(Rule handler, Child.Rpc attempt, Site site) {
        Matcher name = NUMBERED_NAME.matcher(attempt.spec.name());
        if (!name.matches() || attempt.kind.timeoutMs() > MAX_TIMEOUT_MS) {
            return;
        }
        Set<String> knownNames = new HashSet<>();
        handler.children.forEach(child -> HandlerScripts.visitAttempts(child, rpc -> knownNames.add(rpc.spec.name())));
        String path = workspace.sites.formatPath(site);
        String callPath = path.substring(0, path.length() - name.group(2).length());
        for (int number = Integer.parseInt(name.group(2)) + 1;
                number <= lastNumber && !knownNames.contains(name.group(1) + number);
                number++) {
            Fault fault = new Fault(FaultKind.DROP_REQUEST, callPath + number);
            if (isInScope.test(fault)) {
                faults.add(fault);
            }
        }
    }
}
