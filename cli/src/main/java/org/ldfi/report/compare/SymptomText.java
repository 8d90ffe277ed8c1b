package org.ldfi.report.compare;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.ldfi.lineage.ClientResult;
import org.ldfi.model.Credentials;
import org.ldfi.model.Request;

/** Removes from a target's text the credentials, and what varies between runs and requests of one defect. */
final class SymptomText {
    static final String MASK = "_";

    /** A token, or a run of the characters between two tokens. */
    private static final Pattern SEGMENT = Pattern.compile("\\w++(?:[.:+-]\\w++)*+|\\W++");

    /** A count or a status. Longer numbers are usually ports, ids or times. */
    private static final Pattern SMALL_NUMBER = Pattern.compile("\\d{1,3}");

    private static final Pattern IDENTIFIER_PREFIX = Pattern.compile(
            "(?i)(?:[#/@]|(?<![a-z])(?:id|pid|port|run|request|order|job|line|replica|shard|partition|node|instance|worker|thread"
                    + "|ms|elapsed|took|jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec|mon|tue|wed|thu|fri|sat|sun)\\W{1,4})$");
    private static final Pattern TIME_UNIT =
            Pattern.compile("(?i) ?(?:[nuµm]?s|(?:milli|micro)?sec(?:ond)?s?|min(?:ute)?s?)\\b");
    private static final Pattern MASK_OR_NUMBER = Pattern.compile("(?<!\\w)_(?!\\w)|\\d+");
    private static final int MAX_PREFIX_LENGTH = 16;

    private SymptomText() {}

    /** Returns {@code text} with each varying token masked. Counts and statuses stay, even if an attribute other than a credential is equal. */
    static String maskText(String text, Request request) {
        String masked = Credentials.replaceValues(text, value -> MASK);
        for (Map.Entry<String, String> attribute : request.attributes().entrySet()) {
            String value = attribute.getValue();
            if (!value.isBlank()
                    && (!SMALL_NUMBER.matcher(value).matches() || Credentials.isCredentialName(attribute.getKey()))) {
                masked = masked.replaceAll("(?i)(?<!\\w)" + Pattern.quote(value) + "(?!\\w)", MASK);
            }
        }
        String source = masked;
        return SEGMENT.matcher(source)
                .replaceAll(segment -> Matcher.quoteReplacement(
                        isCount(source, segment)
                                ? segment.group()
                                : ClientResult.maskResult(segment.group()).replace("0", MASK)));
    }

    private static boolean isCount(String text, MatchResult segment) {
        return SMALL_NUMBER.matcher(segment.group()).matches()
                && !IDENTIFIER_PREFIX
                        .matcher(text)
                        .region(Math.max(0, segment.start() - MAX_PREFIX_LENGTH), segment.start())
                        .find()
                && !TIME_UNIT.matcher(text).region(segment.end(), text.length()).lookingAt();
    }

    /** Returns masked text with its remaining numbers masked too. */
    static String toTemplate(String maskedText) {
        return SMALL_NUMBER.matcher(maskedText).replaceAll(MASK);
    }

    static boolean hasCount(String maskedText) {
        return SMALL_NUMBER.matcher(maskedText).find();
    }

    static boolean hasSameTemplate(String firstMaskedText, String secondMaskedText) {
        return toTemplate(firstMaskedText).equals(toTemplate(secondMaskedText));
    }

    /** Returns whether two masked texts have one template, and equal numbers wherever {@code known} has one. */
    static boolean matchesCounts(String known, String text) {
        return hasSameTemplate(known, text) && maskDifferences(known, text).equals(known);
    }

    /** Returns {@code known} with each mask replaced by the words that {@code text} has there, if they otherwise differ only in numbers. */
    static Optional<String> restoreWords(String known, String text) {
        StringBuilder expression = new StringBuilder();
        int end = 0;
        for (MatchResult token : MASK_OR_NUMBER.matcher(known).results().toList()) {
            expression
                    .append(Pattern.quote(known.substring(end, token.start())))
                    .append(token.group().equals(MASK) ? "(_|[A-Za-z][\\w. -]*?)" : "(\\d+)");
            end = token.end();
        }
        Matcher match = Pattern.compile(expression + Pattern.quote(known.substring(end)))
                .matcher(text);
        if (!match.matches()) {
            return Optional.empty();
        }
        Iterator<String> groups = IntStream.rangeClosed(1, match.groupCount())
                .mapToObj(match::group)
                .iterator();
        return Optional.of(MASK_OR_NUMBER.matcher(known).replaceAll(token -> {
            String words = groups.next();
            return Matcher.quoteReplacement(token.group().equals(MASK) ? words : token.group());
        }));
    }

    /** Masks each segment of {@code maskedText} in which {@code other}, which has the same template, differs. */
    static String maskDifferences(String maskedText, String other) {
        List<String> segments = splitSegments(maskedText);
        List<String> otherSegments = splitSegments(other);
        return IntStream.range(0, segments.size())
                .mapToObj(index -> segments.get(index).equals(otherSegments.get(index))
                        ? segments.get(index)
                        : toTemplate(segments.get(index)))
                .collect(Collectors.joining());
    }

    /** Splits masked text. Texts with one template have equally many segments. */
    private static List<String> splitSegments(String maskedText) {
        return SEGMENT.matcher(maskedText).results().map(MatchResult::group).toList();
    }

    /** Returns a digest of the attributes of {@code request} that are not credentials. */
    static String computeRequestDigest(Request request) {
        return Acceptance.computeRequestId(new Request(maskCredentials(request)));
    }

    /** Returns the attributes of {@code request}, with each credential masked. */
    static Map<String, String> maskCredentials(Request request) {
        Map<String, String> attributes = new TreeMap<>(request.attributes());
        attributes.replaceAll((name, value) ->
                Credentials.isCredentialName(name) ? MASK : Credentials.replaceValues(value, secret -> MASK));
        return attributes;
    }
}
