package org.ldfi.targets.services.process;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.ldfi.targets.external.Descriptors;

/** Finds, in Linux's {@code /proc}, the databases and files that processes hold open outside their copy of the system. */
public final class OutsideResources {
    private static final Pattern STATELESS_FILE = Pattern.compile("/(proc|sys)/.*|.*/hsperfdata_.*|.*\\.log");
    /** The C library connects to these for logging and name lookups. */
    private static final Pattern SYSTEM_SOCKET = Pattern.compile("(/var)?/(run/(systemd|dbus|nscd)|lib/sss)/.*");

    static final String CLOSED_SOCKET = "socket:[0]";
    private static final Pattern FIELD_SEPARATOR = Pattern.compile(" +");
    private static final String LISTENING_STATE = "0A";

    private final Set<String> socketNames = new HashSet<>();
    private final SortedSet<String> resources = new TreeSet<>();

    /** A row of {@code /proc/net/tcp}. */
    record TcpSocket(String name, int localPort, int remotePort, boolean isListening) {
        static TcpSocket parse(String row) {
            String[] fields = FIELD_SEPARATOR.split(row.strip(), 11);
            return new TcpSocket(
                    "socket:[" + fields[9] + "]",
                    parsePort(fields[1]),
                    parsePort(fields[2]),
                    fields[3].equals(LISTENING_STATE));
        }

        private static int parsePort(String address) {
            return Integer.parseInt(address.substring(address.indexOf(':') + 1), 16);
        }
    }

    private OutsideResources() {}

    /** Describes the connections to other ports than {@code ownPorts}, and the read-write files outside {@code ownDirectory}. */
    public static SortedSet<String> findResources(
            List<ProcessHandle> processes, Set<Integer> ownPorts, Path ownDirectory) throws IOException {
        OutsideResources finder = new OutsideResources();
        Descriptors.listDescriptors(processes).forEach(descriptor -> finder.addDescriptor(descriptor, ownDirectory));
        finder.addConnections(new HashSet<>(ownPorts));
        SocketQuery.listUnixServers(finder.socketNames).stream()
                .filter(address -> !address.startsWith(ownDirectory + "/")
                        && !SYSTEM_SOCKET.matcher(address).matches())
                .forEach(address -> finder.resources.add("a server on the Unix socket " + address));
        return finder.resources;
    }

    private void addDescriptor(Path descriptor, Path ownDirectory) {
        try {
            Path target = Files.readSymbolicLink(descriptor);
            if (!target.isAbsolute()) {
                socketNames.add(target.toString());
            } else if (Files.isRegularFile(target)
                    && !target.startsWith(ownDirectory.toRealPath())
                    && !STATELESS_FILE.matcher(target.toString()).matches()
                    // The permissions of the link are the mode in which the file was opened.
                    && Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
                            .containsAll(Set.of(PosixFilePermission.OWNER_READ, PosixFilePermission.OWNER_WRITE))) {
                resources.add(target.toString());
            }
        } catch (IOException e) {
            // The descriptor has been closed meanwhile.
        }
    }

    /** Returns what the descriptors of {@code processes} refer to, such as the names of sockets. */
    static Set<String> listDescriptorTargets(List<ProcessHandle> processes) {
        Set<String> names = new HashSet<>();
        for (Path descriptor : Descriptors.listDescriptors(processes)) {
            try {
                names.add(Files.readSymbolicLink(descriptor).toString());
            } catch (IOException e) {
                // The descriptor has been closed meanwhile.
            }
        }
        return names;
    }

    /** Returns whether one of {@code processes} is known to listen on {@code port}. */
    static boolean isListening(List<ProcessHandle> processes, int port) throws IOException {
        Set<String> names = listDescriptorTargets(processes);
        return listSockets().stream()
                .anyMatch(
                        socket -> socket.isListening() && socket.localPort() == port && names.contains(socket.name()));
    }

    private static List<TcpSocket> listSockets() throws IOException {
        List<TcpSocket> sockets = new ArrayList<>();
        readSockets(sockets::add);
        return sockets;
    }

    /** Passes the rows of the IPv4 table and then of the IPv6 table to {@code visitor}, each until it returns false. */
    static void readSockets(Predicate<TcpSocket> visitor) throws IOException {
        for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            if (Files.isReadable(table)) {
                try (BufferedReader rows = Files.newBufferedReader(table)) {
                    rows.readLine();
                    String row = rows.readLine();
                    while (row != null && visitor.test(TcpSocket.parse(row))) {
                        row = rows.readLine();
                    }
                }
            }
        }
    }

    private void addConnections(Set<Integer> ownPorts) throws IOException {
        List<TcpSocket> sockets = listSockets().stream()
                .filter(socket -> socketNames.contains(socket.name()))
                .toList();
        sockets.stream().filter(TcpSocket::isListening).forEach(socket -> ownPorts.add(socket.localPort()));
        sockets.stream()
                .filter(socket -> !ownPorts.contains(socket.localPort()) && !ownPorts.contains(socket.remotePort()))
                .forEach(socket -> resources.add("a server on port " + socket.remotePort()));
    }
}
