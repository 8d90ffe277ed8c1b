package org.ldfi.importer;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.math.NumberUtils;
import org.ldfi.importer.ComposeFile.Service;

/**
 * The address of another service in an environment variable of a container.
 *
 * @param text {@code HOST} or {@code HOST:PORT}, as the variable's value has it
 * @param port the callee's container port, or 0 if the caller uses a default or the address {@linkplain #isAmbiguous is ambiguous}
 * @param portVariable the variable that holds the port, as {@code DB_PORT} does for {@code DB_HOST}, or the empty string
 */
record ComposeAddress(Service callee, String variable, String text, int port, String portVariable) {
    /** HOST:PORT anywhere but before the {@code @} of a URL, or a host alone between delimiters. A segment of a path is no host. */
    private static final Pattern ADDRESS = Pattern.compile("(?<![\\w.-])([\\w.-]++):(\\d{1,5})(?![\\w.@-])"
            + "|(?<=^|//|[@,;|=\\s(\\[\"'])[\\w.-]++(?=$|[/,;|?\\s)\\]\"'])");

    private static final Pattern CREDENTIAL_VARIABLE =
            Pattern.compile("(?i).*(AUTH|LOGIN|USER|ACCOUNT|PASS(WORD|WD)?|SECRET|TOKEN|KEY|CRED(ENTIAL)?)S?");
    private static final Pattern ADDRESS_VARIABLE =
            Pattern.compile("(?i).*(HOST|ADDR|SERVER|URL|URI|ENDPOINT|BROKER).*");
    /** Has no credentials or options, which may be secret, and no TLS, whose certificate names the original host. */
    private static final Pattern PLAIN_URL = Pattern.compile("(?i)((?:jdbc:|r2dbc:)?"
            + "(?:http|h2c|ws|grpc|tcp|redis|valkey|memcached|amqp|mqtt|nats|stomp|kafka|plaintext|mongodb|postgres|postgresql|mysql|mariadb|bolt|smtp|ldap)"
            + "://)[\\w.:-]++([\\w./-]*+)");

    private static final int HTTP_PORT = 80;

    /** {@code servicesByHostName} also has each name in lower case, since DNS ignores the case. */
    static List<ComposeAddress> findAddresses(Service caller, Map<String, Service> servicesByHostName) {
        List<ComposeAddress> addresses = new ArrayList<>();
        caller.environment().forEach((variable, value) -> {
            for (Matcher matcher = ADDRESS.matcher(value); matcher.find(); ) {
                String host = matcher.group(1) == null ? matcher.group() : matcher.group(1);
                String hostName = caller.linkedServicesByAlias().getOrDefault(host, host);
                Service callee = servicesByHostName.get(
                        servicesByHostName.containsKey(hostName) ? hostName : hostName.toLowerCase(Locale.ROOT));
                if (callee == null || callee.name().equals(caller.name())) {
                    continue;
                }
                if (matcher.group(2) != null) {
                    int number = Integer.parseInt(matcher.group(2));
                    boolean isPort = value.startsWith("//", matcher.start() - 2)
                            || value.startsWith("@", matcher.start() - 1)
                            || isLikelyPort(number, callee, variable);
                    addresses.add(new ComposeAddress(callee, variable, matcher.group(), isPort ? number : 0, ""));
                } else if (value.contains("//")
                        || value.contains("(" + host + ")")
                        || ADDRESS_VARIABLE.matcher(variable).matches()) {
                    addresses.add(createWithoutPort(caller, callee, variable, host));
                }
            }
        });
        return addresses;
    }

    /** {@code admin:12345} may be the address of the service admin, or a user with a password. */
    private static boolean isLikelyPort(int number, Service callee, String variable) {
        return callee.ports().stream().anyMatch(port -> port.containerPort() == number)
                || (!CREDENTIAL_VARIABLE.matcher(variable).matches()
                        && (callee.ports().isEmpty()
                                || ADDRESS_VARIABLE.matcher(variable).matches()));
    }

    private static ComposeAddress createWithoutPort(Service caller, Service callee, String variable, String host) {
        String portVariable = variable.replaceFirst("(HOST(NAME)?|ADDR(ESS)?|SERVER|URL|URI|ENDPOINT)$", "PORT");
        int separatePort = NumberUtils.toInt(caller.environment().get(portVariable));
        if (separatePort > 0) {
            return new ComposeAddress(callee, variable, host, separatePort, portVariable);
        }
        String value = caller.environment().getOrDefault(variable, "").toLowerCase(Locale.ROOT);
        return new ComposeAddress(callee, variable, host, value.startsWith("http://") ? HTTP_PORT : 0, "");
    }

    /** Returns whether {@code text} has a number that may be no port, and so must not be copied. */
    boolean isAmbiguous() {
        return port == 0 && text.contains(":");
    }

    /** Returns the variables that send the calls to {@code newHost} and {@code newPort}, or none if the user must set them. */
    Map<String, String> redirectVariables(Service caller, String newHost, int newPort) {
        String value = caller.environment().getOrDefault(variable, "");
        if (!portVariable.isEmpty()) {
            // The caller may or may not append the port to a URL.
            return value.equals(text) ? Map.of(variable, newHost, portVariable, Integer.toString(newPort)) : Map.of();
        }
        if (value.equals(text)) {
            return port > 0 ? Map.of(variable, newHost + ":" + newPort) : Map.of();
        }
        Matcher url = PLAIN_URL.matcher(value);
        return url.matches() && caller.mayCopyPath(url.group(2))
                ? Map.of(variable, url.group(1) + newHost + ":" + newPort + url.group(2))
                : Map.of();
    }
}
