package org.ldfi.report.diagnosis;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

    /** Returns, by attempt path, the method and path without the query, or the statement, of each call that has one. */
    static Map<String, String> describeCalls(List<Exchange> exchanges) {
        Map<String, String> textsByPath = new TreeMap<>();
        for (Exchange exchange : exchanges) {
            String text = exchange.target().isEmpty()
                    ? exchange.requestBody()
                    : StringUtils.substringBefore(describeRequest(exchange), '?');
            if (!exchange.attemptPath().isEmpty() && !text.isEmpty()) {
                textsByPath.put(exchange.attemptPath(), text);
            }
        }
        return textsByPath;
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
