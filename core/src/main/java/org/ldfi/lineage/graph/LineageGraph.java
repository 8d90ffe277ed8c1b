package org.ldfi.lineage.graph;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.proto.ActionMessage;
import org.ldfi.lineage.graph.proto.Fragment;
import org.ldfi.model.AttemptAddress;
import org.ldfi.model.Destination;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Interner;
import org.ldfi.model.RulePromises;
import org.ldfi.model.SpanKind;

/**
 * The rules that were observed under one seed, for requests that may share them.
 *
 * <p>A <em>variable</em> is something that rules in different parts of the tree can have in common: a fault that is
 * not tied to one path, a counter or an attribute test. Ids depend only on the order of the merged fragments. Any
 * number of threads may read the graph while none merges.
 */
public final class LineageGraph {
    private static final Child[] NO_CHILDREN = {};

    private final Long2ObjectMap<State> states = new Long2ObjectOpenHashMap<>();
    private final Long2LongMap actionKeysByState = new Long2LongOpenHashMap();
    private final Long2ObjectMap<Action> actions = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<Rule> rulesByKey = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<KnownPrefix> prefixesByStateKey = new Long2ObjectOpenHashMap<>();
    private final List<Rule> rules = new ArrayList<>();
    private final Interner<Object> variables = new Interner<>();
    private final Interner<String> rpcNames = new Interner<>();
    private final Map<String, Counter> countersByKey = new HashMap<>();
    private final List<Counter> counters = new ArrayList<>();
    private final List<Child.CounterTest> counterTests = new ArrayList<>();
    private final Int2ObjectMap<Counter> crashCounters = new Int2ObjectOpenHashMap<>();
    private final Int2IntMap attributeDepths = new Int2IntOpenHashMap();
    private final ResultTable results = new ResultTable();
    private final List<FaultKind> faultKinds;
    private final FaultSet givenFaults;
    private final AttemptMeasures measures = new AttemptMeasures();
    private final RuleSharing sharing;
    private final Rule root;

    /**
     * Triples, as in a fragment, whose source or rule is not in the graph yet. After an upgrade one delta holds the runs of
     * many rounds, and the later ones continue from copies.
     */
    private LongList unlinkedAlternatives = new LongArrayList();

    private @Nullable String contractViolation;
    private int assignedMeasureCount;
    private boolean opaqueRuleSeen;
    private boolean zeroLatencySeen;

    /** The revision that is being built. */
    private int revision = 1;

    /** The version of the lineage that is being merged. */
    int lineageVersion;

    private volatile @Nullable SuccessorGuesser guesser;

    /** An {@link Action.Prefix}, whose stage is the action of {@code state}. */
    record KnownPrefix(State state, long horizonMs) {}

    /** The variable of an instance that can crash in mid-run. */
    private record Instance(String name) {}

    LineageGraph(List<FaultKind> faultKinds) {
        this(new FaultFilter(faultKinds, List.of(), List.of()), 0, 0, new SharedRules(RulePromises.NONE, Map.of()));
    }

    LineageGraph(FaultFilter filter, long graphKey, long groupKey, SharedRules sharedRules) {
        faultKinds = filter.kinds();
        givenFaults = FaultSet.parse(filter.given());
        sharing = new RuleSharing(this, graphKey, groupKey, sharedRules);
        root = getOrCreateRule(RuleScope.ROOT, sharing.getRootKey());
    }

    public Rule getRoot() {
        return root;
    }

    public List<Rule> getRules() {
        return rules;
    }

    public List<Counter> getCounters() {
        return counters;
    }

    /** Returns the counter of an instance's mid-run crashes, or null if {@code number} is a fault or another variable. */
    public @Nullable Counter findCrashCounter(int number) {
        return crashCounters.get(number);
    }

    public List<Child.CounterTest> getCounterTests() {
        return counterTests;
    }

    /** Requires the variable of a counter or of an instance that can crash in mid-run. */
    public Counter getCounter(int variable) {
        return getVariables().get(variable) instanceof String key
                ? getOrCreateCounter(key)
                : crashCounters.get(variable);
    }

    public ResultTable getResults() {
        return results;
    }

    /** Returns each variable's {@link Fault}, counter key, instance or {@link SpanKind.AttributeTest}, by id. */
    public List<Object> getVariables() {
        return variables.getValues();
    }

    /** Returns the fewest attempts that enclose a span of the attribute test {@code variable}. */
    public int getAttributeDepth(int variable) {
        return attributeDepths.get(variable);
    }

    /** Returns an empty bit set of variables. */
    public long[] createVariableSet() {
        return new long[(getVariables().size() + 63) / 64];
    }

    public boolean hasOpaqueRule() {
        return opaqueRuleSeen;
    }

    /**
     * Returns whether a set may derive through a prefix although none of its subsets reaches that state. With no latency,
     * a mid-run crash can cause a timeout at the crash time, and the crashing instance's reaction then shows only in truncated spans.
     */
    public boolean mayDependOnPrefixes() {
        return zeroLatencySeen && !states.keySet().containsAll(prefixesByStateKey.keySet());
    }

    public int getStateCount() {
        return states.size();
    }

    public @Nullable State findState(long key) {
        return states.get(key);
    }

    /** Returns the longest prefix that truncated spans have shown of the state {@code stateKey}, or null. */
    @Nullable
    KnownPrefix findPrefix(long stateKey) {
        return prefixesByStateKey.get(stateKey);
    }

    /** Returns the key of the action of the state {@code stateKey}, or 0 if the state is unknown. */
    long findActionKey(long stateKey) {
        return actionKeysByState.get(stateKey);
    }

    public SuccessorGuesser getGuesser() {
        // Threads that race compute equal values.
        SuccessorGuesser current = guesser;
        if (current == null) {
            current = new SuccessorGuesser(this);
            guesser = current;
        }
        return current;
    }

    boolean hasAction(long key) {
        return actions.containsKey(key);
    }

    public int findVariable(Fault fault) {
        return variables.findId(fault);
    }

    public Interner<String> getRpcNames() {
        return rpcNames;
    }

    /** @throws ContractViolationException if the observed states contradict the target's {@link RulePromises} */
    public void checkPromises() {
        if (contractViolation != null) {
            throw new ContractViolationException(contractViolation);
        }
    }

    void mergeFragment(Fragment fragment) {
        addFragment(fragment);
        finishRevision();
    }

    /**
     * Adds the alternatives that are new. A fragment lists a rule's states after the state that starts the rule. The graph
     * may be read again after {@link #finishRevision}.
     */
    void addFragment(Fragment fragment) {
        for (ActionMessage action : fragment.getActionsList()) {
            actions.putIfAbsent(action.getKey(), ActionCodec.decodeAction(action));
        }
        for (int index = 0; index < fragment.getAlternativesCount(); index += 3) {
            addAlternative(
                    fragment.getAlternatives(index),
                    fragment.getAlternatives(index + 1),
                    fragment.getAlternatives(index + 2));
        }
    }

    /** Copies the shared alternatives, adds the {@link #unlinkedAlternatives} that continue from them, and returns whether any did. */
    boolean linkAlternatives() {
        long[] triples = unlinkedAlternatives.toLongArray();
        if (triples.length > 0) {
            sharing.copyAlternatives();
            unlinkedAlternatives = new LongArrayList();
        }
        for (int index = 0; index < triples.length; index += 3) {
            addAlternative(triples[index], triples[index + 1], triples[index + 2]);
        }
        return unlinkedAlternatives.size() < triples.length;
    }

    private void addAlternative(long sourceKey, long guard, long actionKey) {
        // After a violation, the rest may continue from a state that differs from its copy.
        if (contractViolation != null) {
            return;
        }
        long key = Keys.getStateKey(sourceKey, guard);
        if (states.containsKey(key)) {
            // The coordinator compares observed states, and does not know the copies.
            if (actionKeysByState.get(key) != actionKey) {
                recordViolation(
                        sharing.describeViolation(states.get(key).rule, "did not behave as other runs predict"));
            }
            return;
        }
        Action action = actions.get(actionKey);
        State source = states.get(sourceKey);
        Rule rule = source != null
                ? source.rule
                : rulesByKey.get(action instanceof Action.Prefix prefix ? prefix.ruleKey() : key);
        if (rule == null) {
            unlinkedAlternatives.addAll(LongList.of(sourceKey, guard, actionKey));
        } else if (action instanceof Action.Prefix prefix) {
            actionKeysByState.put(key, actionKey);
            prefixesByStateKey.merge(
                    prefix.stateKey(),
                    new KnownPrefix(createState(key, rule, prefix.stage()), prefix.horizonMs()),
                    (known, added) -> added.horizonMs() > known.horizonMs() ? added : known);
        } else {
            recordViolation(sharing.addObservedState(addState(rule, source, guard, action, actionKey), guard));
        }
    }

    /** Adds the successor of {@code source}, or else the initial state of {@code rule}, whose {@code guard} is its key. */
    State addState(Rule rule, @Nullable State source, long guard, Action action, long actionKey) {
        State state = createState(Keys.getStateKey(source == null ? 0 : source.key, guard), rule, action);
        actionKeysByState.put(state.key, actionKey);
        if (source == null) {
            rule.initialState = state;
        } else {
            source.addSuccessor(guard, state);
        }
        return state;
    }

    private void recordViolation(@Nullable String violation) {
        contractViolation = contractViolation == null ? violation : contractViolation;
    }

    /** Copies the shared alternatives that the fragments of all graphs have added, and updates the summaries of the rules. */
    void finishRevision() {
        guesser = null;
        sharing.copyAlternatives();
        if (root.variables.length != createVariableSet().length || assignedMeasureCount != measures.size()) {
            assignedMeasureCount = measures.size();
            rules.forEach(this::markChanged);
        }
        boolean[] summarized = new boolean[rules.size()];
        rules.forEach(rule -> summarizeRule(rule, summarized));
        if (opaqueRuleSeen && root.hasBulkhead) {
            recordViolation("the guarded search does not derive bulkheads together with opaque spans");
        }
        revision++;
    }

    private State createState(long key, Rule rule, Action action) {
        Child[] children = action instanceof Action.Stage stage
                ? stage.children().stream().map(spec -> internChild(rule, spec)).toArray(Child[]::new)
                : NO_CHILDREN;
        int result = action instanceof Action.End end ? results.intern(end.result()) : -1;
        if (action instanceof Action.Race race) {
            Optional.ofNullable(race.kind().failureResult()).ifPresent(results::intern);
        }
        opaqueRuleSeen |= action instanceof Action.SelectByContext;
        State state = new State(key, rule, action, children, result, lineageVersion);
        states.put(key, state);
        markChanged(rule);
        return state;
    }

    private Child internChild(Rule owner, ChildSpec spec) {
        for (Child child : owner.children) {
            if (child.spec.equals(spec)) {
                return child;
            }
        }
        Child child = linkChild(owner, owner.scope, owner.endpointKey, owner.pathPrefix, spec);
        child.index = owner.children.size();
        owner.children.add(child);
        return child;
    }

    private Child linkChild(Rule owner, RuleScope scope, long endpointKey, String pathPrefix, ChildSpec spec) {
        SpanKind kind = spec.kind();
        if (kind instanceof SpanKind.Internal || kind instanceof SpanKind.Race) {
            int stepNameId = scope.isStep(spec) && faultKinds.contains(FaultKind.CRASH_BEFORE)
                    ? rpcNames.internValue(FaultKind.STEP_SEPARATOR + spec.name())
                    : -1;
            Rule nested = linkRule(owner, scope.enter(spec), sharing.enterChild(endpointKey, spec));
            nested.pathPrefix = (pathPrefix + spec.name() + "/").intern();
            return new Child.Internal(spec, nested, stepNameId);
        } else if (kind instanceof SpanKind.Rpc rpc) {
            Rule handler = linkRule(owner, scope.enter(spec), sharing.enterChild(endpointKey, spec));
            zeroLatencySeen |= rpc.latencyMs() == 0;
            AttemptFaults faults = internFaults(scope, rpc, handler.getService());
            Counter midRunCrashes = faultKinds.stream().anyMatch(FaultKind::isMidRunCrash)
                    ? crashCounters.computeIfAbsent(
                            variables.internValue(new Instance(rpc.instance())), Counter::createCrashCounter)
                    : null;
            return new Child.Rpc(spec, internRpcName(spec.name()), handler, faults, midRunCrashes);
        } else if (kind instanceof SpanKind.Deadline deadline) {
            Child operand = linkChild(
                    owner,
                    scope.enter(spec),
                    sharing.enterChild(endpointKey, spec),
                    pathPrefix + spec.name() + "/",
                    spec.operands().get(0));
            return new Child.Deadline(spec, deadline.timeoutMs(), operand);
        } else if (kind instanceof SpanKind.CounterAdd add) {
            return new Child.CounterAdd(spec, getOrCreateCounter(add.key()));
        } else if (kind instanceof SpanKind.CounterTest test) {
            return linkTest(owner, pathPrefix, spec, getOrCreateCounter(test.key()), test.atLeast(), test.isFinal());
        } else if (kind instanceof SpanKind.Bulkhead bulkhead) {
            String key = "(bulkhead) " + bulkhead.key();
            return new Child.BulkheadTest(spec, owner, key, getOrCreateCounter(key));
        } else if (kind instanceof SpanKind.RunTest test) {
            return test.measure() == SpanKind.RunTest.Measure.ENTRY_LATENCY_MS
                    ? new Child.LatencyTest(spec, test.atLeast())
                    : linkTest(
                            owner,
                            pathPrefix,
                            spec,
                            measures.getOrCreateCounter(test, this::getOrCreateCounter),
                            test.atLeast(),
                            true);
        }
        int variable = variables.internValue(kind);
        attributeDepths.mergeInt(variable, scope.depth(), Math::min);
        return new Child.AttributeTest(spec, variable);
    }

    private int internRpcName(String name) {
        SiteTree.splitName(name).forEach(rpcNames::internValue);
        return rpcNames.internValue(name);
    }

    private Child linkTest(
            Rule owner, String pathPrefix, ChildSpec spec, Counter counter, int atLeast, boolean isFinal) {
        counter.addTest(atLeast, isFinal);
        counterTests.add(new Child.CounterTest(
                spec, counterTests.size(), owner, pathPrefix + spec.name(), counter, atLeast, isFinal));
        return counterTests.get(counterTests.size() - 1);
    }

    private AttemptFaults internFaults(RuleScope caller, SpanKind.Rpc rpc, String callee) {
        Destination destination = rpc.destination();
        String link = caller.depth() == 0 ? null : caller.service() + FaultKind.LINK_SEPARATOR + callee;
        return AttemptFaults.selectFaults(
                new AttemptAddress(null, rpc.instance(), callee, link, destination.zone(), destination.host()),
                faultKinds.stream()
                        .filter(kind -> kind != FaultKind.SERVICE_DELAY || destination.serviceDelayMs() > 0)
                        .toList(),
                givenFaults,
                variables::internValue);
    }

    private Rule linkRule(Rule parent, RuleScope scope, long endpointKey) {
        Rule rule = getOrCreateRule(scope, endpointKey);
        if (!rule.parents.contains(parent)) {
            rule.parents.add(parent);
        }
        return rule;
    }

    private Rule getOrCreateRule(RuleScope scope, long endpointKey) {
        return rulesByKey.computeIfAbsent(scope.key(), key -> {
            Rule rule = new Rule(scope, rules.size());
            rule.endpointKey = endpointKey;
            rules.add(rule);
            markChanged(rule);
            return rule;
        });
    }

    private Counter getOrCreateCounter(String key) {
        return countersByKey.computeIfAbsent(key, absent -> {
            counters.add(new Counter(counters.size(), variables.internValue(key)));
            return counters.get(counters.size() - 1);
        });
    }

    void markChanged(Rule rule) {
        if (rule.revision != revision) {
            rule.revision = revision;
            rule.parents.forEach(this::markChanged);
        }
    }

    private void summarizeRule(Rule rule, boolean[] summarized) {
        if (rule.revision == revision && !summarized[rule.index]) {
            summarized[rule.index] = true;
            rule.variables = createVariableSet();
            rule.contextual = rule.isOpaque();
            rule.abandonsWork =
                    rule.isOpaque() || (rule.initialState != null && rule.initialState.action instanceof Action.Race);
            rule.children.forEach(child -> summarizeChild(rule, child, summarized));
        }
    }

    private void summarizeChild(Rule rule, Child child, boolean[] summarized) {
        if (child instanceof Child.Internal internal) {
            summarizeRule(internal.rule, summarized);
            rule.variables = Bits.union(rule.variables, internal.rule.variables);
            rule.rpcNameMask |= internal.rule.rpcNameMask | (internal.stepNameId < 0 ? 0 : 1L << internal.stepNameId);
            rule.contextual |= internal.rule.contextual;
            rule.testFilter |= internal.rule.testFilter;
            rule.hasBulkhead |= internal.rule.hasBulkhead;
            rule.abandonsWork |= internal.rule.abandonsWork;
        } else if (child instanceof Child.Rpc rpc) {
            summarizeRule(rpc.handler.rule, summarized);
            rule.variables = Bits.union(rule.variables, rpc.handler.rule.variables);
            Arrays.stream(rpc.faults.variables()).forEach(variable -> Bits.set(rule.variables, variable, true));
            measures.assignAdditions(rpc);
            Arrays.stream(rpc.serviceFaultAdditions).forEach(addition -> summarizeChild(rule, addition, summarized));
            if (rpc.midRunCrashes != null) {
                Bits.set(rule.variables, rpc.midRunCrashes.variable, true);
            }
            rule.rpcNameMask |=
                    1L << rpcNames.findId(SiteTree.splitName(rpc.spec.name()).get(0));
            rule.testFilter |= rpc.handler.rule.testFilter;
            rule.hasBulkhead |= rpc.handler.rule.hasBulkhead;
            rule.contextual |= rpc.kind.input() == null && rpc.handler.rule.contextual;
        } else if (child instanceof Child.Deadline deadline) {
            summarizeChild(rule, deadline.operand, summarized);
            rule.abandonsWork = true;
        } else if (child instanceof Child.CounterAdd add) {
            Bits.set(rule.variables, add.counter.variable, true);
        } else if (child instanceof Child.CounterTest test) {
            Bits.set(rule.variables, test.counter.variable, true);
            rule.testFilter |= test.counter.getFilterBit();
        } else if (child instanceof Child.BulkheadTest) {
            rule.hasBulkhead = true;
        } else if (child instanceof Child.AttributeTest test) {
            Bits.set(rule.variables, test.variable, true);
        }
    }
}
