package org.ldfi.cluster.embedded;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.ArchiveStore;
import org.ldfi.files.Checksums;

/** Keeps each blob in a file of one directory, and its checksum on the heap. */
public final class FileArchiveStore implements ArchiveStore {
    private static final String SUFFIX = ".blob";

    private final Path directory;
    private final AtomicLong blobCount = new AtomicLong();
    private volatile @Nullable IOException damage;

    /** Creates {@code directory}, or deletes the blobs that an earlier process left in it. */
    public FileArchiveStore(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory);
        deleteBlobs();
    }

    /** Returns why a blob could not be read, if one could not. The state must then be rebuilt from the log. */
    public Optional<IOException> findDamage() {
        return Optional.ofNullable(damage);
    }

    /** Deletes every blob, when the state machine that used them has stopped. */
    public void deleteBlobs() throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(Files.createDirectories(directory), "*" + SUFFIX)) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    @Override
    public Blob storeBlob(ByteString data) {
        Path path = directory.resolve(blobCount.incrementAndGet() + SUFFIX);
        try {
            if (!Files.isDirectory(directory)) {
                Files.createDirectories(directory);
            }
            try (OutputStream output = Files.newOutputStream(path)) {
                data.writeTo(output);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write " + path + ": " + exception.getMessage(), exception);
        }
        return new FileBlob(this, path, Checksums.computeChecksum(data.asReadOnlyByteBuffer()));
    }

    private record FileBlob(FileArchiveStore store, Path path, int checksum) implements Blob {
        @Override
        public ByteString read() {
            try {
                byte[] data = Files.readAllBytes(path);
                if (Checksums.computeChecksum(ByteBuffer.wrap(data)) != checksum) {
                    throw new IOException(path + " does not match its checksum");
                }
                return UnsafeByteOperations.unsafeWrap(data);
            } catch (IOException exception) {
                store.damage = exception;
                throw new UncheckedIOException(
                        "the cache file " + path + " is damaged or missing; the next start rebuilds it from the log",
                        exception);
            }
        }

        @Override
        public void delete() {
            try {
                Files.deleteIfExists(path);
            } catch (IOException exception) {
                throw new UncheckedIOException("cannot delete " + path, exception);
            }
        }
    }
}
