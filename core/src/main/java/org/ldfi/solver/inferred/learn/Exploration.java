package org.ldfi.solver.inferred.learn;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.ldfi.model.Invocation;
import org.ldfi.model.Stub;
import org.ldfi.solver.inferred.fit.Row;
import org.ldfi.solver.inferred.model.Access;
import org.ldfi.solver.inferred.model.Script;
import org.ldfi.solver.inferred.model.Trace;
import org.ldfi.solver.inferred.model.Values;

/** Gives each attempt of each handler each possible result and a few delays, and makes each counter test true. That yields the rows for the first models. */
final class Exploration implements Stage {
    /** Enough to tell a sum of delays from their maximum, before the tests correct what is left. */
    private static final int RANDOM_DELAY_RUN_COUNT = 12;
    /** How many further attempts fail with the first, so that one round finds a whole chain of retries. */
    private static final int CHAIN_LENGTH = 8;

    /** One attempt and 100 retries. A call with more is taken to retry for ever. */
    private static final int MAX_ATTEMPT_NUMBER = 101;
    /** How often a script is repeated because calls that had no stub yet reached their callees. */
    private static final int MAX_FORWARDED_COUNT = 200;

    private final Knowledge knowledge;
    private final Map<HandlerRecord, Progress> progressByRecord = new HashMap<>();

    private static final class Progress {
        private final Set<Map<String, Stub>> askedStubs = new HashSet<>();
        /** For each attempt, the stubs under which it was first made. */
        private final Map<String, Map<String, Stub>> stubsByAttempt = new LinkedHashMap<>();

        /** For each counter test, the stubs under which it was first made. */
        private final Map<String, Map<String, Stub>> stubsByTest = new LinkedHashMap<>();

        private int scannedRowCount;
        private int forwardedCount;
        private boolean hasRandomDelays;
    }

    Exploration(Knowledge knowledge) {
        this.knowledge = knowledge;
    }

    @Override
    public void planQueries(Round round) {
        for (HandlerRecord record : knowledge.listRecords()) {
            Progress progress = progressByRecord.computeIfAbsent(record, key -> new Progress());
            if (record.handler.findNormalValue() == null) {
                // The handler is reached only under faults. Its first run has no stubs, and so shows its callees too.
                Script script = record.createScript(Map.of());
                round.addRecording(
                        script,
                        knowledge.normalSpanCount / 4,
                        trace -> knowledge.discoverHandlers(script.site(), trace));
            } else if (record.updateCallStubs()) {
                for (Map<String, Stub> stubs : listStubs(record, progress)) {
                    Script script = record.createScript(stubs);
                    knowledge.addRecording(round, script, trace -> acceptTrace(progress, script, trace));
                }
            }
        }
    }

    private void acceptTrace(Progress progress, Script script, Trace trace) {
        if (!knowledge.addRow(script, trace)) {
            progress.askedStubs.remove(script.invocation().stubs());
            if (++progress.forwardedCount > MAX_FORWARDED_COUNT * (1 + progress.stubsByAttempt.size())) {
                throw new ModelException(knowledge.getRecord(script.site()), "its calls keep ignoring their stubs");
            }
        }
    }

    private static List<Map<String, Stub>> listStubs(HandlerRecord record, Progress progress) {
        if (record.rows.isEmpty()) {
            return List.of(Map.of());
        }
        record.rows.values().stream().skip(progress.scannedRowCount).forEach(row -> noteAttempts(row, progress));
        progress.scannedRowCount = record.rows.size();
        List<Map<String, Stub>> stubs = new ArrayList<>();
        Map<String, Long> maxDelaysMs = new LinkedHashMap<>();
        progress.stubsByAttempt.forEach((name, prefix) -> {
            addResults(record, name, prefix, stubs);
            Row dropped = record.rows.get(extendStubs(prefix, name, Stub.DROP));
            Trace.Attempt attempt = dropped == null ? null : dropped.trace().findAttempt(name);
            Row refused = record.rows.get(extendStubs(prefix, name, Stub.REFUSAL));
            Trace.Attempt quick = refused == null ? null : refused.trace().findAttempt(name);
            if (attempt != null && quick != null) {
                long maxDelayMs = attempt.endMs() - attempt.startMs() - (quick.endMs() - quick.startMs());
                maxDelaysMs.put(name, Math.max(0, maxDelayMs));
                addDelays(record, name, prefix, Math.max(0, maxDelayMs), stubs);
            }
        });
        progress.stubsByAttempt.forEach((name, prefix) -> {
            if (!prefix.isEmpty() && parseNumber(name) <= 1) {
                addPredecessorDelays(record, prefix, maxDelaysMs, stubs);
            }
        });
        progress.stubsByTest.forEach((name, prefix) -> stubs.add(extendStubs(prefix, name, Values.TRUE_TEST)));
        stubs.removeIf(each -> !progress.askedStubs.add(each));
        if (stubs.isEmpty() && !progress.hasRandomDelays && !maxDelaysMs.isEmpty()) {
            progress.hasRandomDelays = true;
            addRandomDelays(record, maxDelaysMs, stubs);
        }
        return stubs;
    }

    private static void noteAttempts(Row row, Progress progress) {
        for (Trace.Attempt attempt : row.trace().attempts()) {
            progress.stubsByAttempt.computeIfAbsent(attempt.name(), name -> selectEarlierStubs(row, attempt.startMs()));
        }
        for (Trace.CounterAccess access : row.trace().accesses()) {
            if (access.operation().kind() == Access.Kind.TEST) {
                progress.stubsByTest.computeIfAbsent(access.name(), name -> selectEarlierStubs(row, access.timeMs()));
            }
        }
    }

    /** Returns the stubs of {@code row} that may have caused what it did at {@code timeMs}. */
    private static Map<String, Stub> selectEarlierStubs(Row row, long timeMs) {
        Map<String, Stub> stubs = new HashMap<>(row.invocation().stubs());
        stubs.keySet().removeIf(name -> {
            Trace.Attempt attempt = row.trace().findAttempt(name);
            Trace.CounterAccess test = row.trace().findAccess(name);
            return attempt == null ? test == null || test.timeMs() > timeMs : attempt.startMs() >= timeMs;
        });
        return stubs;
    }

    private static void addResults(
            HandlerRecord record, String name, Map<String, Stub> prefix, List<Map<String, Stub>> stubs) {
        String callName = Invocation.getCallName(name);
        int number = parseNumber(name);
        if (number > MAX_ATTEMPT_NUMBER) {
            throw new ModelException(record, "it makes more than " + MAX_ATTEMPT_NUMBER + " attempts of " + callName);
        }
        record.listDeviations(callName).forEach(choice -> stubs.add(extendStubs(prefix, name, choice)));
        for (Stub choice : number == 1 ? record.listDeviations(callName) : List.<Stub>of()) {
            Map<String, Stub> chain = new HashMap<>(prefix);
            for (int later = 1; later <= CHAIN_LENGTH; later++) {
                chain.put(callName + "@" + later, choice);
            }
            stubs.add(chain);
        }
    }

    /** A short delay shows who waits for the attempt. The longest one shows who does not, and finds deadlines. */
    private static void addDelays(
            HandlerRecord record,
            String name,
            Map<String, Stub> prefix,
            long maxDelayMs,
            List<Map<String, Stub>> stubs) {
        long normalMs = record.getNormalTrace().durationMs();
        // Rounded to a power of two, so that handlers which behave nearly alike get equal probes.
        long shortMs = 2 * Long.highestOneBit(normalMs + 1);
        Stub normal = Objects.requireNonNull(record.findCallStub(Invocation.getCallName(name)));
        for (long delayMs : parseNumber(name) > 1 ? List.of(maxDelayMs) : List.of(1L, 3L, shortMs, maxDelayMs)) {
            stubs.add(extendStubs(prefix, name, normal.withDelay(Math.min(delayMs, maxDelayMs))));
        }
    }

    /** A call that only deviations bring about, such as a fallback, shows what it waits for only under those deviations. */
    private static void addPredecessorDelays(
            HandlerRecord record,
            Map<String, Stub> prefix,
            Map<String, Long> maxDelaysMs,
            List<Map<String, Stub>> stubs) {
        maxDelaysMs.forEach((name, maxDelayMs) -> {
            Stub stub = prefix.getOrDefault(
                    name, Objects.requireNonNull(record.findCallStub(Invocation.getCallName(name))));
            if (stub.action() != Stub.Action.DROP && (parseNumber(name) <= 1 || prefix.containsKey(name))) {
                stubs.add(extendStubs(prefix, name, stub.withDelay(maxDelayMs)));
            }
        });
    }

    private static void addRandomDelays(
            HandlerRecord record, Map<String, Long> maxDelaysMs, List<Map<String, Stub>> stubs) {
        SplittableRandom random = new SplittableRandom(record.computeSeed());
        for (int run = 0; run < RANDOM_DELAY_RUN_COUNT; run++) {
            Map<String, Stub> delays = new HashMap<>();
            maxDelaysMs.forEach((name, maxDelayMs) -> {
                Stub normal = Objects.requireNonNull(record.findCallStub(Invocation.getCallName(name)));
                if (parseNumber(name) <= 1) {
                    delays.put(name, normal.withDelay((long) (StrictMath.pow(random.nextDouble(), 2) * maxDelayMs)));
                }
            });
            stubs.add(delays);
        }
    }

    private static Map<String, Stub> extendStubs(Map<String, Stub> prefix, String name, Stub stub) {
        Map<String, Stub> stubs = new HashMap<>(prefix);
        stubs.put(name, stub);
        return stubs;
    }

    /** Returns the number of the attempt {@code name}, or 0 if it has none. */
    private static int parseNumber(String name) {
        String number = name.substring(name.lastIndexOf('@') + 1);
        return name.indexOf('@') >= 0 && number.matches("[0-9]{1,9}") ? Integer.parseInt(number) : 0;
    }
}
