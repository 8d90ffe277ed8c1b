package org.ldfi.files;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.ldfi.model.InputException;

/** Exclusive use of a directory. The operating system releases it when the process ends in any way. */
public final class DirectoryLock implements Closeable {
    public static final String FILE_NAME = "lock";

    /** Closing any channel of a file releases this process's lock on it, so a held file is never opened again. */
    private static final Set<Path> HELD_PATHS = ConcurrentHashMap.newKeySet();

    private final Path path;
    private final FileChannel channel;

    private DirectoryLock(Path path, FileChannel channel) {
        this.path = path;
        this.channel = channel;
    }

    /** Creates {@code directory} if needed and locks it, or throws {@link InputException} if it is in use. */
    public static DirectoryLock acquire(Path directory) throws IOException {
        Path path = SyncedFiles.createDirectories(directory).toRealPath().resolve(FILE_NAME);
        if (HELD_PATHS.add(path)) {
            FileChannel channel = null;
            boolean isLocked = false;
            try {
                channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                isLocked = channel.tryLock() != null;
                if (isLocked) {
                    return new DirectoryLock(path, channel);
                }
            } finally {
                if (!isLocked) {
                    HELD_PATHS.remove(path);
                    if (channel != null) {
                        channel.close();
                    }
                }
            }
        }
        throw new InputException(directory + " is in use by another ldfi process");
    }

    @Override
    public void close() throws IOException {
        try {
            channel.close();
        } finally {
            HELD_PATHS.remove(path);
        }
    }
}
