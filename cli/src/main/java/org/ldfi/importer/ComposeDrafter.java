package org.ldfi.importer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.ldfi.importer.ComposeFile.Port;
import org.ldfi.importer.ComposeFile.Service;
import org.ldfi.model.InputException;

/**
 * Drafts a services file from a Compose file. Compose goes on starting the containers; each gets a proxy on the host. A
 * {@link ComposeOverride} redirects the addresses that are safe to copy, and each other call becomes a task for the user.
 */
final class ComposeDrafter {
    private static final int FIRST_FREE_PORT = 9001;

    private final Map<String, Service> servicesByHostName = new HashMap<>();
    private final Map<String, List<ComposeAddress>> addressesByCaller = new HashMap<>();
    /** The services whose address a caller has, and those on which it depends. */
    private final Map<String, Set<String>> calleesByCaller = new HashMap<>();

    private final Map<String, Integer> calledPortsByService = new HashMap<>();
    private final Set<String> calledNames = new HashSet<>();
    private final Set<Integer> usedPorts = new HashSet<>();
    private final Set<Integer> upstreamPorts = new HashSet<>();
    private final Map<String, Integer> listenPortsByService = new LinkedHashMap<>();
    private int nextPort = FIRST_FREE_PORT;
    /** Whether the file does not show who calls some service, so that any container may need to reach its proxy. */
    private boolean hasUnknownCallers;

    private final ComposeOverride override = new ComposeOverride();
    private final String overrideName;

    private ComposeDrafter(String overrideName) {
        this.overrideName = overrideName;
    }

    /** {@code hasRemovals} says whether the user's override file removes definitions, which {@code file} still has. */
    static Draft createDraft(ComposeFile file, ComposeCommands commands, boolean hasRemovals) {
        String sourceName = commands.source().toString();
        ComposeDrafter drafter =
                new ComposeDrafter(String.valueOf(commands.getOverridePath().getFileName()));
        file.services()
                .forEach(service -> service.ports()
                        .forEach(port -> drafter.usedPorts.add(
                                service.usesHostNetwork() ? port.containerPort() : port.hostPort())));
        List<Service> started = file.services().stream()
                .filter(service ->
                        !service.hasProfile() && service.replicaCount() > 0 && !KnownSoftware.isMonitoringTool(service))
                .toList();
        started.forEach(service -> service.hostNames().forEach(host -> drafter.servicesByHostName.put(host, service)));
        started.forEach(service -> service.hostNames()
                .forEach(host -> drafter.servicesByHostName.putIfAbsent(host.toLowerCase(Locale.ROOT), service)));
        started.forEach(drafter::addCalls);
        List<Service> proxied = started.stream()
                .filter(service ->
                        drafter.findPort(service).isPresent() || drafter.calledNames.contains(service.name()))
                .toList();
        proxied.forEach(service -> drafter.listenPortsByService.put(service.name(), drafter.allocatePort()));
        ServiceNames names = new ServiceNames(drafter.listenPortsByService.keySet(), sourceName);
        Service entry = drafter.chooseEntry(proxied, sourceName);

        drafter.calledNames.add(entry.name());
        drafter.hasUnknownCallers = !drafter.calledNames.containsAll(drafter.listenPortsByService.keySet());
        List<Draft.Service> services = proxied.stream()
                .map(service -> drafter.createService(service, names))
                .toList();
        List<String> tasks = new ArrayList<>();
        if (file.isPartial() || hasRemovals) {
            tasks.add("'include', 'extends', 'env_file' and the tags !reset and !override were not read."
                    + " If they affect ports or addresses, import the output of 'docker compose config' instead.");
        }
        started.stream()
                .filter(service -> !drafter.listenPortsByService.containsKey(service.name()))
                .forEach(service -> drafter.addPortlessService(service, tasks));
        return new Draft(
                commands.formatCommands(file.services().stream().anyMatch(Service::isBuilt)),
                services,
                new Draft.Request(
                        names.getName(entry.name()),
                        "GET",
                        "/",
                        "Check the service, and set the method and path of the request to test."),
                drafter.listNotes(file, commands),
                tasks,
                Map.of(commands.getOverridePath(), drafter.override.formatFile()));
    }

    /** A worker needs no proxy, but its calls must go through those of its callees. */
    private void addPortlessService(Service service, List<String> tasks) {
        List<String> serviceTasks =
                new ArrayList<>(List.of("It has no port and no caller in the Compose file, so it gets no"
                        + " proxy. If another service calls it, add its port to 'expose' there, and draft again."));
        redirectCalls(service, serviceTasks);
        serviceTasks.forEach(task -> tasks.add(service.name() + ": " + task));
    }

    private List<String> listNotes(ComposeFile file, ComposeCommands commands) {
        List<String> notes = new ArrayList<>();
        commands.findUserOverride()
                .ifPresent(path -> notes.add(path.getFileName() + " was read too, as Compose reads it."));
        notes.add(
                override.getRedirectedCallers().isEmpty()
                        ? overrideName + " redirects no call, since no variable holds an address that can be copied."
                                + " A call gets no faults until you send it to its proxy."
                        : overrideName + " redirects the addresses in the variables of "
                                + String.join(", ", override.getRedirectedCallers()) + ", and no other calls.");
        notes.add("The proxies listen on " + ComposeOverride.HOST_ADDRESS
                + ", where containers reach the host by default. 'ip address show docker0' prints yours.");
        file.services().stream()
                .filter(service -> !listenPortsByService.containsKey(service.name()))
                .forEach(service -> notes.add(service.name() + " gets no faults: " + describeOmission(service) + "."));
        return notes;
    }

    private static String describeOmission(Service service) {
        if (service.hasProfile()) {
            return "it starts only with a profile";
        }
        if (service.replicaCount() <= 0) {
            return "it has no replicas";
        }
        return KnownSoftware.isMonitoringTool(service) ? "it is a monitoring tool" : "it has no port and no caller";
    }

    private void addCalls(Service caller) {
        Set<String> callees = new TreeSet<>();
        caller.dependencies().stream()
                .map(servicesByHostName::get)
                .filter(Objects::nonNull)
                .forEach(callee -> callees.add(callee.name()));
        List<ComposeAddress> addresses = ComposeAddress.findAddresses(caller, servicesByHostName);
        for (ComposeAddress address : addresses) {
            callees.add(address.callee().name());
            calledPortsByService.merge(
                    address.callee().name(), address.port(), (first, next) -> first > 0 ? first : next);
        }
        callees.remove(caller.name());
        addressesByCaller.put(caller.name(), addresses);
        calleesByCaller.put(caller.name(), callees);
        calledNames.addAll(callees);
    }

    /** Returns the port that callers name, or else a listed one that is known to serve, or else the first that is listed. */
    private Optional<Port> findPort(Service service) {
        int containerPort = findServingPort(service);
        return service.ports().stream()
                .filter(port -> port.containerPort() == containerPort)
                .findFirst()
                .or(() -> calledPortsByService.getOrDefault(service.name(), 0) > 0
                        ? Optional.empty()
                        : service.ports().stream().findFirst())
                .or(() -> containerPort > 0 ? Optional.of(new Port(containerPort, 0, "")) : Optional.empty());
    }

    /** Returns the port that callers name, or else the image's default port, or else that of the health check, or else 0. */
    private int findServingPort(Service service) {
        int calledPort = calledPortsByService.getOrDefault(service.name(), 0);
        return calledPort > 0
                ? calledPort
                : KnownSoftware.findTcpPort(service)
                        .or(() -> ComposeHealthCheck.findEndpoint(service).map(ComposeHealthCheck::port))
                        .orElse(0);
    }

    private int allocatePort() {
        while (!usedPorts.add(nextPort)) {
            nextPort++;
        }
        return nextPort;
    }

    /** Prefers a service that is published, that nothing calls, that is named like a gateway, and that has the most callees. */
    private Service chooseEntry(List<Service> services, String sourceName) {
        return services.stream()
                .filter(service -> KnownSoftware.findTcpPort(service).isEmpty())
                .max(Comparator.comparing((Service service) -> service.usesHostNetwork()
                                || service.ports().stream().anyMatch(port -> port.hostPort() > 0))
                        .thenComparing(service -> !calledNames.contains(service.name()))
                        .thenComparing(service -> KnownSoftware.isGateway(service))
                        .thenComparing(service -> getCallees(service).size()))
                .orElseThrow(() -> new InputException(sourceName
                        + ": no service can take the client's HTTP request: each is a database, a broker or a monitoring tool, or has no port."
                        + " If the file only overrides another, import the output of 'docker compose config'"));
    }

    private Set<String> getCallees(Service caller) {
        return calleesByCaller.getOrDefault(caller.name(), Set.of());
    }

    /** Returns the address at which the host reaches {@code port}, which it publishes if necessary. */
    private Object chooseUpstream(Service service, Port port, List<String> tasks) {
        int publishedPort = service.usesHostNetwork() ? port.containerPort() : port.hostPort();
        if (service.replicaCount() > 1) {
            tasks.add(
                    "It has " + service.replicaCount()
                            + " replicas. Publish each on its own port, list each under 'instances', and give its callers all their proxies.");
        }
        if (publishedPort > 0 && upstreamPorts.add(publishedPort)) {
            return port.hostAddress().isEmpty() ? publishedPort : port.hostAddress() + ":" + publishedPort;
        }
        int hostPort = allocatePort();
        if (service.usesHostNetwork()) {
            tasks.add("Set 'upstream' to the port on which it listens.");
        } else if (port.containerPort() == 0 || service.usesContainerNetwork()) {
            tasks.add("In " + overrideName + ", publish its port as 127.0.0.1:" + hostPort
                    + ". If it is a job that serves nothing, delete it here.");
        } else if (service.replicaCount() == 1) {
            override.publishPort(service.name(), hostPort, port.containerPort());
        }
        return hostPort;
    }

    /** Sends the calls of {@code caller} through the proxies, and adds a task for each call that it cannot redirect. */
    private void redirectCalls(Service caller, List<String> tasks) {
        Set<String> calleesWithoutAddress = new TreeSet<>(getCallees(caller));
        // Docker refuses extra_hosts for a container that shares the network of another.
        String host = caller.usesContainerNetwork() ? ComposeOverride.HOST_ADDRESS : ComposeOverride.HOST_NAME;
        boolean mayCall = !calleesWithoutAddress.isEmpty()
                || (hasUnknownCallers && KnownSoftware.findTcpPort(caller).isEmpty());
        if (mayCall && !caller.usesContainerNetwork()) {
            override.addHostName(caller.name());
        }
        for (ComposeAddress address : addressesByCaller.getOrDefault(caller.name(), List.of())) {
            String callee = address.callee().name();
            int proxiedPort =
                    findPort(address.callee()).map(Port::containerPort).orElse(0);
            int listenPort = Objects.requireNonNull(listenPortsByService.get(callee));
            Map<String, String> variables = address.redirectVariables(caller, host, listenPort);
            calleesWithoutAddress.remove(callee);
            if (address.port() > 0 && address.port() != proxiedPort) {
                tasks.add(address.variable() + " names port " + address.port() + " of " + callee
                        + ", which has no proxy. To test those calls, add that port as another service.");
            } else if (variables.isEmpty()) {
                tasks.add("In " + overrideName + ", set " + address.variable() + " so that it reaches " + callee
                        + " at " + host + ":" + listenPort
                        + (address.isAmbiguous() ? ", if it is an address." : ".")
                        + (address.portVariable().isEmpty()
                                ? ""
                                : " Its port may come from " + address.portVariable() + "."));
            } else {
                variables.forEach((name, value) -> override.setVariable(caller.name(), name, value));
            }
        }
        calleesWithoutAddress.forEach(callee -> tasks.add("If it calls " + callee + ", send those calls to " + host
                + ":" + listenPortsByService.get(callee) + "."));
    }

    private Draft.Service createService(Service service, ServiceNames names) {
        List<String> tasks = new ArrayList<>();
        Port port = findPort(service).orElse(new Port(0, 0, ""));
        Map<String, Object> instance = new LinkedHashMap<>();
        instance.put("listen", ComposeOverride.HOST_ADDRESS + ":" + listenPortsByService.get(service.name()));
        instance.put("upstream", chooseUpstream(service, port, tasks));
        redirectCalls(service, tasks);
        if (!calledNames.contains(service.name())) {
            tasks.add("The Compose file does not show who calls it. Send those calls to " + ComposeOverride.HOST_NAME
                    + ":" + listenPortsByService.get(service.name()) + ", or it gets no faults.");
        }
        Map<String, Object> settings = new LinkedHashMap<>();
        settings.put("instances", List.of(instance));

        if (KnownSoftware.findTcpPort(service).isPresent()) {
            settings.put("protocol", "tcp");
            if (service.isBuilt()) {
                tasks.add("Its name suggests a database or a broker. If it speaks HTTP, delete 'protocol'.");
            }
            if (service.hasVolumes()) {
                tasks.add(
                        "Its volumes survive a restart. If the request changes their data, add a 'reset' command that restores it.");
            }
        } else {
            ComposeHealthCheck.findEndpoint(service)
                    .filter(endpoint -> endpoint.port() == port.containerPort())
                    .flatMap(ComposeHealthCheck::ready)
                    .ifPresent(ready -> settings.put("ready", ready));
        }
        if (!settings.containsKey("protocol") && !settings.containsKey("ready")) {
            // Docker accepts connections on a published port before the container listens.
            tasks.add(
                    "Add 'ready: PATH', with a path that answers 2xx once it has started, or 'ready: grpc' for a gRPC server.");
        }
        List<Integer> ports =
                service.ports().stream().map(Port::containerPort).distinct().toList();
        if (ports.size() > 1 && port.containerPort() != findServingPort(service)) {
            tasks.add("Nothing shows which of its ports " + ports
                    + " is called, so the first was chosen. If that is wrong, correct 'upstream'.");
        }
        List<String> notes = ports.size() > 1
                ? List.of("It has " + ports.size() + " ports. Only calls to " + port.containerPort() + " get faults.")
                : List.of();
        return new Draft.Service(names.getName(service.name()), settings, notes, tasks);
    }
}
