package org.ldfi.targets.services.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.targets.external.ProcessTable;
import org.ldfi.targets.services.process.OutsideResources.TcpSocket;

/** Finds, in Linux's {@code /proc}, the instance of one copy that has opened a connection to a proxy. Thread-safe. */
final class CallerProcesses {
    /** The kernel may skip a row of its table while other sockets close. */
    private static final int MAX_READ_COUNT = 4;

    private static final int MAX_CACHED_SOCKET_COUNT = 100_000;

    private final Map<String, Integer> portsByInstance;

    /** The sockets of earlier reads, by their local and remote port. An entry is current if a process still holds its socket. */
    private final Map<List<Integer>, String> socketNamesByPorts = new HashMap<>();

    /** The visible processes that listen on the ports of instances, with those instances; null before the first search. */
    private @Nullable Map<ProcessHandle, Set<String>> instancesByServer;

    CallerProcesses(Map<String, Integer> portsByInstance) {
        this.portsByInstance = portsByInstance;
    }

    /**
     * Returns whether {@code instance} has opened the connection from {@code callerPort} to {@code proxyPort}. Returns null if that is
     * unknown, because it has closed, or because the processes are in containers or serve several instances.
     *
     * @param processesByInstance the processes of the instances that have their own start command
     */
    synchronized @Nullable Boolean isCaller(
            String instance, int callerPort, int proxyPort, Map<String, LoggedProcess> processesByInstance) {
        try {
            if (!processesByInstance.containsKey(instance) && hasSharedServer(instance)) {
                return null;
            }
            String cachedName = socketNamesByPorts.get(List.of(callerPort, proxyPort));
            Boolean isOwner = cachedName == null ? null : isOwner(instance, cachedName, processesByInstance);
            if (isOwner != null) {
                return isOwner;
            }
            String name = readSocketName(callerPort, proxyPort);
            if (name == null) {
                return null;
            }
            LoggedProcess process = processesByInstance.get(instance);
            Set<String> ownSockets = process == null ? Set.of() : listTreeSockets(process);
            if (ownSockets.contains(name)
                    || listServedInstances(ownSockets, listListeningSockets()).contains(instance)) {
                return ownSockets.contains(name);
            }
            return isOwner(instance, name, processesByInstance);
        } catch (IOException | UncheckedIOException e) {
            return null;
        }
    }

    /** Returns the one instance that has opened the connection of {@link #isCaller}, or an empty string if that is unknown. */
    synchronized String findCaller(int callerPort, int proxyPort, Map<String, LoggedProcess> processesByInstance) {
        try {
            String name = readSocketName(callerPort, proxyPort);
            Set<String> owners = name == null ? Set.of() : findOwners(name, findLabel(name, processesByInstance));
            return owners.size() == 1 ? owners.iterator().next() : "";
        } catch (IOException | UncheckedIOException e) {
            return "";
        }
    }

    /** Returns the label of the command whose processes hold the socket {@code name}, or null. */
    private static @Nullable String findLabel(String name, Map<String, LoggedProcess> processesByInstance) {
        return processesByInstance.entrySet().stream()
                .filter(entry -> listTreeSockets(entry.getValue()).contains(name))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(null);
    }

    /** Returns the instance with {@code label}, or else those whose server holds the socket {@code name}. */
    private Set<String> findOwners(String name, @Nullable String label) throws IOException {
        return label != null && portsByInstance.containsKey(label)
                ? Set.of(label)
                : findServers().entrySet().stream()
                        .filter(entry ->
                                listOpenSockets(Stream.of(entry.getKey())).contains(name))
                        .flatMap(entry -> entry.getValue().stream())
                        .collect(Collectors.toSet());
    }

    /** Returns null unless a process of the system holds the socket {@code name}. */
    private @Nullable Boolean isOwner(String instance, String name, Map<String, LoggedProcess> processesByInstance)
            throws IOException {
        String label = findLabel(name, processesByInstance);
        Set<String> callers = findOwners(name, label);
        if (!callers.isEmpty()) {
            return callers.contains(instance);
        }
        // A process of the system's start command without a port is a server's child, or a separate consumer.
        List<ProcessHandle> servers = findServers().entrySet().stream()
                .filter(entry -> entry.getValue().contains(instance))
                .map(Map.Entry::getKey)
                .toList();
        return (servers.isEmpty() || label == null)
                ? null
                : listOpenSockets(servers.stream().flatMap(ProcessTable::streamTree))
                        .contains(name);
    }

    /** Reads the kernel's tables only up to the connection: on a busy machine, the whole of them takes longer than a caller's timeout. */
    private @Nullable String readSocketName(int callerPort, int proxyPort) throws IOException {
        List<Integer> ports = List.of(callerPort, proxyPort);
        if (socketNamesByPorts.size() > MAX_CACHED_SOCKET_COUNT) {
            socketNamesByPorts.clear();
        }
        socketNamesByPorts.remove(ports);
        Optional<List<TcpSocket>> queriedSockets =
                SocketQuery.hasLargeTable() ? SocketQuery.listSockets(proxyPort) : Optional.empty();
        if (queriedSockets.isPresent()) {
            queriedSockets.get().forEach(this::cacheSocket);
            return socketNamesByPorts.get(ports);
        }
        for (int readCount = 0; readCount < MAX_READ_COUNT && !socketNamesByPorts.containsKey(ports); readCount++) {
            OutsideResources.readSockets(socket -> {
                cacheSocket(socket);
                return !socketNamesByPorts.containsKey(ports);
            });
        }
        return socketNamesByPorts.get(ports);
    }

    private void cacheSocket(TcpSocket socket) {
        if (!socket.name().equals(OutsideResources.CLOSED_SOCKET)) {
            socketNamesByPorts.put(List.of(socket.localPort(), socket.remotePort()), socket.name());
        }
    }

    private static Set<String> listTreeSockets(LoggedProcess process) {
        return listOpenSockets(
                ProcessTable.streamTree(process.tree().getProcess().toHandle()));
    }

    /** The kernel lists these before all other sockets. */
    private static List<TcpSocket> listListeningSockets() throws IOException {
        List<TcpSocket> sockets = new ArrayList<>();
        OutsideResources.readSockets(socket -> socket.isListening() && sockets.add(socket));
        return sockets;
    }

    private boolean hasSharedServer(String instance) throws IOException {
        return findServers().values().stream().anyMatch(served -> served.size() > 1 && served.contains(instance));
    }

    /** The search reads the descriptors of all processes, so it is repeated only once a server has ended. */
    private Map<ProcessHandle, Set<String>> findServers() throws IOException {
        Map<ProcessHandle, Set<String>> servers = instancesByServer;
        if (servers == null || !servers.keySet().stream().allMatch(ProcessHandle::isAlive)) {
            List<TcpSocket> sockets = new ArrayList<>();
            for (int readCount = 0; readCount < MAX_READ_COUNT; readCount++) {
                sockets.addAll(listListeningSockets());
            }
            servers = new HashMap<>();
            for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
                Set<String> served = listServedInstances(listOpenSockets(Stream.of(process)), sockets);
                if (!served.isEmpty()) {
                    servers.put(process, served);
                }
            }
            instancesByServer = servers;
        }
        return servers;
    }

    private Set<String> listServedInstances(Set<String> openSockets, List<TcpSocket> sockets) {
        Set<Integer> ports = sockets.stream()
                .filter(socket -> socket.isListening() && openSockets.contains(socket.name()))
                .map(TcpSocket::localPort)
                .collect(Collectors.toSet());
        return portsByInstance.keySet().stream()
                .filter(instance -> ports.contains(portsByInstance.get(instance)))
                .collect(Collectors.toSet());
    }

    private static Set<String> listOpenSockets(Stream<ProcessHandle> processes) {
        return OutsideResources.listDescriptorTargets(processes.toList());
    }
}
