package org.ldfi.campaign;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** To a coordinator, each part of a campaign is a campaign of its own. The submission key of a part extends that of the whole. */
public final class SubmissionKeys {
    private static final String SEPARATOR = "#part-";
    private static final Pattern PART_KEY = Pattern.compile("(?s)(.+)" + SEPARATOR + "[0-9]+");

    private SubmissionKeys() {}

    public static String formatPartKey(String wholeKey, int partIndex) {
        return wholeKey + SEPARATOR + partIndex;
    }

    /** Returns the key of the whole campaign, or nothing if {@code key} is not that of a part. */
    public static Optional<String> findWholeKey(String key) {
        Matcher matcher = PART_KEY.matcher(key);
        return matcher.matches() ? Optional.of(matcher.group(1)) : Optional.empty();
    }
}
