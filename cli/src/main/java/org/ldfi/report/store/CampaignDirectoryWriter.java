package org.ldfi.report.store;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.ldfi.files.DirectoryLock;
import org.ldfi.files.SyncedFiles;
import org.ldfi.model.InputException;
import org.ldfi.solver.diagram.FailingSetDiagram;

/** Exclusive write access to a campaign's output directory, until it is closed or the process ends. */
public final class CampaignDirectoryWriter implements AutoCloseable {
    /** What a crash before the manifest's rename can leave in a new directory. */
    private static final Set<String> OWN_FILES =
            Set.of(DirectoryLock.FILE_NAME, CampaignDirectory.MANIFEST_FILE + SyncedFiles.TEMPORARY_SUFFIX);

    private final Path path;
    private final DirectoryLock lock;
    private final CampaignManifest manifest;

    private CampaignDirectoryWriter(Path path, DirectoryLock lock, CampaignManifest manifest) {
        this.path = path;
        this.lock = lock;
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
            DirectoryLock lock = DirectoryLock.acquire(path);
            try {
                Optional<CampaignManifest> stored = readCompatibleManifest(path, manifest);
                if (stored.isEmpty()) {
                    VersionedJson.writeDocument(path.resolve(CampaignDirectory.MANIFEST_FILE), manifest);
                }
                return new CampaignDirectoryWriter(path, lock, stored.orElse(manifest));
            } catch (IOException | RuntimeException e) {
                lock.close();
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

    /**
     * Writes the files of a campaign that has ended. A crash leaves either all of them or no {@code result.json}.
     *
     * @param result is called after {@code experiments} has been consumed, so it can report their number
     */
    public void writeResult(
            Stream<ExperimentRecord> experiments,
            FailingSetDiagram failingSets,
            List<ByteString> lineageDeltas,
            Supplier<CampaignResult> result) {
        Path resultFile = path.resolve(CampaignDirectory.RESULT_FILE);
        try {
            Files.deleteIfExists(resultFile);
            Files.deleteIfExists(path.resolve(CampaignDirectory.SET_LIST_FILE));
        } catch (IOException e) {
            throw new InputException(resultFile + ": cannot replace the file: " + e, e);
        }
        VersionedJson.writeLines(path.resolve(CampaignDirectory.EXPERIMENTS_FILE), experiments);
        SetDiagramFile.write(path.resolve(CampaignDirectory.SET_DIAGRAM_FILE), failingSets);
        List<String> verifiedNames = new ArrayList<>(CampaignDirectory.VERIFIED_FILES);
        if (SetListFile.isSmall(failingSets)) {
            SetListFile.write(path.resolve(CampaignDirectory.SET_LIST_FILE), failingSets);
            verifiedNames.add(CampaignDirectory.SET_LIST_FILE);
        }
        LineageFile.write(path.resolve(CampaignDirectory.LINEAGE_FILE), lineageDeltas);
        ChecksumFile.writeChecksums(path, verifiedNames);
        VersionedJson.writeDocument(resultFile, result.get());
    }

    /** Replaces {@code result.json} atomically, and keeps the other files. */
    public void replaceResult(CampaignResult result) {
        VersionedJson.writeDocument(path.resolve(CampaignDirectory.RESULT_FILE), result);
    }

    @Override
    public void close() {
        try {
            lock.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Optional<CampaignManifest> readCompatibleManifest(Path path, CampaignManifest expected)
            throws IOException {
        if (CampaignDirectory.holdsCampaign(path)) {
            CampaignManifest stored = CampaignDirectory.open(path).readManifest();
            if (!stored.identity().equals(expected.identity())) {
                throw new InputException(path + ": the directory holds another campaign (on " + stored.targetSource()
                        + "), " + stored.describeDifference(expected) + "; choose another --output");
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
                        .filter(name -> !OWN_FILES.contains(name))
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
