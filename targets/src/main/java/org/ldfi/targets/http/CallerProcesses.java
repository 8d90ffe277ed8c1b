package org.ldfi.targets.http;

import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.targets.http.OutsideResources.TcpSocket;

/** Finds, in Linux's {@code /proc}, the instance of one copy that has opened a connection to a proxy. Thread-safe. */
final class CallerProcesses {
    /** The kernel may skip a row of its table while other sockets close. */
    private static final int MAX_READ_COUNT = 4;

    private final Map<String, Integer> portsByInstance;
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
            List<TcpSocket> sockets = List.of();
            Set<String> callerSockets = new HashSet<>();
            for (int readCount = 0; readCount < MAX_READ_COUNT && callerSockets.isEmpty(); readCount++) {
                sockets = OutsideResources.listSockets();
                sockets.stream()
                        .filter(socket -> socket.localPort() == callerPort && socket.remotePort() == proxyPort)
                        .map(TcpSocket::name)
                        .filter(name -> !name.equals(OutsideResources.CLOSED_SOCKET))
                        .forEach(callerSockets::add);
            }
            if (callerSockets.isEmpty()) {
                return null;
            }
            Set<String> ownSockets = listOpenSockets(process == null ? Stream.of() : process.streamHandles());
            if (!Collections.disjoint(ownSockets, callerSockets)) {
                return true;
            }
            if (listServedInstances(ownSockets, sockets).contains(instance)
                    || processesByInstance.entrySet().stream()
                            .filter(entry -> portsByInstance.containsKey(entry.getKey()))
                            .map(entry -> listOpenSockets(entry.getValue().streamHandles()))
                            .anyMatch(names -> !Collections.disjoint(names, callerSockets))) {
                return false;
            }
            Set<String> callers = findServers().entrySet().stream()
                    .filter(entry -> !Collections.disjoint(listOpenSockets(Stream.of(entry.getKey())), callerSockets))
                    .flatMap(entry -> entry.getValue().stream())
                    .collect(Collectors.toSet());
            return callers.isEmpty() ? null : callers.contains(instance);
        } catch (IOException e) {
            return null;
        }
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
