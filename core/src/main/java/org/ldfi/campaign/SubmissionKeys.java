package org.ldfi.campaign;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The submission key of a part extends that of its group. */
public final class SubmissionKeys {
    private static final String SEPARATOR = "#part-";
    private static final Pattern PART_KEY = Pattern.compile("(?s)(.*)" + SEPARATOR + "(0|[1-9][0-9]{0,2})");

    /** The two components of a part's submission key. */
    public record PartKey(String groupKey, int partIndex) {}

    private SubmissionKeys() {}

    public static String formatPartKey(String wholeKey, int partIndex) {
        return wholeKey + SEPARATOR + partIndex;
    }

    /** Returns nothing unless {@code key} has the form of a part's key. A user may give an undivided campaign such a key too. */
    public static Optional<PartKey> parsePartKey(String key) {
        Matcher matcher = PART_KEY.matcher(key);
        return matcher.matches()
                ? Optional.of(new PartKey(matcher.group(1), Integer.parseInt(matcher.group(2))))
                : Optional.empty();
    }
}
