package org.ldfi.cli.mesh;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.MeshHostRegistry;
import org.ldfi.cluster.tls.CertificateAuthority;
import org.ldfi.files.SyncedFiles;
import org.ldfi.model.InputException;
import org.ldfi.targets.external.ProcessTree;
import org.ldfi.targets.socket.HostAddresses;
import org.ldfi.targets.socket.HostPool;
import org.ldfi.targets.socket.SocketMeshFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Host processes on loopback, under a certificate authority of their own. They start on first use, are replaced when
 * they have exited, and end with this JVM.
 */
public final class LocalHostPool implements HostPool {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalHostPool.class);

    private static final int MAX_LOCAL_HOST_COUNT = 256;
    /** The share of the machine's memory for the heaps of all hosts. */
    private static final double HEAP_PERCENT = 25;

    private final int hostCount;
    private final List<Host> hosts = new ArrayList<>();
    private @Nullable ClusterDirectory directory;
    private @Nullable SSLContext tls;
    private boolean isClosed;

    private record Host(ProcessTree tree, InetSocketAddress address) {}

    public LocalHostPool(int hostCount) {
        if (hostCount < 1 || hostCount > MAX_LOCAL_HOST_COUNT) {
            throw new InputException(
                    "--mesh-processes must be from 1 to " + MAX_LOCAL_HOST_COUNT + ", but is " + hostCount);
        }
        this.hostCount = hostCount;
    }

    @Override
    public synchronized List<InetSocketAddress> getAddresses() throws IOException {
        if (isClosed) {
            throw new IOException("the pool is closed");
        }
        for (Host host : List.copyOf(hosts)) {
            if (!host.tree().getProcess().isAlive()) {
                host.tree().close();
                hosts.remove(host);
            }
        }
        startMissingHosts();
        if (hosts.isEmpty()) {
            throw new IOException("none of " + hostCount + " host processes has started");
        }
        return hosts.stream().map(Host::address).toList();
    }

    private void startMissingHosts() throws IOException {
        Map<ProcessTree, FutureTask<InetSocketAddress>> addressesByTree = new LinkedHashMap<>();
        try {
            while (hosts.size() + addressesByTree.size() < hostCount) {
                ProcessTree tree = startHost(getDirectory());
                FutureTask<InetSocketAddress> address = new FutureTask<>(() -> readAddress(tree.getProcess()));
                addressesByTree.put(tree, address);
                new Thread(address, "host-address").start();
            }
            // The hosts share the cores while they start.
            Duration timeout = SocketMeshFactory.DEFAULT_REPLY_TIMEOUT.multipliedBy(
                    1 + (addressesByTree.size() - 1) / Runtime.getRuntime().availableProcessors());
            long deadlineNanos = System.nanoTime() + timeout.toNanos();
            for (var entries = addressesByTree.entrySet().iterator(); entries.hasNext(); ) {
                var entry = entries.next();
                try {
                    hosts.add(new Host(
                            entry.getKey(),
                            entry.getValue().get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)));
                    entries.remove();
                } catch (ExecutionException | TimeoutException e) {
                    LOGGER.warn(
                            "host process {} is left out: it has exited, or did not listen within {} s",
                            entry.getKey().getProcess().pid(),
                            timeout.toSeconds());
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while the hosts started");
        } finally {
            addressesByTree.keySet().forEach(ProcessTree::close);
        }
    }

    private ClusterDirectory getDirectory() throws IOException {
        if (directory == null) {
            ClusterDirectory created = new ClusterDirectory(Files.createTempDirectory("ldfi-mesh-hosts"));
            CertificateAuthority.create(created.getTlsDirectory());
            CertificateAuthority.issueRoleCertificates(created.getTlsDirectory(), List.of());
            tls = new MeshHostRegistry(created).loadTlsContext();
            directory = created;
        }
        return directory;
    }

    private ProcessTree startHost(ClusterDirectory tlsRoot) throws IOException {
        return ProcessTree.start(new ProcessBuilder(JavaCommand.createCommand(
                        List.of("-Xms64m", "-XX:MaxRAMPercentage=" + HEAP_PERCENT / hostCount),
                        List.of("mesh", "host", "--dir=" + tlsRoot.root(), "--listen=127.0.0.1:0")))
                .redirectError(ProcessBuilder.Redirect.INHERIT));
    }

    private static InetSocketAddress readAddress(Process process) throws IOException {
        String line = process.inputReader()
                .lines()
                .filter(text -> text.startsWith(HostCommand.READY_PREFIX))
                .findFirst()
                .orElseThrow(() -> new IOException("process " + process.pid() + " exited before it listened"));
        return HostAddresses.parseAddress(line.substring(HostCommand.READY_PREFIX.length()));
    }

    @Override
    public synchronized SSLContext getTlsContext() {
        return Objects.requireNonNull(tls, "getAddresses creates the credentials");
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        hosts.parallelStream().forEach(host -> host.tree().close());
        hosts.clear();
        if (directory != null) {
            try {
                SyncedFiles.deleteTree(directory.root());
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }
}
