package org.ldfi.targets.http.proxy;

import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What the proxies of all copies have learned about the messages that carry no trace id. Thread-safe. */
public final class TrafficProfile {
    /** A message that comes again after this time is periodic, and no burst of the start. */
    private static final Duration MIN_REPETITION_TIME = Duration.ofMillis(700);

    private final Set<MessageContent> repeatedContents = ConcurrentHashMap.newKeySet();
    /** The texts that an idle system repeats with varying details. */
    private final Set<String> varyingTexts = ConcurrentHashMap.newKeySet();

    private final Set<String> gaps = new ConcurrentSkipListSet<>();
    /** Whether callers keep a call open between requests, for each call that has once stayed open. */
    private final Map<String, Boolean> isStandingByCall = new ConcurrentHashMap<>();

    private final Consumer<String> changeListener;

    final RandomIds randomIds = new RandomIds();
    final BackgroundBodies bodies = new BackgroundBodies(randomIds);

    /** Whether the trace context of some call has not identified its enclosing attempt. */
    volatile boolean hasUnknownCaller;

    /** {@code changeListener} receives the name of each call that starts or stops counting as standing. It must not block. */
    public TrafficProfile(Consumer<String> changeListener) {
        this.changeListener = changeListener;
    }

    /** Returns whether {@code callName} is a <em>standing</em> call: a subscription, a shared stream or a long poll. */
    boolean isStanding(String callName) {
        return isStandingByCall.getOrDefault(callName, false);
    }

    public boolean hasStandingCalls() {
        return isStandingByCall.containsValue(true);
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

    /** Adds a sentence that names a message which cannot be tested, and the remedy. */
    public void addGap(String description) {
        gaps.add(description);
    }

    /** Returns whether a system without requests keeps sending {@code content}. */
    boolean isBackground(MessageContent content) {
        return varyingTexts.contains(content.text()) || repeatedContents.contains(content);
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
        return callNames;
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
            gaps.add("the " + content.callName()
                    + " messages are encrypted or of an unknown protocol, and some also arrive without any request."
                    + " Those of the same length got no faults. Turn off that encryption or those polls for the test,"
                    + " or add '" + content.text() + "' to the service's 'ignore'");
        }
    }

    /** Returns the gaps so far. {@code backgroundCalls} are the HTTP calls that runs disregard. */
    public List<String> listGaps(List<String> backgroundCalls) {
        Stream<String> bodyGaps = backgroundCalls.stream()
                .filter(callName -> !isStanding(callName) && bodies.hasOtherBody(callName))
                .map(callName -> callName
                        + " also arrives without any request, but requests change its body or its response, and it got no faults."
                        + " Pass the trace context on to it, or list its path under 'ignore'");
        return Stream.concat(gaps.stream(), bodyGaps).toList();
    }
}
