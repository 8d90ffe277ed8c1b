package org.ldfi.targets.services.naming;

import io.netty.handler.codec.http.HttpRequest;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.targets.services.config.ServicesFile;
import org.ldfi.targets.services.config.ServicesFile.ProxyRules;
import org.ldfi.targets.services.history.MessageMasks;
import org.ldfi.targets.services.history.VaryingText;
import org.ldfi.targets.services.proxy.CallNaming;
import org.ldfi.targets.services.proxy.Message;
import org.ldfi.targets.services.proxy.Secrets;
import org.ldfi.targets.services.proxy.TrafficProfile;

/** Names the calls to one instance, by the rules of the services file and by what {@link CallNames} has learned. */
public final class ServiceNaming implements CallNaming {
    private static final Pattern UUID_PARAMETER = Pattern.compile("[?&][^=&]*=" + VaryingText.UUID + "(?=&|$)");
    private static final Pattern SEPARATORS = Pattern.compile("[/?&]+");
    private static final Pattern HEALTH_CHECK = Pattern.compile(
            "/(health|healthz|healthcheck|livez|readyz|actuator/health|grpc\\.health\\.v1\\.Health)([/?].*)?");

    private final ServicesFile.Service service;
    private final String instanceName;
    private final boolean isEntry;
    private final boolean isNamedByBody;
    private final List<PathGlob> routes;
    private final List<PathGlob> ignoredPaths;
    private final CallNames names;

    /** In a glob, {@code *} matches within one path segment; the query is disregarded. */
    private record PathGlob(String text, Pattern pattern) {
        static PathGlob compile(String text) {
            String expression =
                    Arrays.stream(text.split("\\*+", -1)).map(Pattern::quote).collect(Collectors.joining("[^/]*"));
            return new PathGlob(text, Pattern.compile(expression + "(\\?.*)?"));
        }
    }

    public ServiceNaming(
            ServicesFile.Service service, String instanceName, ProxyRules rules, boolean isEntry, CallNames names) {
        this.service = service;
        this.instanceName = instanceName;
        this.isEntry = isEntry;
        this.isNamedByBody = rules.isNamedByBody();
        this.routes = rules.routes().stream().map(PathGlob::compile).toList();
        this.ignoredPaths = rules.ignoredPaths().stream().map(PathGlob::compile).toList();

        this.names = names;
    }

    @Override
    public boolean isEntry() {
        return isEntry;
    }

    @Override
    public boolean isIgnored(String target) {
        return findGlob(ignoredPaths, target) != null;
    }

    @Override
    public boolean isIgnored(String method, String target) {
        return isIgnored(target) || isHealthCheck(method, target);
    }

    /** A path such as {@code /} also serves real work, which has another method or a query. */
    private boolean isHealthCheck(String method, String target) {
        boolean isPath = HEALTH_CHECK.matcher(target).matches()
                || target.equals(service.readiness().path());
        return isPath && (method.equals("GET") || method.equals("HEAD") || target.startsWith("/grpc."));
    }

    @Override
    public void recordBypass(String method, String target) {
        // A crash of the entry service would fail every request.
        if (!isEntry && !isHealthCheck(method, target)) {
            names.recordBypassedInstance(instanceName);
        }
        if (!method.isEmpty()) {
            PathGlob glob = findGlob(ignoredPaths, target);
            names.recordIgnoredCall(
                    service.name(), glob == null ? Secrets.maskCredentials(target.split("\\?", 2)[0]) : glob.text());
        }
    }

    @Override
    public AtomicInteger getStandingConnectionCount() {
        return names.standingCountsByInstance.computeIfAbsent(instanceName, name -> new AtomicInteger());
    }

    @Override
    public void recordUnknownProtocol() {
        names.servicesWithUnknownProtocol.add(service.name());
    }

    @Override
    public boolean hasUnknownProtocol() {
        return names.servicesWithUnknownProtocol.contains(service.name());
    }

    @Override
    public boolean isNamedByBody(String method, String target) {
        return isNamedByBody || names.needsBody(formatBaseName(method, target));
    }

    /** Returns {@code SERVICE.METHOD.PATH}, such as {@code billing.post.charges}, without the parts that vary. */
    @Override
    public String formatCallName(String method, String target, byte[] body) {
        String name = formatBaseName(method, target);
        if (names.isNamedByInstance(name)) {
            return name + CallNames.INSTANCE_INFIX + instanceName.substring(instanceName.lastIndexOf('.') + 1);
        }
        return formatCommandName(name, body);
    }

    @Override
    public String formatCallName(HttpRequest request, byte[] body) {
        return appendFields(
                formatCallName(request.method().name(), request.uri(), body),
                () -> RequestFields.extractFields(request.uri(), request.headers(), body));
    }

    @Override
    public String formatCommandName(String name, Message command) {
        return appendFields(
                formatCommandName(name, command.body().toByteArray()), () -> RequestFields.extractFields(command));
    }

    private String appendFields(String baseName, Supplier<Map<String, String>> fields) {
        String name = baseName;
        for (String key = names.findFieldKey(name); key != null; key = names.findFieldKey(name)) {
            name = names.applyMasks(name + RequestFields.formatSuffix(key, fields.get()));
        }
        return name;
    }

    @Override
    public String formatCommandName(String name, byte[] body) {
        return isNamedByBody || names.isNamedByBody(name)
                ? names.applyMasks(name + "." + MessageMasks.computeDigest(MessageMasks.maskBody(body)))
                : name;
    }

    @Override
    public TrafficProfile getTraffic() {
        return names.traffic;
    }

    private String formatBaseName(String method, String target) {
        String name = formatBaseName(method, target, false);
        return names.isNamedByCredential(name) ? formatBaseName(method, target, true) : name;
    }

    private String formatBaseName(String method, String target, boolean separatesCredentials) {
        PathGlob route = findGlob(routes, target);
        String path = route == null
                ? names.pathTokens.joinValues(
                        service.name(),
                        VaryingText.maskText(CredentialDigests.replaceCredentials(
                                UUID_PARAMETER.matcher(target).replaceAll(""), separatesCredentials)))
                : route.text();
        String callName = SEPARATORS
                .matcher(maskValuesWithSlashes(service.name() + "/" + method.toLowerCase(Locale.ROOT) + "/" + path))
                .replaceAll(".");
        String trimmed = callName.endsWith(".") ? callName.substring(0, callName.length() - 1) : callName;
        return names.applyMasks(VaryingText.maskUnsafeCharacters(trimmed));
    }

    /** Applies the learned masks while each query value of {@code call} is still one segment. */
    private String maskValuesWithSlashes(String call) {
        int queryIndex = call.indexOf('?') + 1;
        if (queryIndex == 0 || call.indexOf('/', queryIndex) < 0) {
            return call;
        }
        String name = VaryingText.maskUnsafeCharacters(
                        SEPARATORS.matcher(call.substring(0, queryIndex)).replaceAll("."))
                + Arrays.stream(call.substring(queryIndex)
                                .replaceAll("[?&]+", ".")
                                .split("/", -1))
                        .map(VaryingText::maskUnsafeCharacters)
                        .collect(Collectors.joining("/"));
        String maskedName = names.applySlashMasks(name);
        return maskedName.equals(name) ? call : maskedName;
    }

    private static @Nullable PathGlob findGlob(List<PathGlob> globs, String target) {
        return globs.stream()
                .filter(glob -> glob.pattern().matcher(target).matches())
                .findFirst()
                .orElse(null);
    }
}
