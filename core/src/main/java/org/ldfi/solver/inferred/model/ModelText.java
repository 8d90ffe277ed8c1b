package org.ldfi.solver.inferred.model;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.model.WordLists;

/** Describes the model of one handler in sentences. Calls that behave alike share theirs. */
public record ModelText(Handler handler) {
    /** More alternatives than this do not fit a screen together with the rest of the model. */
    private static final int MAX_CLAUSE_COUNT = 12;

    private static final String INDENT = "  ";

    /** Returns the lines of the description. An indented line belongs to the one before it that is indented less. */
    public List<String> listFacts() {
        List<String> facts = new ArrayList<>();
        HandlerModel model = handler.getModel();
        Node body = model.getBody();
        facts.add(
                model.getSteps().isEmpty() || body == null
                        ? "It makes no call."
                        : "It calls " + describeOrder(body) + ".");
        Map<List<String>, List<String>> callNamesByLines = new LinkedHashMap<>();
        for (Node node : model.getNodes()) {
            if (node instanceof Node.Call call) {
                callNamesByLines
                        .computeIfAbsent(describeCall(call), absent -> new ArrayList<>())
                        .add(call.name());
            }
        }
        callNamesByLines.forEach((lines, names) -> {
            facts.add((names.size() == 1 ? "The call " : "Each of ") + WordLists.foldNames(names) + " " + lines.get(0));
            lines.stream().skip(1).forEach(line -> facts.add(INDENT + line));
        });
        List<String> resultLines =
                describeDecision(model.getResult(), new ConditionText(model, null, null), ModelText::describeResult);
        facts.add("It " + resultLines.get(0));
        facts.addAll(resultLines.subList(1, resultLines.size()));
        addStateFacts(facts);
        return facts;
    }

    private void addStateFacts(List<String> facts) {
        for (Access access : handler.getModel().getAccesses()) {
            String operation = access.isTest()
                    ? "The test " + access.name() + " of " + describeTest(access.operation())
                    : "The addition " + access.name() + " to '"
                            + access.operation().key() + "'";
            List<String> lines = describeDecision(
                    access.decision(),
                    new ConditionText(handler.getModel(), null, null),
                    action -> action.isSkip() ? "is not made" : "is made" + describeDelay(action));
            facts.add(operation + " " + lines.get(0));
            lines.stream().skip(1).forEach(line -> facts.add(INDENT + line));
        }
        List<String> failures = new ArrayList<>();
        addFailures(handler.getFinalCheck(), List.of(), failures);
        if (!failures.isEmpty()) {
            addClauses(facts, "The final check fails if ", failures);
        }
    }

    private static void addFailures(FinalCheck check, List<String> conditions, List<String> failures) {
        if (check instanceof FinalCheck.Branch branch) {
            String below = "'" + branch.test().key() + "' < " + branch.test().atLeast();
            addFailures(
                    branch.ifFalse(),
                    Stream.concat(conditions.stream(), Stream.of(below)).toList(),
                    failures);
            addFailures(
                    branch.ifTrue(),
                    Stream.concat(conditions.stream(), Stream.of(describeTest(branch.test())))
                            .toList(),
                    failures);
        } else if (!check.equals(FinalCheck.NONE)) {
            failures.add(String.join(" and ", conditions));
        }
    }

    private static String describeTest(Access.Operation test) {
        return "'" + test.key() + "' >= " + test.atLeast();
    }

    /** Returns lines that do not name {@code call}. The first continues a sentence about it. */
    private List<String> describeCall(Node.Call call) {
        List<Step> steps = call.steps();
        List<String> timeouts =
                steps.stream().map(step -> step.timeoutMs() + " ms").distinct().toList();
        List<String> lines = new ArrayList<>();
        lines.add("has " + (steps.size() == 1 ? "one attempt" : "up to " + steps.size() + " attempts")
                + ", with a timeout of " + WordLists.joinWords(timeouts, "or") + ".");
        Map<List<String>, List<String>> numbersByLines = new LinkedHashMap<>();
        for (int index = 0; index < steps.size(); index++) {
            Decision decision = steps.get(index).decision();
            ConditionText conditions =
                    new ConditionText(handler.getModel(), call.name(), index == 0 ? null : steps.get(index - 1));
            // A first attempt that always starts needs no sentence.
            if (index > 0 || !decision.cases().isEmpty()) {
                numbersByLines
                        .computeIfAbsent(
                                describeDecision(decision, conditions, ModelText::describeStart),
                                absent -> new ArrayList<>())
                        .add(ConditionText.getAttemptNumber(steps.get(index)));
            }
        }
        numbersByLines.forEach((stepLines, numbers) -> {
            lines.add((numbers.size() == 1 ? "Attempt " : "Each of attempts ") + WordLists.joinWords(numbers, "and")
                    + " " + stepLines.get(0));
            lines.addAll(stepLines.subList(1, stepLines.size()));
        });
        return lines;
    }

    static String describeOrder(Node node) {
        if (node instanceof Node.Call call) {
            return call.name();
        }
        if (node instanceof Node.Accesses group) {
            return group.accesses().stream().map(Access::name).collect(Collectors.joining(", then "));
        }
        if (node instanceof Node.Deadline deadline) {
            return describeMember(deadline.child()) + " within " + deadline.timeoutMs() + " ms";
        }
        Node.Pair pair = (Node.Pair) node;
        List<Node> members = streamMembers(pair, pair.isParallel()).toList();
        return pair.isParallel()
                ? WordLists.foldNames(
                                members.stream().map(ModelText::describeMember).toList()) + " in parallel"
                : members.stream().map(ModelText::describeMember).collect(Collectors.joining(", then "));
    }

    private static String describeMember(Node node) {
        return node instanceof Node.Call call ? call.name() : "(" + describeOrder(node) + ")";
    }

    private static Stream<Node> streamMembers(Node node, boolean isParallel) {
        return node instanceof Node.Pair pair && pair.isParallel() == isParallel
                ? Stream.of(pair.first(), pair.second()).flatMap(member -> streamMembers(member, isParallel))
                : Stream.of(node);
    }

    /** Returns lines of which the first lacks its subject. */
    private static List<String> describeDecision(
            Decision decision, ConditionText conditions, Function<Decision.Action, String> describer) {
        List<String> lines = new ArrayList<>();
        Decision.Action otherwise = decision.otherwise();
        if (decision.cases().size() == 1
                && (otherwise.isSkip() || decision.cases().get(0).action().isSkip())) {
            Decision.Case only = decision.cases().get(0);
            String start = otherwise.isSkip()
                    ? describer.apply(only.action()) + " only if "
                    : (otherwise.delayMs() == 0 ? "" : describer.apply(otherwise) + ", but ") + "is skipped if ";
            addClauses(lines, start, conditions.describeRules(only.rules()));
            return lines;
        }
        for (Decision.Case each : decision.cases()) {
            String start = (lines.isEmpty() ? "" : "Otherwise it ") + describer.apply(each.action()) + " if ";
            addClauses(lines, start, conditions.describeRules(each.rules()));
        }
        lines.add((lines.isEmpty() ? "" : "Otherwise it ") + describer.apply(otherwise) + ".");
        return lines;
    }

    private static void addClauses(List<String> lines, String start, List<String> clauses) {
        if (clauses.size() == 1) {
            lines.add(start + clauses.get(0) + ".");
            return;
        }
        lines.add(start + "one of these holds:");
        clauses.stream().limit(MAX_CLAUSE_COUNT).forEach(clause -> lines.add(INDENT + "- " + clause));
        if (clauses.size() > MAX_CLAUSE_COUNT) {
            lines.add(INDENT + "- one of " + (clauses.size() - MAX_CLAUSE_COUNT) + " more conditions");
        }
    }

    private static String describeResult(Decision.Action action) {
        return "returns " + action.subject() + describeDelay(action);
    }

    private static String describeStart(Decision.Action action) {
        return action.isSkip() ? "is not made" : "starts" + describeDelay(action);
    }

    private static String describeDelay(Decision.Action action) {
        return action.delayMs() == 0 ? "" : " after " + action.delayMs() + " ms";
    }
}
