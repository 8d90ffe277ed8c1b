package org.ldfi.report.store;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.ldfi.model.InputException;
import org.ldfi.solver.FailingSet;

/** Exclusive write access to a campaign's output directory, until it is closed or the process ends. */
public final class CampaignDirectoryWriter implements AutoCloseable {
    private static final String LOCK_FILE = ".ldfi-lock";

    private final Path path;
    private final FileChannel lockChannel;
    private final CampaignManifest manifest;

    private CampaignDirectoryWriter(Path path, FileChannel lockChannel, CampaignManifest manifest) {
        this.path = path;
        this.lockChannel = lockChannel;
        this.manifest = manifest;
    }

    /**
     * Creates the directory for {@code manifest}, or opens the one that holds a campaign of the same identity.
     *
     * @throws InputException if the directory holds another campaign or unrelated files, or another process writes it
     */
    public static CampaignDirectoryWriter open(Path path, CampaignManifest manifest) {
        try {
            // The first check keeps the lock file out of a directory that is refused; the second one is decisive.
            readCompatibleManifest(path, manifest);
            Files.createDirectories(path);
            FileChannel lockChannel =
                    FileChannel.open(path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            try {
                acquireLock(path, lockChannel);
                Optional<CampaignManifest> stored = readCompatibleManifest(path, manifest);
                if (stored.isEmpty()) {
                    VersionedJson.writeDocument(path.resolve(CampaignDirectory.MANIFEST_FILE), manifest);
                }
                return new CampaignDirectoryWriter(path, lockChannel, stored.orElse(manifest));
            } catch (IOException | RuntimeException e) {
                lockChannel.close();
                throw e;
            }
        } catch (IOException e) {
            throw new InputException(path + ": cannot use the output directory: " + e, e);
        }
    }

    /** Returns the stored manifest, which for a resumed campaign is that of its first run. */
    public CampaignManifest getManifest() {
        return manifest;
    }

    public CampaignDirectory getDirectory() {
        return CampaignDirectory.open(path);
    }

    /** Writes the files of a campaign that has ended. A crash leaves either all of them or no {@code result.json}. */
    public void writeResult(
            CampaignResult result,
            Stream<ExperimentRecord> experiments,
            Stream<FailingSet> failingSets,
            List<ByteString> lineageDeltas) {
        writeResult(experiments, failingSets, lineageDeltas, () -> result);
    }

    /** As the other overload, for a result that is known only after the streams have been consumed. */
    public void writeResult(
            Stream<ExperimentRecord> experiments,
            Stream<FailingSet> failingSets,
            List<ByteString> lineageDeltas,
            Supplier<CampaignResult> result) {
        Path resultFile = path.resolve(CampaignDirectory.RESULT_FILE);
        try {
            Files.deleteIfExists(resultFile);
        } catch (IOException e) {
            throw new InputException(resultFile + ": cannot replace the file: " + e, e);
        }
        VersionedJson.writeLines(path.resolve(CampaignDirectory.EXPERIMENTS_FILE), experiments);
        FailingSetFile.write(path.resolve(CampaignDirectory.FAILING_SETS_FILE), failingSets);
        LineageFile.write(path.resolve(CampaignDirectory.LINEAGE_FILE), lineageDeltas);
        VersionedJson.writeDocument(resultFile, result.get());
    }

    @Override
    public void close() {
        try {
            lockChannel.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void acquireLock(Path path, FileChannel lockChannel) throws IOException {
        String message = path + ": another ldfi command is writing this output directory";
        try {
            if (lockChannel.tryLock() == null) {
                throw new InputException(message);
            }
        } catch (OverlappingFileLockException e) {
            throw new InputException(message, e);
        }
    }

    private static Optional<CampaignManifest> readCompatibleManifest(Path path, CampaignManifest expected)
            throws IOException {
        if (CampaignDirectory.holdsCampaign(path)) {
            CampaignManifest stored = CampaignDirectory.open(path).readManifest();
            if (!stored.identity().equals(expected.identity())) {
                throw new InputException(path + ": the directory holds another campaign (on " + stored.targetSource()
                        + "), whose target or options differ; choose another --output");
            }
            return Optional.of(stored);
        }
        if (Files.exists(path)) {
            if (!Files.isDirectory(path)) {
                throw new InputException(path + ": not a directory; choose another --output");
            }
            try (Stream<Path> entries = Files.list(path)) {
                Optional<String> unrelatedName = entries.map(
                                entry -> entry.getFileName().toString())
                        .filter(name -> !name.equals(LOCK_FILE) && !name.endsWith(AtomicFiles.TEMPORARY_SUFFIX))
                        .findFirst();
                if (unrelatedName.isPresent()) {
                    throw new InputException(path + ": the directory holds unrelated files, such as "
                            + unrelatedName.get() + "; choose an empty or new --output");
                }
            }
        }
        return Optional.empty();
    }
}
