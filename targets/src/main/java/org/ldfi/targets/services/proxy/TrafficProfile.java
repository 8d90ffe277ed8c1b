package org.ldfi.targets.services.proxy;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.CoverageGap;
import org.ldfi.targets.coverage.GapKind;

/** What the proxies of all copies have learned about the messages that carry no trace id. Thread-safe. */
public final class TrafficProfile {
    /** A message that comes again after this time is periodic, and no burst of the start. */
    private static final Duration MIN_REPETITION_TIME = Duration.ofMillis(700);
    /** Stands for the period of a ping that no idle system has repeated. The usual ones are 5 s and more. */
    private static final Duration DEFAULT_PING_PERIOD = Duration.ofSeconds(5);

    private static final int MAX_FINITE_CALL_COUNT = 100_000;
    /** A caller that never awaits its responses must get its gap, and not repeat the experiments for good. */
    private static final int MAX_VOID_RUN_COUNT = 3;

    private final Set<MessageContent> repeatedContents = ConcurrentHashMap.newKeySet();
    /** The texts that an idle system repeats with varying details. */
    private final Set<String> varyingTexts = ConcurrentHashMap.newKeySet();

    private final Map<String, Set<IdTemplate>> templatesByCall = new ConcurrentHashMap<>();
    private final Map<String, Duration> periodsByText = new ConcurrentHashMap<>();
    /** The calls that have had a successful response with an end. */
    private final Set<String> finiteCalls = ConcurrentHashMap.newKeySet();

    private final Set<CoverageGap> gaps = new CopyOnWriteArraySet<>();
    /** Whether callers keep a call open between requests, for each call that has once stayed open. */
    private final Map<String, Boolean> isStandingByCall = new ConcurrentHashMap<>();

    /** The assumed cursors that have changed before any fault. After a fault, a caller may reset those. */
    private final Set<StandingCalls.Cursor> faultFreeCursors = ConcurrentHashMap.newKeySet();

    private final Set<StandingCalls.Cursor> refutedCursors = ConcurrentHashMap.newKeySet();

    /** The runs in which a connection closed before its caller was known. Guarded by itself. */
    private final Set<String> voidRunIds = new HashSet<>();

    private final Consumer<String> changeListener;

    /** The instances that neither reconnect nor can be restarted. A crash leaves their connections open, and messages on them are gaps. */
    final Set<String> instancesWithoutRecovery = ConcurrentHashMap.newKeySet();

    /** The replies to polls whose values change without any request, as a time does. */
    final Set<String> changingReplyTexts = ConcurrentHashMap.newKeySet();

    /** Whether a quiet memcached write without an id may have got an error reply. */
    final AtomicBoolean hasFailedQuietWrite = new AtomicBoolean();

    final RandomIds randomIds = new RandomIds();
    final BackgroundBodies bodies = new BackgroundBodies(randomIds);

    /** Whether the trace context of some call has not identified its enclosing attempt. */
    volatile boolean hasUnknownCaller;

    /** {@code changeListener} receives the name of each call that starts or stops counting as standing, or proves to have a cursor. It must not block. */
    public TrafficProfile(Consumer<String> changeListener) {
        this.changeListener = changeListener;
    }

    /** Returns whether {@code callName} is a <em>standing</em> call: a subscription, a shared stream or a long poll. */
    boolean isStanding(String callName) {
        return isStandingByCall.getOrDefault(callName, false);
    }

    List<String> listStandingCalls() {
        return isStandingByCall.keySet().stream()
                .filter(this::isStanding)
                .sorted()
                .toList();
    }

    public boolean hasStandingCalls() {
        return isStandingByCall.containsValue(true);
    }

    void recordFiniteCall(String callName) {
        if (finiteCalls.size() < MAX_FINITE_CALL_COUNT) {
            finiteCalls.add(callName);
        }
    }

    boolean mayBeFinite(String callName) {
        return finiteCalls.contains(callName) || finiteCalls.size() >= MAX_FINITE_CALL_COUNT;
    }

    void markStanding(String callName) {
        if (isStandingByCall.putIfAbsent(callName, true) == null) {
            changeListener.accept(callName);
        }
    }

    /** Records that {@code callName} was only slow. That is final. */
    void refuteStanding(String callName) {
        if (isStandingByCall.replace(callName, true, false)) {
            changeListener.accept(callName);
        }
    }

    /** Records that {@code cursor} has another value, and returns whether it still counts as a cursor. */
    boolean assumeCursor(StandingCalls.Cursor cursor, boolean followsFaults) {
        if (!followsFaults) {
            faultFreeCursors.add(cursor);
        }
        return !refutedCursors.contains(cursor);
    }

    /** Records that {@code cursor} has returned to its first value, so that its other values were calls of their own. That is final. */
    void refuteCursor(StandingCalls.Cursor cursor, boolean followsFaults) {
        if (!(followsFaults && faultFreeCursors.contains(cursor)) && refutedCursors.add(cursor)) {
            changeListener.accept(cursor.standingName());
        }
    }

    /** Adds the gap of a message that cannot be tested. */
    public void addGap(CoverageGap gap) {
        gaps.add(gap);
    }

    /** Returns whether a system without requests keeps sending {@code content}. */
    boolean isBackground(MessageContent content) {
        return findBackgroundText(content) != null;
    }

    /** Returns the text that all messages of the poll {@code content} share, or null if it is no poll. */
    @Nullable
    String findBackgroundText(MessageContent content) {
        return varyingTexts.contains(content.text()) || repeatedContents.contains(content)
                ? content.text()
                : findTemplateText(content);
    }

    /** As {@link #findBackgroundText}, only for the polls with an {@linkplain IdTemplate id}. */
    @Nullable
    String findTemplateText(MessageContent content) {
        return templatesByCall.getOrDefault(content.callName(), Set.of()).stream()
                .filter(template -> template.matchesSample(content.detail()))
                .map(template -> content.callName() + " " + template.words())
                .findFirst()
                .orElse(null);
    }

    boolean isConstantPoll(MessageContent content) {
        return repeatedContents.contains(content);
    }

    /** Records that the values of the poll {@code content} vary once a system has served requests. */
    void markVarying(MessageContent content) {
        if (varyingTexts.add(content.text())) {
            changeListener.accept(content.callName());
        }
    }

    /** Returns whether all of {@code commands} have proved to be background traffic. */
    public boolean areBackground(List<IdleCommand> commands) {
        return commands.stream().map(IdleCommand::content).allMatch(this::isBackground);
    }

    /** Records that a system without requests has sent {@code text} at {@code times}, which are values of {@link System#nanoTime}. */
    void learnPeriod(String text, LongSummaryStatistics times) {
        Duration span = Duration.ofNanos(times.getMax() - times.getMin());
        if (span.compareTo(MIN_REPETITION_TIME) >= 0) {
            periodsByText.put(text, span.dividedBy(times.getCount() - 1));
        }
    }

    /** Returns the mean time between two idle messages with {@code text}. For a poll, it is zero until it has been measured. */
    Duration getPeriod(String text, boolean isPoll) {
        return periodsByText.getOrDefault(text, isPoll ? Duration.ZERO : DEFAULT_PING_PERIOD);
    }

    private boolean addVoidRun(Run run) {
        synchronized (voidRunIds) {
            return voidRunIds.contains(run.getId())
                    || (voidRunIds.size() < MAX_VOID_RUN_COUNT && voidRunIds.add(run.getId()));
        }
    }

    public int countVoidRuns() {
        synchronized (voidRunIds) {
            return voidRunIds.size();
        }
    }

    /**
     * Records that a proxy had to guess whether {@code crashedInstance} has opened {@code caller}. If that has closed, its lookup may only
     * have been slow. The first such runs are void instead of a gap, so that the experiments in progress start again.
     */
    void recordUnknownSender(String crashedInstance, Channel caller, @Nullable Run exclusiveRun) {
        if (exclusiveRun != null && CallerCache.isClosed(caller) && addVoidRun(exclusiveRun)) {
            return;
        }
        gaps.add(GapKind.UNKNOWN_SENDER.createGap(
                crashedInstance,
                "after a crash of " + crashedInstance
                        + ", ldfi could not tell its messages from those of other instances, so it could not enforce the crash",
                "Run each instance as a process of its own, on Linux and outside containers, or leave its crashes"
                        + " out with --exclude or --fault-kinds"));
    }

    /** Records that one of {@link #instancesWithoutRecovery} has sent or received a message during its crash. */
    void recordUnenforcedCrash(String crashedInstance) {
        gaps.add(GapKind.UNENFORCED_CRASH.createGap(
                crashedInstance,
                "the crashed " + crashedInstance + " kept using its connections, since ldfi cannot restart it alone",
                "Give that service a 'start' command of its own that stays in the foreground"));
    }

    /** Marks what repeats among the {@code commands} of a system without requests, and returns the names with a new mark. */
    public Set<String> learnBackground(List<IdleCommand> commands) {
        Set<String> callNames = new TreeSet<>();
        for (List<IdleCommand> group : commands.stream()
                .collect(Collectors.groupingBy(
                        (IdleCommand command) -> command.content().text()))
                .values()) {
            if (isPeriodic(group)) {
                Map<MessageContent, List<IdleCommand>> commandsByContent =
                        group.stream().collect(Collectors.groupingBy(IdleCommand::content));
                boolean isNew = commandsByContent.values().stream().allMatch(TrafficProfile::isPeriodic)
                        ? repeatedContents.addAll(commandsByContent.keySet())
                        : varyingTexts.add(group.get(0).content().text());
                if (isNew) {
                    callNames.add(group.get(0).content().callName());
                }
            }
        }
        commands.stream()
                .filter(command -> !command.content().isOpaque())
                .collect(Collectors.groupingBy(
                        (IdleCommand command) -> command.content().callName()))
                .forEach((callName, group) -> {
                    if (learnTemplates(callName, group)) {
                        callNames.add(callName);
                    }
                });
        return callNames;
    }

    /** Learns the ids in those {@code commands} that have come once. Returns whether that makes any of them background traffic. */
    private boolean learnTemplates(String callName, List<IdleCommand> commands) {
        Map<String, List<IdleCommand>> commandsBySample = commands.stream()
                .collect(Collectors.groupingBy(command -> command.content().detail()));
        commandsBySample.values().removeIf(TrafficProfile::isPeriodic);
        List<MessageContent> unexplained = commands.stream()
                .map(IdleCommand::content)
                .filter(content -> !isBackground(content))
                .toList();
        templatesByCall
                .computeIfAbsent(callName, name -> ConcurrentHashMap.newKeySet())
                .addAll(IdTemplate.findTemplates(
                        commandsBySample.keySet(),
                        samples -> isPeriodic(samples.stream()
                                .flatMap(sample -> commandsBySample.getOrDefault(sample, List.of()).stream())
                                .toList())));
        return unexplained.stream().anyMatch(this::isBackground);
    }

    private static boolean isPeriodic(List<IdleCommand> commands) {
        LongSummaryStatistics times = commands.stream()
                .flatMapToLong(command -> LongStream.of(command.firstNanos(), command.lastNanos()))
                .summaryStatistics();
        return times.getMax() - times.getMin() >= MIN_REPETITION_TIME.toNanos();
    }

    /** Records that the background message {@code content} got no fault in a run. An equal length proves no equal content. */
    void recordBypass(MessageContent content) {
        if (content.isOpaque() && !repeatedContents.contains(content)) {
            gaps.add(GapKind.OPAQUE_POLL.createGap(
                    content.text(),
                    "the " + content.callName()
                            + " messages are encrypted or of an unknown protocol, and some also arrive without any request."
                            + " Those of the same length got no faults",
                    "Turn off that encryption or those polls for the test," + " or add '" + content.text()
                            + "' to the service's 'ignore'"));
        }
    }

    /** Returns the gaps so far. {@code backgroundCalls} are the HTTP calls that runs disregard. */
    public List<CoverageGap> listGaps(List<String> backgroundCalls) {
        Stream<CoverageGap> bodyGaps = backgroundCalls.stream()
                .filter(callName -> !isStanding(callName) && bodies.hasOtherBody(callName))
                .map(callName -> GapKind.CHANGED_POLL.createGap(
                        callName,
                        callName
                                + " also arrives without any request, but requests change its body or its response, and it got no faults",
                        "Pass the trace context on to it, or list its path under 'ignore'"));
        return Stream.concat(gaps.stream(), bodyGaps).toList();
    }
}
