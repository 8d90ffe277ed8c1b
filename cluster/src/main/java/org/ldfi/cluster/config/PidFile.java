package org.ldfi.cluster.config;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.ldfi.model.InputException;

/** A node's pid file. The node locks it while it lives, so neither a reused pid nor a zombie counts as running. */
public record PidFile(ClusterDirectory directory, String nodeName) {
    private static final String SUFFIX = ".pid";

    /** The byte that excludes a second process. Readers never lock it, so they cannot make a start fail. */
    private static final long OWNER_LOCK_POSITION = 100;

    /** The byte that is locked once the pid has been written. */
    private static final long LIVENESS_LOCK_POSITION = 101;

    /** Returns the pid file of every node that has ever run from {@code directory}. */
    public static List<PidFile> listAll(ClusterDirectory directory) throws IOException {
        if (!Files.isDirectory(directory.getRunDirectory())) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(directory.getRunDirectory())) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.endsWith(SUFFIX))
                    .map(name -> new PidFile(directory, name.substring(0, name.length() - SUFFIX.length())))
                    .toList();
        }
    }

    /** Records this process as the node, until the result is closed. A read-only cluster directory has no pid files. */
    public Closeable acquireLock() throws IOException {
        if (!Files.isWritable(directory.root())) {
            return () -> {};
        }
        Files.createDirectories(directory.getRunDirectory());
        FileChannel channel = FileChannel.open(getFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock(OWNER_LOCK_POSITION, 1, false) == null) {
            channel.close();
            throw new InputException(nodeName + " is already running; its pid is in " + getFile());
        }
        Files.deleteIfExists(getStopFile());
        String content = ProcessHandle.current().pid() + "\n";
        channel.write(ByteBuffer.wrap(content.getBytes(StandardCharsets.US_ASCII)));
        channel.truncate(content.length()).lock(LIVENESS_LOCK_POSITION, 1, false);
        return channel;
    }

    /** Records that a cluster command stops the node, so that a worker does not count as a departure. Its next start clears that. */
    public void markStopping() throws IOException {
        if (exists() && Files.isWritable(directory.root())) {
            Files.write(getStopFile(), new byte[0]);
        }
    }

    public boolean isStopping() {
        return Files.exists(getStopFile());
    }

    /** Returns whether the node has ever run from this directory. */
    public boolean exists() {
        return Files.exists(getFile());
    }

    /** Returns whether {@code pid} is that of the last process that has run the node from this directory. */
    public boolean containsPid(String pid) {
        try {
            return Files.readString(getFile(), StandardCharsets.ISO_8859_1).equals(pid + "\n");
        } catch (NoSuchFileException e) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the pid of the running or paused node. */
    public OptionalLong findPid() {
        try (FileChannel channel = FileChannel.open(getFile())) {
            return channel.tryLock(LIVENESS_LOCK_POSITION, 1, true) == null
                    ? OptionalLong.of(Long.parseLong(Files.readString(getFile()).strip()))
                    : OptionalLong.empty();
        } catch (NoSuchFileException e) {
            return OptionalLong.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path getStopFile() {
        return directory.getRunDirectory().resolve(nodeName + ".stopping");
    }

    private Path getFile() {
        return directory.getRunDirectory().resolve(nodeName + SUFFIX);
    }
}
