package org.ldfi.importer;

import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.math.NumberUtils;

/**
 * The endpoint that the health check of a container probes.
 *
 * @param ready the value of the service's {@code ready} key, or nothing if the path cannot be copied
 */
record ComposeHealthCheck(int port, Optional<String> ready) {
    /** A URL, or a local address without a scheme, which curl and wget accept. */
    private static final Pattern HTTP_URL = Pattern.compile(
            "(?:http://([\\w.-]++)|(?<![\\w/.-])(localhost|127\\.0\\.0\\.1)(?=[:/]))(?::(\\d{1,5}))?(/[^\\s'\"|;&]*+)?");

    private static final Pattern GRPC_PROBE = Pattern.compile("grpc[_-]health[_-]probe\\s[^:]*+:(\\d{1,5})");
    private static final Set<String> LOCAL_HOSTS = Set.of("localhost", "127.0.0.1", "0.0.0.0");
    private static final int HTTP_PORT = 80;
    private static final int MAX_PORT = 65_535;

    static Optional<ComposeHealthCheck> findEndpoint(ComposeFile.Service service) {
        Matcher probe = GRPC_PROBE.matcher(service.healthCheck());
        Stream<ComposeHealthCheck> endpoints = probe.find()
                ? Stream.of(new ComposeHealthCheck(Integer.parseInt(probe.group(1)), Optional.of("grpc")))
                : HTTP_URL.matcher(service.healthCheck())
                        .results()
                        .filter(url -> url.group(1) == null
                                || LOCAL_HOSTS.contains(url.group(1))
                                || service.hostNames().contains(url.group(1)))
                        .map(url -> new ComposeHealthCheck(
                                NumberUtils.toInt(url.group(3), HTTP_PORT),
                                UrlPaths.findPath(Objects.toString(url.group(4), "/"))
                                        .filter(service::mayCopyPath)));
        return endpoints
                .filter(endpoint -> endpoint.port > 0 && endpoint.port <= MAX_PORT)
                .findFirst();
    }
}
