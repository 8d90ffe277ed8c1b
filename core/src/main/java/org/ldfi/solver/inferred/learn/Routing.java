package org.ldfi.solver.inferred.learn;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.ldfi.model.Invocation;
import org.ldfi.solver.inferred.fit.Row;
import org.ldfi.solver.inferred.model.Decision;
import org.ldfi.solver.inferred.model.Script;
import org.ldfi.solver.inferred.model.Site;
import org.ldfi.solver.inferred.model.Step;
import org.ldfi.solver.inferred.model.Trace;

/**
 * Runs each handler at each of its sites until every attempt has shown its instance. It repeats that under a retry of the
 * caller. The same runs test that a handler's behaviour does not depend on its path or its instance.
 */
final class Routing implements Stage {
    private final Knowledge knowledge;
    private final Set<List<Object>> askedRuns = new HashSet<>();

    Routing(Knowledge knowledge) {
        this.knowledge = knowledge;
    }

    @Override
    public void planQueries(Round round) {
        Map<HandlerRecord, List<Row>> coversByRecord = new HashMap<>();
        // Linking a site's children may add sites.
        for (int index = 0; index < knowledge.sites.size(); index++) {
            Site site = knowledge.sites.get(index);
            HandlerRecord record = knowledge.getRecord(site);
            for (Row row : coversByRecord.computeIfAbsent(record, this::coverAttempts)) {
                askRow(round, record.createScript(site, row.invocation().stubs()), row);
            }
            linkChildren(round, site, coversByRecord);
        }
        if (round.getProbeCount() == 0) {
            knowledge.sites.forEach(this::checkRouting);
        }
    }

    /** Returns a few rows that together make every attempt and access. */
    private List<Row> coverAttempts(HandlerRecord record) {
        List<Row> cover = new ArrayList<>();
        Set<String> names = new HashSet<>();
        List<Row> rows = new ArrayList<>(record.rows.values());
        rows.sort(Comparator.comparingInt(row -> -row.trace().attempts().size()));

        for (Row row : rows) {
            if (names.addAll(row.trace().listNames()) || cover.isEmpty()) {
                cover.add(row);
            }
        }
        return cover;
    }

    private void linkChildren(Round round, Site site, Map<HandlerRecord, List<Row>> coversByRecord) {
        for (Step step : site.getModel().getSteps()) {
            String instance = site.getInstancesByAttempt().get(step.name());
            for (Decision.Action action : step.decision().streamActions().toList()) {
                if (instance == null || action.isSkip()) {
                    continue;
                }
                Site child = knowledge.internChild(site, step.name(), instance, action.subject());
                Invocation.Callee first = Objects.requireNonNull(child.getCallee());
                String path = replaceLastAttempt(first.path(), step.name());
                if (!path.equals(first.path())) {
                    HandlerRecord record = knowledge.getRecord(child);
                    List<Row> cover = coversByRecord.computeIfAbsent(record, this::coverAttempts);
                    for (Row row : step.name().endsWith("@2") ? cover : cover.subList(0, 1)) {
                        Script script =
                                record.createScript(child, row.invocation().stubs());
                        askRow(
                                round,
                                script.withInvocation(script.invocation()
                                        .withCallee(new Invocation.Callee(path, instance, first.input()))),
                                row);
                    }
                }
            }
        }
    }

    /** Requires that {@code path} ends with an attempt of the same call as {@code attemptName}, which may hold a slash. */
    static String replaceLastAttempt(String path, String attemptName) {
        return path.replaceFirst(
                Pattern.quote(Invocation.getCallName(attemptName)) + "(@[^@/]*)?$",
                Matcher.quoteReplacement(attemptName));
    }

    private void askRow(Round round, Script script, Row row) {
        Site site = script.site();
        Invocation.Callee callee = script.invocation().callee();
        List<String> names = row.trace().listNames();
        if (askedRuns.add(List.of(site, callee == null ? "" : callee.path(), names))) {
            round.addRecording(script, 1 + names.size(), trace -> acceptTrace(script, row, trace));
        }
    }

    private void acceptTrace(Script script, Row row, Trace trace) {
        Site site = script.site();
        HandlerRecord record = knowledge.getRecord(site);
        if (!trace.isComplete() || !trace.matchesTrace(row.trace())) {
            throw new ModelException(
                    record, "it behaves differently on another call path or instance, under the same input");
        }
        for (Trace.Attempt attempt : trace.attempts()) {

            String known = site.getInstancesByAttempt().putIfAbsent(attempt.name(), attempt.instance());
            if (known != null && !known.equals(attempt.instance())) {
                throw new ModelException(
                        record, "the instance that gets its attempt " + attempt.name() + " varies under one call path");
            }
        }
        knowledge.invalidateDigests();
    }

    private void checkRouting(Site site) {
        for (Step step : site.getModel().getSteps()) {
            if (!site.getInstancesByAttempt().containsKey(step.name())) {
                throw new ModelException(
                        knowledge.getRecord(site), "it makes the attempt " + step.name() + " only on some paths");
            }
        }
    }
}
