package org.ldfi.targets.services.profile;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.ldfi.model.CoverageGap;
import org.ldfi.model.Experiment;
import org.ldfi.model.RunNotes;
import org.ldfi.targets.coverage.GapKind;
import org.ldfi.targets.services.history.CausedMessages;
import org.ldfi.targets.services.naming.CallNames;
import org.ldfi.targets.services.process.Sandbox;
import org.ldfi.targets.services.proxy.CallRecord;
import org.ldfi.targets.services.proxy.IdleCommand;
import org.ldfi.targets.services.proxy.LateCall;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the messages without a trace id that a system without requests keeps sending, such as polls. Thread-safe. */
public final class BackgroundCommands {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundCommands.class);

    /** A poll of every second comes in each such interval. */
    private static final Duration INTERVAL = Duration.ofMillis(1100);

    /** Longer than the usual periods of health checks, 5 s and 10 s. */
    private static final Duration MIN_WATCH_TIME = Duration.ofSeconds(11);
    /** A poll with a random id must come three times, so a watch lasts up to this many periods while unknown commands arrive. */
    private static final int MAX_PERIOD_COUNT = 4;

    /** A broker may test a new connection once, after 2 s. */
    private static final Duration MIN_START_WATCH_TIME = INTERVAL.multipliedBy(3);
    /** Covers the variation in the time of a start's last message. */
    private static final Duration START_MARGIN = Duration.ofSeconds(1);

    private final CallNames names;
    private final Invalidations invalidations;
    private final Set<String> notices;
    private final Set<String> endlessNames = ConcurrentHashMap.newKeySet();
    private final Map<Experiment, Map<String, Integer>> causedCountsByRequest = new ConcurrentHashMap<>();
    private final AtomicBoolean hasWatched = new AtomicBoolean();
    /** Whether a watch has lasted its whole time, and so has shown all that another would. */
    private volatile boolean hasCompleteWatch;

    private volatile Duration startTime = Duration.ZERO;

    public BackgroundCommands(CallNames names, Invalidations invalidations, Set<String> notices) {
        this.names = names;
        this.invalidations = invalidations;
        this.notices = notices;
    }

    /** Returns how long after its instances are ready a system has sent the messages that it does not repeat. */
    public Duration getStartTime() {
        return startTime;
    }

    /** Returns how many of the pings, session settings and polls with each text the request of {@code experiment} causes. */
    public Map<String, Integer> getCausedCounts(Experiment experiment) {
        return causedCountsByRequest.getOrDefault(experiment.withoutFaults(), Map.of());
    }

    /** Returns whether {@code messages} adds attempts to the runs of {@code request}. Answers rely on the first count of each text, so it stays. */
    public synchronized boolean addCausedCounts(Experiment request, CausedMessages messages) {
        Map<String, Integer> counts = new HashMap<>(messages.countCausedMessages());
        counts.keySet().removeAll(getCausedCounts(request).keySet());
        boolean hasNewAttempt = counts.values().stream().anyMatch(count -> count > 0);
        if (!counts.isEmpty()) {
            counts.putAll(getCausedCounts(request));
            causedCountsByRequest.put(request, Map.copyOf(counts));
        }
        return hasNewAttempt;
    }

    /** Finds the frequent polls of {@code sandbox}, which has served no request, unless an earlier call has. */
    public void watchFirstCopy(Sandbox sandbox) throws InterruptedException {
        if (!hasWatched.getAndSet(true)) {
            watchCopy(sandbox, sandbox.getRegistry().hasOpaqueConnection() ? MIN_START_WATCH_TIME : INTERVAL, "");
            // The messages of a call count only once it has proved to be standing.
            if (names.traffic.hasStandingCalls()) {
                watchCopy(sandbox, INTERVAL, "");
            }
        }
    }

    /** Restarts {@code sandbox}, and watches whether it repeats the late {@code command}, once in each {@code window}, without any request. */
    public void watchIdleCopy(Sandbox sandbox, LateCall command, Duration window)
            throws IOException, InterruptedException {
        if (!hasCompleteWatch) {
            Duration earlierStartTime = startTime;
            sandbox.restartSystem();
            if (!watchCopy(sandbox, Collections.max(List.of(window, MIN_WATCH_TIME)), command.callName())) {
                hasCompleteWatch = true;
            }
            if (startTime.compareTo(earlierStartTime) > 0) {
                invalidations.invalidateAttempts();
            }
        }
    }

    /**
     * Records a run without faults that was still making calls at its timeout. If its last is a message without a trace id that a
     * complete watch has not explained, that is a gap.
     */
    public void recordUnsettledRun(List<CallRecord> calls) {
        CallRecord last = calls.stream()
                .max(Comparator.comparingLong(CallRecord::endNanos))
                .orElse(null);
        if (hasCompleteWatch
                && last != null
                && last.callName().startsWith(last.instance() + ".")
                && endlessNames.add(last.callName())) {
            CoverageGap gap = GapKind.ENDLESS_CALLS.createGap(
                    last.callName(),
                    "the " + last.callName()
                            + " messages go on after the timeout_ms of a request without faults, and the"
                            + " idle system does not repeat their content",
                    "Raise timeout_ms or, if they are a poll, list it under 'ignore'");
            LOGGER.warn("{}. {}", gap.message(), gap.remedy());
            names.traffic.addGap(gap);
        }
    }

    /** Returns whether such a gap prevents a pass, and makes each run last until its timeout. */
    public boolean hasEndlessMessages() {
        return !endlessNames.isEmpty();
    }

    /** Learns the polls whose period is at most {@code maxPeriod}. Returns true as soon as one is named {@code callName}. */
    private boolean watchCopy(Sandbox sandbox, Duration maxPeriod, String callName) throws InterruptedException {
        // Discards the commands from before the latest start. Those of the start itself are never reported as idle.
        sandbox.getRegistry().pollIdleCommands();
        List<IdleCommand> commands = new ArrayList<>();
        Set<String> learnedNames = Set.of();
        List<IdleCommand> latestCommands = List.of();
        for (long elapsedMs = 0; !learnedNames.contains(callName); elapsedMs += INTERVAL.toMillis()) {
            if (elapsedMs >= (commands.isEmpty() ? 1 : 2) * maxPeriod.toMillis()
                    && (elapsedMs >= MAX_PERIOD_COUNT * maxPeriod.toMillis()
                            || names.traffic.areBackground(latestCommands))) {
                break;
            }
            sandbox.getTime().sleep(INTERVAL);
            latestCommands = sandbox.getRegistry().pollIdleCommands();
            commands.addAll(latestCommands);
            // Within one interval, a time in seconds may look constant.
            learnedNames = elapsedMs == 0 ? Set.of() : names.traffic.learnBackground(commands);
            learnedNames.forEach(names::markBackground);
        }
        if (!learnedNames.contains(callName) && maxPeriod.compareTo(MIN_START_WATCH_TIME) >= 0) {
            learnStartTime(sandbox, commands, Collections.min(List.of(maxPeriod, MIN_WATCH_TIME)));
        }
        return learnedNames.contains(callName);
    }

    /** The {@code commands} of the idle {@code sandbox} that are no polls belong to its start, if they all came within {@code maxStartTime}. */
    private void learnStartTime(Sandbox sandbox, List<IdleCommand> commands, Duration maxStartTime) {
        IdleCommand last = commands.stream()
                .filter(command -> !names.traffic.areBackground(List.of(command)))
                .max(Comparator.comparingLong(IdleCommand::lastNanos))
                .orElse(null);
        if (last == null) {
            return;
        }
        Duration age = sandbox.getAge().minus(sandbox.getTime().measureTimeSince(last.lastNanos()));
        if (age.compareTo(maxStartTime) <= 0 && age.compareTo(startTime) > 0) {
            startTime = age.plus(START_MARGIN);
            notices.add(RunNotes.UNTESTED_PREFIX + "the " + last.content().callName()
                    + " messages that follow each start (runs waited for them)");
        }
    }
}
