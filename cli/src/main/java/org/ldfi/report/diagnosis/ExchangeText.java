package org.ldfi.report.diagnosis;

import org.apache.commons.lang3.StringUtils;
import org.ldfi.model.Credentials;
import org.ldfi.model.Exchange;

/** Shortens the requests and responses of real services for a report, which is shared more widely than their credentials. */
final class ExchangeText {
    /** About three lines of a terminal, which hold the fields of a typical order. */
    private static final int MAX_BODY_LENGTH = 300;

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

    /** An exchange that an earlier release stored may still hold credentials. */
    private static String maskCredentials(String text) {
        return Credentials.replaceValues(text, value -> "(hidden)");
    }
}
