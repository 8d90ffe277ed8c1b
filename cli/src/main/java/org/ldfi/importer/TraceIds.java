package org.ldfi.importer;

import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;

/** Gives the ids of traces and spans one form in all formats. */
final class TraceIds {
    private static final int SHORT_DIGIT_COUNT = 16;
    private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]{11}(?:=|[A-Za-z0-9+/]{11}==)");

    private TraceIds() {}

    /** Returns lower-case hexadecimal without leading zeros. Tempo writes base64, and Jaeger may omit those zeros. */
    static String normalizeId(String id) {
        String digits = id.endsWith("=") && BASE64.matcher(id).matches()
                ? HexFormat.of().formatHex(Base64.getDecoder().decode(id))
                : id.toLowerCase(Locale.ROOT);
        int startIndex = 0;
        while (startIndex < digits.length() - 1 && digits.charAt(startIndex) == '0') {
            startIndex++;
        }
        return digits.substring(startIndex);
    }

    /** Returns the last 64 bits of a normalized id, which a service that shortens trace ids keeps. */
    static String shortenId(String traceId) {
        return traceId.length() <= SHORT_DIGIT_COUNT
                ? traceId
                : normalizeId(StringUtils.right(traceId, SHORT_DIGIT_COUNT));
    }
}
