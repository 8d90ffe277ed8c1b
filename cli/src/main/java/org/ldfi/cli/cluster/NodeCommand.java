package org.ldfi.cli.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;
import org.ldfi.cli.ExitCode;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.PidFile;
import org.ldfi.cluster.launch.JvmSizing;
import org.ldfi.cluster.node.DataDirectoryRecord;
import org.ldfi.cluster.store.ShutdownDeadline;
import picocli.CommandLine.Option;

/** A command that runs one node in the foreground. SIGTERM and SIGINT shut it down cleanly. */
abstract class NodeCommand extends DirectoryCommand {
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(8);

    @Option(names = "--name", required = true, paramLabel = "NAME", description = "The node's name.")
    private String name;

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "The node's data. Default: the directory that it last used, or DIR/nodes/NAME.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--memory-mib",
            paramLabel = "N",
            description = "The memory that the launcher sizes the JVM for. Default: the machine's or container's.")
    private @Nullable Long memoryMib;

    @Option(names = "--print-jvm-options", description = "Print the JVM options that the launcher uses, and exit.")
    private boolean printsJvmOptions;

    @Override
    final int run(ClusterDirectory directory) throws IOException, InterruptedException {
        ClusterConfig.checkName(name);
        checkName(directory.readConfig(), name);
        List<String> jvmOptions =
                listJvmOptions(directory.readConfig(), memoryMib == null ? JvmSizing.getMachineMemoryMib() : memoryMib);
        if (printsJvmOptions) {
            getOut().println(String.join(" ", jvmOptions));
            return ExitCode.OK;
        }
        configureLogging();
        CountDownLatch stop = new CountDownLatch(1);
        CountDownLatch stopped = new CountDownLatch(1);
        try (Closeable unused = new PidFile(directory, name).acquireLock()) {
            Path nodeDirectory = dataDirectory == null
                    ? new DataDirectoryRecord(directory, name).findDataDirectory()
                    : dataDirectory;
            Runtime.getRuntime().addShutdownHook(new Thread(() -> stopAndAwait(stop, stopped, nodeDirectory)));
            runNode(directory, name, nodeDirectory, stop);
        } finally {
            stopped.countDown();
        }
        return ExitCode.OK;
    }

    abstract void checkName(ClusterConfig config, String nodeName);

    abstract List<String> listJvmOptions(ClusterConfig config, long nodeMemoryMib);

    abstract void runNode(ClusterDirectory directory, String nodeName, Path nodeDirectory, CountDownLatch stop)
            throws IOException, InterruptedException;

    private static void configureLogging() {
        String prefix = "org.slf4j.simpleLogger.";
        System.getProperties().putIfAbsent(prefix + "showDateTime", "true");
        System.getProperties().putIfAbsent(prefix + "dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
        System.getProperties().putIfAbsent(prefix + "showThreadName", "false");
        System.getProperties().putIfAbsent(prefix + "showShortLogName", "true");
        System.getProperties().putIfAbsent(prefix + "log.org.ldfi", "info");
        System.getProperties().putIfAbsent(prefix + "log.org.apache.ratis", "warn");
        // It warns ten times a second about a follower that is down.
        System.getProperties().putIfAbsent(prefix + "log.org.apache.ratis.grpc.server.GrpcLogAppender", "error");
        Logger.getLogger("").setLevel(Level.WARNING);
    }

    private static void stopAndAwait(CountDownLatch stop, CountDownLatch stopped, Path nodeDirectory) {
        stop.countDown();
        try {
            new ShutdownDeadline(List.of(nodeDirectory), SHUTDOWN_TIMEOUT, System::nanoTime)
                    .waitUntil(() -> stopped.getCount() == 0);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
