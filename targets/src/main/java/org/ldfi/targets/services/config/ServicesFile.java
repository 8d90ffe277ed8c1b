package org.ldfi.targets.services.config;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Request;
import org.ldfi.targets.build.BuildWatch;
import org.ldfi.targets.coverage.GapWaiver;
import org.ldfi.targets.external.ShellCommand;
import org.ldfi.targets.services.proxy.Protocol;

/**
 * A validated services file. docs/services.md describes each key.
 *
 * @param directory where the commands run
 * @param buildId prints a line that identifies the build of the services
 * @param steps the client's requests in one run, in order
 * @param concurrency how many runs may share one copy of the system
 * @param copyCount how many copies of the system may run at once, or null to choose a number that is safe
 * @param repeatCount how many runs that agree make one answer
 * @param warmUpCount how many requests without faults belong to the start of the system
 * @param externalServices filled at the first start, with the services that already listened before it
 * @param buildWatch shared by all copies of the system
 */
public record ServicesFile(
        String sourceName,
        Path directory,
        List<Service> services,
        Commands commands,
        @Nullable ShellCommand buildId,
        List<RequestTemplate> steps,
        List<Request> requests,
        Expectation expectation,
        int concurrency,
        @Nullable Integer copyCount,
        int repeatCount,
        int warmUpCount,
        Timing timing,
        List<GapWaiver> waivers,
        Set<String> externalServices,
        BuildWatch buildWatch) {
    public static final int MAX_COPY_COUNT = 32;

    /** The commands for the whole system. */
    public record Commands(
            @Nullable ShellCommand prepare,
            @Nullable ShellCommand start,
            @Nullable ShellCommand reset,
            @Nullable ShellCommand stop) {}

    /**
     * The waits and time limits.
     *
     * @param settleTime how long no call must be open before a run is judged
     * @param lateWindow how long after a run its further calls are watched for
     */
    public record Timing(Duration settleTime, Duration lateWindow, Duration startTimeout) {}

    /**
     * One service.
     *
     * @param start runs once for each instance
     * @param isStateless whether the user promises that no request changes how it serves a later one
     * @param proxyRules null for a process that has no proxy, such as a load balancer
     */
    public record Service(
            String name,
            List<Addresses> instances,
            @Nullable ShellCommand start,
            Readiness readiness,
            boolean isStateless,
            @Nullable TlsFiles tls,
            @Nullable ProxyRules proxyRules) {
        /** Returns whether the proxies see nothing of what this service's handlers do. */
        public boolean isOpaque() {
            return proxyRules == null || proxyRules.protocol() == Protocol.TCP;
        }

        public String formatInstanceName(int index) {
            return name + "." + index;
        }
    }

    /**
     * How the proxy treats the calls to one service.
     *
     * @param routes globs; a matching call is named by the glob and not by its own path and query
     * @param ignoredPaths globs of calls that may arrive without a run's context, and then get no faults
     */
    public record ProxyRules(
            Protocol protocol, boolean isNamedByBody, List<String> routes, List<String> ignoredPaths) {}

    /**
     * When an instance is ready.
     *
     * @param path an HTTP path that answers 2xx, the path of the gRPC health check, or null if a connection suffices
     */
    public record Readiness(PortUse port, @Nullable String path) {
        public static final String GRPC_HEALTH_PATH = "/grpc.health.v1.Health/Check";
    }

    /** Whether an instance listens on its port. */
    public enum PortUse {
        REQUIRED,
        /** The file does not tell whether the process is a server, such as a load balancer, or a worker. */
        OPTIONAL,
        NONE
    }

    /** The PEM files with which a service serves TLS. They are read at the start, because {@code prepare} may create them. */
    public record TlsFiles(Path certificate, Path key) {}

    /** Where the proxy and the instance listen. Port 0 stands for a free port. */
    public record Addresses(InetSocketAddress listen, InetSocketAddress upstream) {}

    /**
     * The check for success.
     *
     * @param statuses if empty, 200 to 299 are accepted
     * @param mayFail whether any error status is accepted under faults, so that only {@code command} decides
     */
    public record Expectation(
            Set<Integer> statuses,
            @Nullable String bodyText,
            @Nullable ShellCommand command,
            boolean mayFail) {}

    /** Returns the service that receives the first step of the request. */
    public String getEntryService() {
        return steps.get(0).service();
    }

    /** Returns the number of instances of each service. */
    public Map<String, Integer> countInstances() {
        return services.stream()
                .collect(Collectors.toMap(
                        Service::name, service -> service.instances().size()));
    }

    public Service getService(String name) {
        return services.stream()
                .filter(service -> service.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    /** Returns the service that receives the client's last step. */
    public Service getLastEntry() {
        return getService(steps.get(steps.size() - 1).service());
    }

    public boolean isEntry(Service service) {
        return steps.stream().anyMatch(step -> step.service().equals(service.name()));
    }

    public boolean canRestart(Service service) {
        return service.start() != null || (commands.start() != null && !externalServices.contains(service.name()));
    }

    public boolean isStateless() {
        return services.stream().allMatch(Service::isStateless);
    }

    public boolean hasTcpService() {
        return services.stream().anyMatch(service -> service.isOpaque() && service.proxyRules() != null);
    }

    public boolean usesRunId() {
        return steps.stream().anyMatch(RequestTemplate::usesRunId);
    }

    /**
     * Returns whether the check command may read state that earlier requests left in any service, and a restart of the
     * whole system is the way to clear it.
     */
    public boolean hasUnkeyedCheck() {
        return expectation.command() != null
                && !usesRunId()
                && commands.reset() == null
                && warmUpCount == 0
                && !isStateless()
                && services.stream().allMatch(service -> service.isStateless() || canRestart(service));
    }

    /** Returns whether what the check command reads of one run outlasts later runs. */
    public boolean keepsStatePerRun() {
        return usesRunId() && commands.reset() == null;
    }

    /** Returns whether two copies of the system can run side by side: all their ports are free ports. */
    public boolean hasOnlyFreePorts() {
        return services.stream()
                .flatMap(service -> service.instances().stream())
                .allMatch(addresses -> addresses.upstream().getPort() == 0);
    }

    /** Returns the prefix of the environment variables that hold the addresses of {@code serviceName}. */
    public static String formatVariablePrefix(String serviceName) {
        return serviceName.toUpperCase(Locale.ROOT).replace('-', '_');
    }
}
