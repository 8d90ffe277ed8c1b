package org.ldfi.lineage.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.Request;
import org.ldfi.model.SpanKind;

/**
 * A partial assignment, which one thread changes as it searches. A fault is injected, excluded or undecided. An
 * attribute test is true (on), false (off) or undecided. A counter that is on is tracked by the bounds.
 */
public final class Scenario {
    private final LineageGraph graph;
    private final SiteTree sites;
    private final WorkMeter meter = new WorkMeter();
    private final IntArrayList injectedFaults = new IntArrayList();
    private final IntList attributeVariables = new IntArrayList();
    private final long[] outOfScope;
    private final VariableSet tracked;
    private final VariableSet off;

    /** The variables that a derivation reads: all that are on, but for the counters. */
    private final VariableSet on;

    private final List<Counter> trackedCounters = new ArrayList<>();
    private final IntArrayList excludedFaults = new IntArrayList();
    private final ForcedTests forcedTests;
    private int midRunCrashCount;

    public Scenario(LineageGraph graph, FaultFilter filter) {
        this.graph = graph;
        sites = new SiteTree(graph, filter);
        forcedTests = new ForcedTests(graph);
        outOfScope = graph.createVariableSet();
        tracked = new VariableSet(graph);
        off = new VariableSet(graph);
        on = new VariableSet(graph);
        Predicate<Fault> isInScope = filter.toPredicate();
        for (int variable = 0; variable < graph.getVariables().size(); variable++) {
            Object value = graph.getVariables().get(variable);
            if (value instanceof Fault fault) {
                Bits.set(outOfScope, variable, !isInScope.test(fault));
            } else if (value instanceof SpanKind.AttributeTest) {
                attributeVariables.add(variable);
            }
        }
    }

    public LineageGraph getGraph() {
        return graph;
    }

    public WorkMeter getMeter() {
        return meter;
    }

    public SiteTree getSites() {
        return sites;
    }

    /** Returns a live view of the injected faults. */
    public IntList getInjectedFaults() {
        return injectedFaults;
    }

    public int getMidRunCrashCount() {
        return midRunCrashCount;
    }

    /** Returns whether the instance crashes when the handler at {@code site} starts {@code child}. */
    boolean isCrashPoint(Child.Internal child, Site site) {
        return midRunCrashCount > 0
                && child.stepNameId >= 0
                && sites.getChild(site, child.stepNameId).isInjected(Site.CRASH_AT_START);
    }

    public boolean isOn(int variable) {
        return on.contains(variable) || tracked.contains(variable);
    }

    public boolean isOff(int variable) {
        return off.contains(variable) || !isInScope(variable);
    }

    public boolean isInScope(int variable) {
        return !Bits.get(outOfScope, variable);
    }

    /** Returns 64 bits of the set of variables that are on. */
    public long getOnWord(int word) {
        return on.getWord(word) | tracked.getWord(word);
    }

    /** Returns 64 bits of the set of variables that the search has turned off. */
    public long getOffWord(int word) {
        return off.getWord(word);
    }

    /** Returns the effects of those of {@code faults} that are given or injected. */
    public int getEffects(AttemptFaults faults) {
        int effects = faults.givenEffects();
        int[] variables = faults.variables();
        for (int index = 0; index < variables.length; index++) {
            effects |= on.contains(variables[index]) ? faults.effects()[index] : 0;
        }
        return effects;
    }

    /** Takes a variable or a fault. */
    public boolean isUndecided(int number) {
        return number < 0
                ? sites.getSite(number).isUndecided(SiteTree.getKindIndex(number))
                : !isOn(number) && !isOff(number);
    }

    /** Injects a fault that is not injected, or takes back one that is. */
    public void setInjected(int fault, boolean injected) {
        if (injected) {
            injectedFaults.add(fault);
        } else {
            injectedFaults.removeInt(injectedFaults.lastIndexOf(fault));
        }
        if (fault >= 0) {
            on.set(fault, injected);
        } else {
            sites.getSite(fault).injectedKindMask ^= 1 << SiteTree.getKindIndex(fault);
            recordPathDecision(fault, injected ? 1 : -1, true);
            if (SiteTree.isMidRunCrash(fault)) {
                midRunCrashCount += injected ? 1 : -1;
            }
        }
    }

    /** Makes {@code faults}, which must not be the live view, the only injected ones. */
    public void replaceInjected(IntList faults) {
        while (!injectedFaults.isEmpty()) {
            setInjected(injectedFaults.topInt(), false);
        }
        faults.forEach(fault -> setInjected(fault, true));
    }

    /** Returns a live view of the excluded faults, in the order of their exclusion. */
    public IntList getExcludedFaults() {
        return excludedFaults;
    }

    /** Requires an undecided fault. */
    public void excludeFault(int fault) {
        excludedFaults.add(fault);
        setExcluded(fault, true);
    }

    /** Takes back all exclusions but the first {@code keptCount}. */
    public void truncateExclusions(int keptCount) {
        while (excludedFaults.size() > keptCount) {
            setExcluded(excludedFaults.popInt(), false);
        }
    }

    private void setExcluded(int fault, boolean excluded) {
        if (fault >= 0) {
            off.set(fault, excluded);
        } else {
            sites.getSite(fault).excludedKindMask ^= 1 << SiteTree.getKindIndex(fault);
            recordPathDecision(fault, excluded ? 1 : -1, false);
        }
    }

    /** Tracks a counter that is not tracked, or stops tracking one that is. */
    public void setTracked(Counter counter, boolean isTracked) {
        tracked.set(counter.variable, isTracked);
        if (isTracked) {
            trackedCounters.add(counter);
        } else {
            trackedCounters.remove(counter);
        }
    }

    public int getTrackedCount() {
        return trackedCounters.size();
    }

    /** Returns a live view of the tracked counters. */
    public List<Counter> getTrackedCounters() {
        return trackedCounters;
    }

    public ForcedTests getForcedTests() {
        return forcedTests;
    }

    /** Returns whether a tracked counter occurs in {@code rule} or below it. */
    public boolean hasTrackedCounter(Rule rule) {
        return tracked.hashMembers(rule) != 0;
    }

    /** Returns the variables of the attribute tests that are true for {@code request}. */
    public long[] evaluateAttributes(Request request) {
        long[] trueTests = graph.createVariableSet();
        for (int variable : attributeVariables) {
            Bits.set(
                    trueTests,
                    variable,
                    ((SpanKind.AttributeTest) graph.getVariables().get(variable)).matches(request));
        }
        return trueTests;
    }

    /** Decides each attribute test on which all of {@code requests} agree, and leaves the others undecided. */
    public void setAttributes(List<long[]> requests) {
        for (int index = 0; index < attributeVariables.size(); index++) {
            int variable = attributeVariables.getInt(index);
            int trueCount = 0;
            for (long[] trueTests : requests) {
                trueCount += Bits.get(trueTests, variable) ? 1 : 0;
            }
            on.set(variable, trueCount == requests.size());
            off.set(variable, trueCount == 0);
        }
    }

    public IntList listUndecidedAttributes() {
        return IntArrayList.toList(attributeVariables.intStream().filter(this::isUndecided));
    }

    /**
     * Returns a hash of all that a derivation of {@code rule} at {@code site} reads, apart from counters and mid-run crashes. It is 0 if that is nothing.
     *
     * @param rpcNameMask covers the attempts that the derivation may start, as {@link Rule#rpcNameMask} does
     */
    long hashInjections(Rule rule, Site site, long context, long rpcNameMask) {
        long hash = on.hashMembers(rule);
        for (int index = 0; index < site.injectedChildren.size(); index++) {
            Site child = site.injectedChildren.get(index);
            hash += (rpcNameMask >> child.nameId & 1) * child.injectedHash;
        }
        return rule.contextual ? Keys.combine(hash, context) : hash;
    }

    /**
     * Returns a hash of every decision that matters to {@code rule} at {@code site}. It is 0 if there is none, the rule
     * has no context, and the filter acts below the site as it does below the root.
     */
    public long hashDecisions(Rule rule, Site site, long context) {
        long hash = hashFaultDecisions(rule, site) + tracked.hashMembers(rule) + forcedTests.hashTests(rule);
        return rule.contextual ? Keys.combine(hash, context) : hash;
    }

    /** Returns a hash of the decisions on the faults and attribute tests of {@code rule} at {@code site}. */
    public long hashFaultDecisions(Rule rule, Site site) {
        return on.hashMembers(rule) + Long.rotateLeft(off.hashMembers(rule), 31) + hashPathDecisions(rule, site);
    }

    /** Returns a hash of the decisions on the path faults of {@code rule} at {@code site}, and of the filter below the site. */
    public long hashPathDecisions(Rule rule, Site site) {
        long hash = 0;
        for (int index = 0; index < site.decidedChildren.size(); index++) {
            Site child = site.decidedChildren.get(index);
            hash += (rule.rpcNameMask >> child.nameId & 1) * (child.injectedHash + child.excludedHash);
        }
        return site.filterState == 0 ? hash : Keys.combine(hash, site.filterState);
    }

    /** Returns false only if no run of {@code rule} at {@code site} reaches {@code fault}. */
    public boolean mayReachFault(Rule rule, Site site, int fault) {
        if (fault >= 0) {
            return rule.hasVariable(fault);
        }
        Site child = sites.getSite(fault);
        while (child.parent != null && child.parent != site) {
            child = child.parent;
        }
        return child.parent != null && (rule.rpcNameMask >> child.nameId & 1) != 0;
    }

    private void recordPathDecision(int fault, int change, boolean isInjection) {
        long term = change * Keys.combine(fault, isInjection ? 1 : 2);
        for (Site site = sites.getSite(fault); site.parent != null; site = site.parent) {
            if (isInjection) {
                site.injectedHash += term;
                if (site.injectedHash == 0) {
                    site.parent.injectedChildren.remove(site);
                } else if (site.injectedHash == term) {
                    site.parent.injectedChildren.add(site);
                }
            } else {
                site.excludedHash += term;
            }
            site.decisionCount += change;
            if (site.decisionCount == 0) {
                site.parent.decidedChildren.remove(site);
            } else if (site.decisionCount == 1 && change == 1) {
                site.parent.decidedChildren.add(site);
            }
        }
    }
}
