package org.ldfi.importer;

import org.apache.commons.lang3.Strings;

/**
 * What the routes of a proxy can match in a traced request. It is never written to a mesh.
 *
 * @param isFromServer whether only the callee's span has the path, which a proxy may have rewritten
 * @param method empty if it is unknown
 * @param path the path, or only its start unless {@code isComplete}
 */
record RequestLine(Protocol protocol, boolean isFromServer, String method, String path, boolean isComplete) {
    static final RequestLine UNKNOWN = new RequestLine(Protocol.UNKNOWN, false, "", "", false);

    enum Protocol {
        UNKNOWN,
        HTTP,
        HTTPS,
        GRPC,
        /** That of a database or a broker. */
        OTHER
    }

    /** Each prefix of the result decodes to what all lines with that prefix have in common. */
    String encodeLine() {
        return protocol.ordinal() + (isFromServer ? "s" : "c") + method + " " + path + (isComplete ? "\n" : "");
    }

    static RequestLine decodeLine(String text) {
        if (text.isEmpty()) {
            return UNKNOWN;
        }
        int spaceIndex = text.indexOf(' ');
        return new RequestLine(
                Protocol.values()[text.charAt(0) - '0'],
                !text.startsWith("c", 1),
                spaceIndex < 0 ? "" : text.substring(2, spaceIndex),
                spaceIndex < 0 ? "" : Strings.CS.removeEnd(text.substring(spaceIndex + 1), "\n"),
                text.endsWith("\n"));
    }

    /** Returns the line as a proxy has received it that may rewrite paths. */
    RequestLine toLineBeforeRewrite() {
        return isFromServer ? new RequestLine(protocol, true, method, "", false) : this;
    }
}
