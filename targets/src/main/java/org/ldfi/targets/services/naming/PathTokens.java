package org.ldfi.targets.services.naming;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.ldfi.targets.services.proxy.RandomIds;

/**
 * Learns where the paths of calls hold random values in standard Base64, whose slashes are no separators. Such a value has a constant length,
 * which tells {@code /blobs/VALUE} from {@code /blobs/VALUE/meta}. Thread-safe.
 */
final class PathTokens {
    private static final Pattern MIXED_CASE_BASE64 = Pattern.compile("(?=.*[a-z])(?=.*[A-Z])[A-Za-z0-9+/]++={0,2}");

    private final Set<Position> positions = ConcurrentHashMap.newKeySet();

    /** The {@code length} characters after {@code prefix} in the targets of the calls to {@code service}. */
    private record Position(String service, String prefix, int length) {}

    /** Compares the targets of one call in two runs. Returns whether that changes the name of either. */
    boolean learnPosition(String service, String target, String otherTarget) {
        String path = removeQuery(target);
        String otherPath = removeQuery(otherTarget);
        if (path.length() != otherPath.length() || path.equals(otherPath)) {
            return false;
        }
        int[] differingIndexes = IntStream.range(0, path.length())
                .filter(index -> path.charAt(index) != otherPath.charAt(index))
                .toArray();
        int startIndex = path.lastIndexOf('/', differingIndexes[0] - 1) + 1;
        int endIndex = (path + "/").indexOf('/', differingIndexes[differingIndexes.length - 1] + 1);
        String value = path.substring(startIndex, endIndex);
        String otherValue = otherPath.substring(startIndex, endIndex);
        boolean hasCommonSlash = IntStream.range(0, value.length())
                .anyMatch(index -> value.charAt(index) == '/' && otherValue.charAt(index) == '/');
        return !hasCommonSlash
                && isRandomBase64(value)
                && isRandomBase64(otherValue)
                && positions.add(new Position(service, path.substring(0, startIndex), value.length()))
                && (value + otherValue).contains("/");
    }

    /** Returns {@code target} with each value at a learned position as one segment. */
    String joinValues(String service, String target) {
        String result = target;
        for (Position position : positions) {
            int startIndex = position.prefix().length();
            int endIndex = startIndex + position.length();
            if (position.service().equals(service)
                    && result.startsWith(position.prefix())
                    && (removeQuery(result) + "/").startsWith("/", endIndex)
                    && MIXED_CASE_BASE64
                            .matcher(result)
                            .region(startIndex, endIndex)
                            .matches()) {
                result = position.prefix()
                        + result.substring(startIndex, endIndex).replace('/', '-')
                        + result.substring(endIndex);
            }
        }
        return result;
    }

    private static boolean isRandomBase64(String value) {
        return value.length() % 4 == 0 && MIXED_CASE_BASE64.matcher(value).matches() && RandomIds.isRandom(value);
    }

    private static String removeQuery(String target) {
        return target.split("\\?", 2)[0];
    }
}
