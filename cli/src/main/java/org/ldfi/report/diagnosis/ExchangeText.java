package org.ldfi.report.diagnosis;

import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.ldfi.model.Exchange;

/** Shortens the requests and responses of real services for a report, which is shared more widely than their credentials. */
final class ExchangeText {
    /** About three lines of a terminal, which hold the fields of a typical order. */
    private static final int MAX_BODY_LENGTH = 300;

    /**
     * Matches a JSON member or a form or query parameter whose name suggests a credential. The services create some, such as
     * the token of a login step, so masking the values of the environment does not remove them.
     */
    private static final Pattern CREDENTIAL = Pattern.compile(
            "((?:passw(?:or)?d|token|secret|authorization|api[-_]?key|session|cookie|jwt|credential|signature|card[-_]?number|cvv)"
                    + "[\\w-]{0,30}+(?:\"\\s*+:\\s*+|=))(?:\"(?:[^\"\\\\]++|\\\\.)*+\"?|[^&,\\s{}\\[\\]]++)",
            Pattern.CASE_INSENSITIVE);

    private ExchangeText() {}

    /** Returns text such as {@code POST /charge}. */
    static String describeRequest(Exchange exchange) {
        return (exchange.method() + " " + maskCredentials(exchange.target())).strip();
    }

    static Diagnosis.ClientStep describeClientStep(Exchange exchange) {
        return new Diagnosis.ClientStep(
                (describeRequest(exchange) + " " + shortenBody(exchange.requestBody())).strip(),
                (exchange.result() + " " + shortenBody(exchange.responseBody())).strip());
    }

    private static String shortenBody(String body) {
        return StringUtils.abbreviate(StringUtils.normalizeSpace(maskCredentials(body)), MAX_BODY_LENGTH);
    }

    private static String maskCredentials(String text) {
        return CREDENTIAL.matcher(text).replaceAll("$1(hidden)");
    }
}
