package org.ldfi.targets.services.proxy;

import io.netty.util.concurrent.Future;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Counts the {@linkplain TrafficProfile#isStanding standing} calls of one copy, and recognizes one that reopens with another cursor. Thread-safe. */
final class StandingCalls {
    private static final Pattern SEPARATOR = Pattern.compile("[.?&]");
    private static final Pattern DIGIT = Pattern.compile("[0-9]");
    private static final Pattern INTEGER = Pattern.compile("[0-9]+");

    private final Map<String, Counts> countsByCall = new HashMap<>();

    private static final class Counts {
        long totalCount;
        int openCount;
        int maxOpenCount = 1;
    }

    /** Records that {@code callName} is open until {@code endFuture} completes. */
    @SuppressWarnings("FutureReturnValueIgnored") // A listener handles the result.
    synchronized void addCall(String callName, Future<?> endFuture) {
        Counts counts = getCounts(callName);
        counts.totalCount++;
        counts.maxOpenCount = Math.max(counts.maxOpenCount, ++counts.openCount);
        endFuture.addListener(ended -> removeCall(callName));
    }

    private synchronized void removeCall(String callName) {
        getCounts(callName).openCount--;
    }

    /** Returns how often {@code callName} has been opened. */
    synchronized long getTotalCount(String callName) {
        return getCounts(callName).totalCount;
    }

    /** Returns {@code callName} if it is standing, or else the closed standing call from which it differs only in a cursor, or null. */
    synchronized @Nullable String findStandingName(String callName, TrafficProfile traffic) {
        return traffic.isStanding(callName)
                ? callName
                : traffic.listStandingCalls().stream()
                        .filter(name -> getCounts(name).openCount < getCounts(name).maxOpenCount)
                        .filter(name -> differsOnlyInCursor(name, callName))
                        .findFirst()
                        .orElse(null);
    }

    private Counts getCounts(String callName) {
        return countsByCall.computeIfAbsent(callName, name -> new Counts());
    }

    /** A cursor is a path segment or query value that has a digit and does not decrease. {@code firstName} may lack its query parameter. */
    static boolean differsOnlyInCursor(String firstName, String laterName) {
        Map<Object, String> firstValues = parseValues(firstName);
        Map<Object, String> laterValues = parseValues(laterName);
        return SEPARATOR.split(firstName, 2)[0].equals(SEPARATOR.split(laterName, 2)[0])
                && laterValues.keySet().containsAll(firstValues.keySet())
                && laterValues.entrySet().stream().allMatch(later -> {
                    String firstValue = firstValues.getOrDefault(later.getKey(), "");
                    return firstValue.equals(later.getValue())
                            || ((later.getKey() instanceof String
                                            || DIGIT.matcher(firstValue).find())
                                    && isLaterCursor(firstValue, later.getValue()));
                });
    }

    private static boolean isLaterCursor(String firstValue, String laterValue) {
        return (INTEGER.matcher(firstValue).matches()
                        && INTEGER.matcher(laterValue).matches())
                ? new BigInteger(laterValue).compareTo(new BigInteger(firstValue)) > 0
                : DIGIT.matcher(laterValue).find();
    }

    /** Returns the query values of {@code callName} by their key, and its other segments by their index. */
    private static Map<Object, String> parseValues(String callName) {
        Map<Object, String> values = new HashMap<>();
        String[] segments = SEPARATOR.split(callName, -1);
        for (int index = 0; index < segments.length; index++) {
            String[] parts = segments[index].split("=", 2);
            values.put(parts.length == 2 ? parts[0] : Integer.valueOf(index), parts[parts.length - 1]);
        }
        return values;
    }
}
