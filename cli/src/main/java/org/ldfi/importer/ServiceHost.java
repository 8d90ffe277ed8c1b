package org.ldfi.importer;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A host name that may be that of a Kubernetes Service.
 *
 * @param namespace empty if the host name has none
 */
record ServiceHost(String name, String namespace) {
    private static final Pattern SYNTAX = Pattern.compile("([^.]+)(?:\\.([^.]+)(?:\\.svc(?:\\..*)?)?)?");

    /** Parses {@code NAME}, {@code NAME.NAMESPACE} or {@code NAME.NAMESPACE.svc} with an optional domain. */
    static Optional<ServiceHost> parse(String host) {
        Matcher matcher = SYNTAX.matcher(host.toLowerCase(Locale.ROOT));
        return matcher.matches()
                ? Optional.of(new ServiceHost(matcher.group(1), matcher.group(2) == null ? "" : matcher.group(2)))
                : Optional.empty();
    }

    /** Completes a short {@code host} as Istio does for a rule in {@code namespace}, which may be empty. */
    static String addNamespace(String host, String namespace) {
        return host.isEmpty() || host.contains(".") || namespace.isEmpty() ? host : host + "." + namespace + ".svc";
    }

    boolean mayBeInNamespace(String otherNamespace) {
        return namespace.isEmpty() || otherNamespace.isEmpty() || namespace.equals(otherNamespace);
    }
}
