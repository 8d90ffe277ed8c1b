package org.ldfi.solver.guarded;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Action;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.LineageGraph;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.Site;
import org.ldfi.lineage.graph.SiteTree;
import org.ldfi.lineage.graph.State;
import org.ldfi.model.SpanKind;

/** Finds the runs of handlers in the predicted runs of one workspace. */
final class HandlerRuns {
    /** One run of {@code handler}. */
    record HandlerRun(Rule handler, Site site, Derivation run) {}

    /**
     * @param mayBeRetried whether no run has shown what follows a timeout of this attempt, on any call path
     * @param race the race whose branch it is, if any
     */
    record Attempt(Child.Rpc rpc, boolean mayBeRetried, int result, SpanKind.@Nullable Race race) {
        String getName() {
            return rpc.spec.name();
        }

        /** Returns whether a further attempt may follow if the one of this call with {@code name} is dropped. */
        boolean mayHaveSuccessor(String name) {
            return race == null || hasLaterBranch(race, name);
        }
    }

    private final LineageGraph graph;
    private final SiteTree sites;
    private final Rule root;
    private final Map<Rule, Set<Rule>> ancestorsByRule = new HashMap<>();
    private final Map<Rule, Set<String>> attemptNamesByHandler = new HashMap<>();

    HandlerRuns(Workspace workspace) {
        graph = workspace.graph;
        sites = workspace.sites;
        root = workspace.graph.getRoot();
    }

    /** Returns the runs of {@code handler} in {@code rootRun}. Each retry of an enclosing call adds some. */
    List<HandlerRun> listRuns(Derivation rootRun, Rule handler) {
        if (handler == root) {
            return List.of(new HandlerRun(root, sites.getRoot(), rootRun));
        }
        List<HandlerRun> runs = new ArrayList<>();
        Set<Rule> ancestors = ancestorsByRule.computeIfAbsent(handler, rule -> collectAncestors(rule, new HashSet<>()));
        collectRuns(rootRun, sites.getRoot(), handler, ancestors, runs);
        return runs;
    }

    /** Returns the first run of a handler in {@code rootRun} whose own spans reach the hypothesis {@code key}, or null. */
    @Nullable
    HandlerRun findHypothesis(Derivation rootRun, long key) {
        return findHypothesis(new HandlerRun(root, sites.getRoot(), rootRun), rootRun, key);
    }

    /** Returns the run of the handler that the undetermined {@code step} calls, or else {@code enclosing}, in which the step lies. */
    private HandlerRun enterStep(HandlerRun enclosing, Derivation.Step step) {
        return step.child() instanceof Child.Rpc rpc
                ? new HandlerRun(
                        rpc.handler.rule,
                        sites.getChild(enclosing.site(), rpc.nameId),
                        step.run().steps[0].run())
                : enclosing;
    }

    /** Returns the attempts that the handler makes in {@code handlerRun}. */
    List<Attempt> listAttempts(HandlerRun handlerRun) {
        List<Attempt> attempts = new ArrayList<>();
        collectAttempts(handlerRun.run(), attempts);
        return attempts;
    }

    /** Returns those of them that no run of the handler has shown, and that the prediction has borrowed. */
    List<Attempt> listBorrowedAttempts(HandlerRun handlerRun) {
        List<Attempt> attempts = listAttempts(handlerRun);
        attempts.removeIf(attempt -> hasAttempt(handlerRun.handler(), attempt.getName()));
        return attempts;
    }

    /** Returns whether some run has shown that {@code handler} makes the attempt {@code name}. */
    boolean hasAttempt(Rule handler, String name) {
        return attemptNamesByHandler
                .computeIfAbsent(handler, absent -> {
                    Set<String> names = new HashSet<>();
                    handler.children.forEach(
                            child -> HandlerScripts.visitAttempts(child, rpc -> names.add(rpc.spec.name())));
                    return names;
                })
                .contains(name);
    }

    private static SpanKind.@Nullable Race findRace(State state) {
        State first = state.rule.initialState;
        return first != null && first.action instanceof Action.Race race ? race.kind() : null;
    }

    /** A race declares its branches. Dropping its last one would show no attempt, and fail the callers with the other claims of their pack. */
    private static boolean hasLaterBranch(SpanKind.Race race, String name) {
        return race.branches().stream()
                .filter(branch -> branch.name().equals(name))
                .anyMatch(branch -> race.branches().stream().anyMatch(later -> later.offsetMs() > branch.offsetMs()));
    }

    private static Set<Rule> collectAncestors(Rule rule, Set<Rule> ancestors) {
        rule.parents.stream().filter(ancestors::add).forEach(parent -> collectAncestors(parent, ancestors));
        return ancestors;
    }

    private void collectRuns(Derivation run, Site site, Rule handler, Set<Rule> ancestors, List<HandlerRun> runs) {
        for (Derivation.Step step : run.steps) {
            if (step.child() instanceof Child.Internal internal && internal.rule == handler) {
                runs.add(new HandlerRun(handler, site, step.run()));
            } else if (step.child() instanceof Child.Rpc rpc) {
                if (rpc.handler.rule == handler || ancestors.contains(rpc.handler.rule)) {
                    collectRuns(step.run(), sites.getChild(site, rpc.nameId), handler, ancestors, runs);
                }
            } else if (!(step.child() instanceof Child.Internal internal) || ancestors.contains(internal.rule)) {
                collectRuns(step.run(), site, handler, ancestors, runs);
            }
        }
    }

    private @Nullable HandlerRun findHypothesis(HandlerRun enclosing, Derivation run, long key) {
        if (run.hypothesis != null && run.hypothesis.key() == key) {
            return enclosing;
        }
        for (Derivation.Step step : run.steps) {
            if (step.run().undetermined) {
                HandlerRun found = findHypothesis(enterStep(enclosing, step), step.run(), key);
                if (found != null) {
                    return found;
                }
            }
        }
        return null;
    }

    private void collectAttempts(Derivation run, List<Attempt> attempts) {
        for (Derivation.Step step : run.steps) {
            State state = step.state();
            if (step.child() instanceof Child.Rpc rpc) {
                SpanKind.Race race = state == null ? null : findRace(state);
                boolean mayBeRetried = race != null
                        ? hasLaterBranch(race, rpc.spec.name())
                        : state != null
                                && state.children.length > 0
                                && !graph.getGuesser().hasObservedTimeout(state);
                attempts.add(new Attempt(rpc, mayBeRetried, step.run().result, race));
            } else {
                collectAttempts(step.run(), attempts);
            }
        }
    }
}
