package org.ldfi.targets.http;

import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.targets.http.OutsideResources.TcpSocket;

/** Finds, in Linux's {@code /proc}, the instance of one copy that has opened a connection to a proxy. Thread-safe. */
final class CallerProcesses {
    /** The kernel may skip a row of its table while other sockets close. */
    private static final int MAX_READ_COUNT = 4;

    /** A crash looks up all open connections at once. No pair of ports is reused within this time. */
    private static final long MAX_TABLE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Map<String, Integer> portsByInstance;

    /** What has been read since {@link #socketTable}. */
    private final Map<LoggedProcess, Set<String>> openSocketsByProcess = new HashMap<>();

    private List<TcpSocket> socketTable = List.of();
    private long tableNanos;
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
            LoggedProcess process = processesByInstance.get(instance);
            if (process == null && hasSharedServer(instance)) {
                return null;
            }
            Set<String> callerSockets = findSockets(callerPort, proxyPort);
            if (callerSockets.isEmpty()) {
                return null;
            }
            Set<String> ownSockets = process == null ? Set.of() : getOpenSockets(process);
            if (!Collections.disjoint(ownSockets, callerSockets)) {
                return true;
            }
            if (listServedInstances(ownSockets, socketTable).contains(instance)
                    || processesByInstance.entrySet().stream()
                            .filter(entry -> portsByInstance.containsKey(entry.getKey()))
                            .map(entry -> getOpenSockets(entry.getValue()))
                            .anyMatch(names -> !Collections.disjoint(names, callerSockets))) {
                return false;
            }
            Set<String> callers = findServers().entrySet().stream()
                    .filter(entry -> !Collections.disjoint(listOpenSockets(Stream.of(entry.getKey())), callerSockets))
                    .flatMap(entry -> entry.getValue().stream())
                    .collect(Collectors.toSet());
            if (!callers.isEmpty()) {
                return callers.contains(instance);
            }
            // A process of the system's own start command that has no port is a child of a server, or a separate
            // consumer.
            List<ProcessHandle> servers = findServers().entrySet().stream()
                    .filter(entry -> entry.getValue().contains(instance))
                    .map(Map.Entry::getKey)
                    .toList();
            boolean isOutsideCaller = processesByInstance.values().stream()
                    .allMatch(other -> Collections.disjoint(getOpenSockets(other), callerSockets));
            return (servers.isEmpty() || isOutsideCaller)
                    ? null
                    : !Collections.disjoint(
                            listOpenSockets(servers.stream().flatMap(ProcessHandle::descendants)), callerSockets);
        } catch (IOException e) {
            return null;
        }
    }

    private Set<String> findSockets(int callerPort, int proxyPort) throws IOException {
        if (System.nanoTime() - tableNanos > MAX_TABLE_AGE_NANOS) {
            socketTable = List.of();
        }
        for (int readCount = 0; ; readCount++) {
            Set<String> names = socketTable.stream()
                    .filter(socket -> socket.localPort() == callerPort && socket.remotePort() == proxyPort)
                    .map(TcpSocket::name)
                    .filter(name -> !name.equals(OutsideResources.CLOSED_SOCKET))
                    .collect(Collectors.toSet());
            if (!names.isEmpty() || readCount == MAX_READ_COUNT) {
                return names;
            }
            socketTable = OutsideResources.listSockets();
            tableNanos = System.nanoTime();
            openSocketsByProcess.clear();
        }
    }

    private Set<String> getOpenSockets(LoggedProcess process) {
        return openSocketsByProcess.computeIfAbsent(process, key -> listOpenSockets(key.streamHandles()));
    }

    private boolean hasSharedServer(String instance) throws IOException {
        return findServers().values().stream().anyMatch(served -> served.size() > 1 && served.contains(instance));
    }

    /** The search reads the descriptors of all processes, so it is repeated only once a server has ended. */
    private Map<ProcessHandle, Set<String>> findServers() throws IOException {
        Map<ProcessHandle, Set<String>> servers = instancesByServer;
        if (servers == null || !servers.keySet().stream().allMatch(ProcessHandle::isAlive)) {
            List<TcpSocket> sockets = OutsideResources.listSockets().stream()
                    .filter(TcpSocket::isListening)
                    .toList();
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
