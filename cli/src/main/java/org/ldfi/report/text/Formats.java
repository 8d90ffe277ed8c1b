package org.ldfi.report.text;

import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Pattern;

/** Formats numbers, durations and commands for a terminal. */
public final class Formats {
    private static final Pattern SHELL_SAFE_WORD = Pattern.compile("[\\w@%+:,./-][\\w@%+=:,./-]*");
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

    private Formats() {}

    /** Returns "1 finding" or "1,200 findings". */
    public static String formatCount(long count, String noun) {
        String suffix = count == 1 ? "" : noun.endsWith("s") || noun.endsWith("sh") ? "es" : "s";
        return String.format(Locale.ROOT, "%,d %s%s", count, noun, suffix);
    }

    /** Returns a duration with two significant units, such as "4.2s", "3m05s" or "2d 4h". */
    public static String formatDuration(double durationMs) {
        long seconds = Math.round(durationMs / 1000);
        if (durationMs < 9_950) {
            return String.format(Locale.ROOT, "%.1fs", durationMs / 1000);
        } else if (seconds < 60) {
            return seconds + "s";
        } else if (seconds < 3600) {
            return String.format(Locale.ROOT, "%dm%02ds", seconds / 60, seconds % 60);
        } else if (seconds < 86_400) {
            return String.format(Locale.ROOT, "%dh%02dm", seconds / 3600, seconds / 60 % 60);
        } else if (seconds < 86_400L * 730) {
            return String.format(Locale.ROOT, "%dd %dh", seconds / 86_400, seconds / 3600 % 24);
        }
        return String.format(Locale.ROOT, "%,.0f years", durationMs / 1000 / 86_400 / 365);
    }

    /** Quotes {@code word} for a POSIX shell, unless it needs no quoting. */
    public static String quoteWord(String word) {
        return SHELL_SAFE_WORD.matcher(word).matches() ? word : "'" + word.replace("'", "'\\''") + "'";
    }

    /** Quotes {@code path} for a shell, so that a command does not read it as an option. */
    public static String quotePath(Path path) {
        return quoteWord(path.toString().startsWith("-") ? "./" + path : path.toString());
    }

    /** Returns the command by which the user started this process, for suggestions that can be pasted. */
    public static String getProgramName() {
        return quoteWord(System.getProperty("ldfi.program", "ldfi"));
    }

    /** Returns the start of a command on {@code directory}, for the shell in which this process was started. */
    public static String formatShortCommand(String subcommand, Path directory) {
        return getProgramName() + " " + subcommand + " " + quotePath(directory);
    }

    /** Returns a command that replays a finding from any working directory, whether or not ldfi is on the path. */
    public static String formatReplayCommand(Path directory, String findingId) {
        return quoteWord(System.getProperty("ldfi.launcher", "ldfi")) + " replay "
                + quotePath(directory.toAbsolutePath()) + " " + findingId;
    }

    /** Replaces the control characters in a target's text, which a terminal would interpret. */
    public static String sanitizeText(String text) {
        return CONTROL_CHARACTER.matcher(text).replaceAll(" ");
    }

    /** As {@link #sanitizeText}, but keeps line feeds and tabs. */
    public static String sanitizeLines(String text) {
        return text.replaceAll("[\\p{Cc}&&[^\n\t]]", " ");
    }
}
