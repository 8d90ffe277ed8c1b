package org.ldfi.targets.services.proxy;

import io.netty.util.concurrent.Future;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Counts the {@linkplain TrafficProfile#isStanding standing} calls of one copy, and recognizes one that reopens with another cursor. A
 * value without a digit may also name another endpoint, as in {@code /flags/load} after {@code /flags/wait}. It counts as a cursor until
 * the poll returns to its first value, which a cursor does only after a fault or a lost connection. Thread-safe.
 */
final class StandingCalls {
    private static final Pattern SEPARATOR = Pattern.compile("[.?&]");
    private static final Pattern DIGIT = Pattern.compile("[0-9]");
    private static final Pattern INTEGER = Pattern.compile("[0-9]+");

    /** The service, the method and the first segment of the path end at this index of a name. */
    private static final int ENDPOINT_INDEX = 2;

    private final Map<String, Counts> countsByCall = new HashMap<>();

    private static final class Counts {
        long totalCount;
        int openCount;
        int maxOpenCount = 1;
        /** The assumed cursors that have had another value since the call last lost its connection. */
        final Set<Cursor> changedCursors = new HashSet<>();
    }

    /** One value in the name of a standing call, by its key in {@link #parseValues}. */
    record Cursor(String standingName, Object key) {}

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

    /** Records that {@code callName} has ended without its whole response, so that its caller may start again. */
    synchronized void recordAbort(String callName) {
        getCounts(callName).changedCursors.clear();
    }

    synchronized void recordSystemStart() {
        countsByCall.keySet().forEach(this::recordAbort);
    }

    /** Returns {@code callName} if it is standing, or else the closed standing call from which it differs only in a cursor, or null. */
    synchronized @Nullable String findStandingName(String callName, TrafficProfile traffic, boolean followsFaults) {
        List<String> standingNames = traffic.listStandingCalls();
        String standingName = traffic.isStanding(callName)
                ? callName
                : standingNames.stream()
                        .filter(name -> isClosed(name) && differsOnlyInCursor(name, callName))
                        .findFirst()
                        .orElse(null);
        if (standingName != null) {
            refuteCursors(standingName, callName, traffic, followsFaults);
            return standingName;
        }
        for (String name : standingNames) {
            Cursor cursor = isClosed(name) ? findAssumedCursor(name, callName) : null;
            if (cursor != null && traffic.assumeCursor(cursor, followsFaults)) {
                getCounts(name).changedCursors.add(cursor);
                return name;
            }
        }
        return null;
    }

    private boolean isClosed(String callName) {
        return getCounts(callName).openCount < getCounts(callName).maxOpenCount;
    }

    /** Refutes the assumed cursors that have the value of {@code standingName} again in {@code callName}. */
    private void refuteCursors(String standingName, String callName, TrafficProfile traffic, boolean followsFaults) {
        Set<Cursor> cursors = getCounts(standingName).changedCursors;
        for (Cursor cursor : List.copyOf(cursors)) {
            if (Objects.equals(
                    parseValues(standingName).get(cursor.key()),
                    parseValues(callName).get(cursor.key()))) {
                cursors.remove(cursor);
                traffic.refuteCursor(cursor, followsFaults);
            }
        }
    }

    /** Returns the one value that keeps {@code laterName} from {@linkplain #differsOnlyInCursor differing only in a cursor}, or null. */
    private static @Nullable Cursor findAssumedCursor(String firstName, String laterName) {
        List<Object> keys = listOtherKeys(firstName, laterName);
        if (keys.size() != 1) {
            return null;
        }
        Object key = keys.get(0);
        String firstValue = parseValues(firstName).get(key);
        String laterValue = parseValues(laterName).get(key);
        boolean isValue = !(key instanceof Integer index) || (index > ENDPOINT_INDEX && firstValue != null);
        return isValue && laterValue != null && !areIntegers(Objects.requireNonNullElse(firstValue, ""), laterValue)
                ? new Cursor(firstName, key)
                : null;
    }

    private Counts getCounts(String callName) {
        return countsByCall.computeIfAbsent(callName, name -> new Counts());
    }

    /** A cursor is a path segment or query value that has a digit and does not decrease. {@code firstName} may lack its query parameter. */
    static boolean differsOnlyInCursor(String firstName, String laterName) {
        return listOtherKeys(firstName, laterName).isEmpty();
    }

    /** Returns the keys of the values that differ between the names, apart from the cursors with a digit. */
    private static List<Object> listOtherKeys(String firstName, String laterName) {
        Map<Object, String> firstValues = parseValues(firstName);
        Map<Object, String> laterValues = parseValues(laterName);
        Set<Object> keys = new HashSet<>(firstValues.keySet());
        keys.addAll(laterValues.keySet());
        keys.removeIf(key -> {
            String firstValue = firstValues.getOrDefault(key, "");
            String laterValue = laterValues.get(key);
            boolean mayBeCursor = !(key instanceof Integer index)
                    || (index > 0 && DIGIT.matcher(firstValue).find());
            return laterValue != null
                    && (firstValue.equals(laterValue) || (mayBeCursor && isLaterCursor(firstValue, laterValue)));
        });
        return List.copyOf(keys);
    }

    private static boolean isLaterCursor(String firstValue, String laterValue) {
        return areIntegers(firstValue, laterValue)
                ? new BigInteger(laterValue).compareTo(new BigInteger(firstValue)) > 0
                : DIGIT.matcher(laterValue).find();
    }

    private static boolean areIntegers(String firstValue, String laterValue) {
        return INTEGER.matcher(firstValue).matches()
                && INTEGER.matcher(laterValue).matches();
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
