package org.ldfi.importer;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Recognises common databases, brokers, gateways and monitoring tools by the words of an image's or a service's name. */
final class KnownSoftware {
    /** The default ports of servers that do not speak HTTP. */
    private static final Map<String, Integer> TCP_PORTS = Map.ofEntries(
            Map.entry("cassandra", 9042),
            Map.entry("kafka", 9092),
            Map.entry("mariadb", 3306),
            Map.entry("memcache", 11211),
            Map.entry("memcached", 11211),
            Map.entry("mongo", 27017),
            Map.entry("mongodb", 27017),
            Map.entry("mssql", 1433),
            Map.entry("mysql", 3306),
            Map.entry("nats", 4222),
            Map.entry("postgis", 5432),
            Map.entry("postgres", 5432),
            Map.entry("postgresql", 5432),
            Map.entry("rabbitmq", 5672),
            Map.entry("redis", 6379),
            Map.entry("redismod", 6379),
            Map.entry("redpanda", 9092),
            Map.entry("valkey", 6379),
            Map.entry("zookeeper", 2181));

    private static final Set<String> MONITORING_WORDS =
            Set.of("grafana", "jaeger", "jaegertracing", "kibana", "otelcol", "prom", "prometheus", "zipkin");
    /** A web front end or exporter for a database has the database's name in its own. */
    private static final Set<String> COMPANION_WORDS =
            Set.of("admin", "commander", "connect", "exporter", "express", "insight", "rest", "ui");

    private static final Set<String> GATEWAY_WORDS = Set.of(
            "dashboard",
            "envoy",
            "frontend",
            "gateway",
            "haproxy",
            "ingress",
            "nginx",
            "portal",
            "proxy",
            "traefik",
            "ui",
            "web",
            "webapp");

    /** Words that may follow the name of a database in that of its service. */
    private static final Set<String> SERVER_WORDS = Set.of("", "database", "db", "server");

    private KnownSoftware() {}

    /** Returns the default port, if {@code name} is that of a server which does not speak HTTP. */
    static Optional<Integer> findTcpPort(String name) {
        return splitWords(name).anyMatch(COMPANION_WORDS::contains)
                ? Optional.empty()
                : splitWords(name).filter(TCP_PORTS::containsKey).findFirst().map(TCP_PORTS::get);
    }

    /**
     * As {@link #findTcpPort(String)}. A service that is built from source, such as {@code redis-worker}, may only use
     * the server in its name. It is taken to be that server if its name or its image ends with the server's.
     */
    static Optional<Integer> findTcpPort(ComposeFile.Service service) {
        if (!service.isBuilt()) {
            return findTcpPort(service.image());
        }
        return Stream.of(service.name(), service.image())
                .flatMap(name ->
                        splitWords(name)
                                .filter(word -> !SERVER_WORDS.contains(word))
                                .reduce((earlier, later) -> later)
                                .stream())
                .filter(TCP_PORTS::containsKey)
                .findFirst()
                .map(TCP_PORTS::get);
    }

    static boolean isMonitoringTool(ComposeFile.Service service) {
        String name = service.isBuilt() || service.image().isEmpty() ? service.name() : service.image();
        return name.contains("opentelemetry-collector") || splitWords(name).anyMatch(MONITORING_WORDS::contains);
    }

    /** The web front end of a database is none. */
    static boolean isGateway(ComposeFile.Service service) {
        return splitWords(service.name()).anyMatch(GATEWAY_WORDS::contains)
                && splitWords(service.name() + " " + service.image()).noneMatch(TCP_PORTS::containsKey);
    }

    private static Stream<String> splitWords(String name) {
        return Arrays.stream(name.toLowerCase(Locale.ROOT).split("[^a-z]+"));
    }
}
