package org.ldfi.report.store;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.files.DirectoryLock;
import org.ldfi.files.SyncedFiles;
import org.ldfi.model.InputException;
import org.ldfi.solver.diagram.FailingSetDiagram;
import tools.jackson.databind.JsonNode;

/** Exclusive write access to a campaign's output directory, until it is closed or the process ends. */
public final class CampaignDirectoryWriter implements AutoCloseable {

    /** Holds a new result until all its files are written. */
    private static final String STAGING_DIRECTORY = "new-result.tmp";

    private final Path path;
    private final DirectoryLock lock;
    private final CampaignManifest requestedManifest;
    private final Map<String, Object> attachedDocuments = new TreeMap<>();
    private CampaignManifest manifest;
    /** Whether {@code campaign.json} has to be replaced together with the result, whose checksums cover it. */
    private boolean isManifestOutdated;

    private Runnable replacementListener = () -> {};

    private CampaignDirectoryWriter(
            Path path, DirectoryLock lock, CampaignManifest requestedManifest, CampaignManifest manifest) {
        this.path = path;
        this.lock = lock;
        this.requestedManifest = requestedManifest;
        this.manifest = manifest;
    }

    /**
     * Creates the directory for {@code manifest}, or opens the one that holds a campaign of the same identity.
     *
     * @throws InputException if the directory holds another campaign or unrelated files, or another process writes it
     */
    public static CampaignDirectoryWriter open(Path path, CampaignManifest manifest) {
        return open(path, manifest, false);
    }

    /** As {@link #open}, for a directory in {@code parts}, which may hold the documents of {@link #writeDocuments} already. */
    public static CampaignDirectoryWriter openPart(Path path, CampaignManifest manifest) {
        return open(path, manifest, true);
    }

    private static CampaignDirectoryWriter open(Path path, CampaignManifest manifest, boolean isPart) {
        try {
            // The first check keeps the lock file out of a directory that is refused; the second one is decisive.
            readCompatibleManifest(path, manifest, isPart);
            DirectoryLock lock = OutputFiles.acquireLock(path);
            try {
                Optional<CampaignManifest> stored = readCompatibleManifest(path, manifest, isPart);
                if (stored.isEmpty()) {
                    VersionedJson.writeDocument(path.resolve(CampaignDirectory.MANIFEST_FILE), manifest);
                }
                CampaignDirectoryWriter writer =
                        new CampaignDirectoryWriter(path, lock, manifest, stored.orElse(manifest));
                if (ArchiveMove.RESULT.isUnfinished(path)) {
                    ArchiveMove.RESULT.moveFiles(path, null);
                }
                if (ArchiveMove.CAMPAIGN.isUnfinished(path)) {
                    writer.archiveCampaign();
                }
                return writer;
            } catch (IOException | RuntimeException e) {
                lock.close();
                throw e;
            }
        } catch (IOException e) {
            throw AtomicFiles.createWriteError(path, e);
        }
    }

    /** Returns the stored manifest, which for a resumed campaign is that of its first run. */
    public CampaignManifest getManifest() {
        return manifest;
    }

    /**
     * Makes the next result describe the definition in the log, which has {@code logged} as its manifest. An earlier command may have
     * stored another warm start, and a directory from elsewhere another target.
     */
    public void adoptManifest(CampaignManifest logged) {
        String targetSpec = logged.targetSpec().isEmpty() ? manifest.targetSpec() : logged.targetSpec();
        if (logged.identity().equals(manifest.identity())
                && !(targetSpec.equals(manifest.targetSpec())
                        && logged.options()
                                .warmStart()
                                .equals(manifest.options().warmStart()))) {
            manifest = new CampaignManifest(
                    manifest.identity(),
                    manifest.submissionKey(),
                    logged.targetSource(),
                    targetSpec,
                    logged.options(),
                    manifest.part());
            isManifestOutdated = true;
        }
    }

    /** Makes {@code listener} run just before the stored result changes. */
    public void setReplacementListener(Runnable listener) {
        replacementListener = listener;
    }

    /** Stores {@code documents}, by file name, for a part that has no result. The caller holds the lock of its campaign. */
    public static void writeDocuments(Path path, Map<String, Object> documents) {
        try {
            SyncedFiles.createDirectories(path);
        } catch (IOException e) {
            throw AtomicFiles.createWriteError(path, e);
        }
        documents.forEach((name, document) -> VersionedJson.writeDocument(path.resolve(name), document));
    }

    public CampaignDirectory getDirectory() {
        return CampaignDirectory.open(path);
    }

    /** Makes {@link #writeResult} store {@code document} as file {@code name}, so that no result exists without it. */
    public void attachDocument(String name, Object document) {
        attachedDocuments.put(name, document);
    }

    /** Stores {@code run} with the attached documents, and removes the reports that it outdates. */
    public void recordRun(UnfinishedRun run) {
        Map<String, JsonNode> documents = new LinkedHashMap<>();
        attachedDocuments.forEach((name, document) -> documents.put(name, StoreJson.MAPPER.valueToTree(document)));
        new UnfinishedRun(run.resultLocation(), documents, run.clusterDirectory()).write(path);
        deleteFiles(CampaignDirectory.REPORT_FILES);
    }

    /** Attaches the documents that {@link #recordRun} has stored. */
    public void attachStoredDocuments() {
        Map<String, JsonNode> documents =
                getDirectory().findUnfinishedRun().map(UnfinishedRun::documents).orElse(Map.of());
        Stream.of(
                        CampaignDirectory.ACCEPTANCES_FILE,
                        CampaignDirectory.COMPARISON_FILE,
                        CampaignDirectory.PIN_EVIDENCE_FILE)
                .filter(documents::containsKey)
                .forEach(name -> attachDocument(name, Objects.requireNonNull(documents.get(name))));
    }

    /**
     * Moves the campaign's state, result and reports to a new {@code earlier-N}, and returns that. The directory then holds
     * a campaign that has not begun, with a new submission key. Files that ldfi did not write stay.
     */
    public Path archiveCampaign() {
        manifest = new CampaignManifest(
                requestedManifest.identity(),
                UUID.randomUUID().toString(),
                requestedManifest.targetSource(),
                requestedManifest.targetSpec(),
                requestedManifest.options(),
                requestedManifest.part());
        try {
            return ArchiveMove.CAMPAIGN.moveFiles(path, manifest);
        } catch (IOException e) {
            throw AtomicFiles.createWriteError(path, e);
        }
    }

    /**
     * Writes the files of a campaign that has ended, and removes the reports of the stored result. That result stays until
     * the new one is whole, and moves to {@code earlier-N} unless the new one continues it. A crash leaves either all files
     * of one result or no {@code result.json}.
     *
     * @param result is called after {@code experiments} has been consumed, so it can report their number
     */
    public void writeResult(
            Stream<ExperimentRecord> experiments,
            FailingSetDiagram failingSets,
            List<ByteString> lineageDeltas,
            Supplier<CampaignResult> result) {
        Path staging = path.resolve(STAGING_DIRECTORY);
        Closeable cleanup = () -> SyncedFiles.deleteTree(staging);
        try (cleanup) {
            Files.createDirectories(staging);
            List<Path> files = writeDataFiles(staging, experiments, failingSets, lineageDeltas);
            attachedDocuments.forEach((name, document) -> {
                VersionedJson.writeDocument(staging.resolve(name), document);
                files.add(staging.resolve(name));
            });
            CampaignResult newResult = result.get();
            Path resultFile = staging.resolve(CampaignDirectory.RESULT_FILE);
            VersionedJson.writeDocument(resultFile, newResult);
            files.add(resultFile);
            removeStoredResult(newResult);
            for (Path file : files) {
                SyncedFiles.moveFile(file, path.resolve(file.getFileName()));
            }
            deleteFiles(List.of(UnfinishedRun.FILE_NAME));
        } catch (IOException e) {
            throw AtomicFiles.createWriteError(path, e);
        }
    }

    private List<Path> writeDataFiles(
            Path staging,
            Stream<ExperimentRecord> experiments,
            FailingSetDiagram failingSets,
            List<ByteString> lineageDeltas) {
        Path experimentsFile = staging.resolve(CampaignDirectory.EXPERIMENTS_FILE);
        Path diagramFile = staging.resolve(CampaignDirectory.SET_DIAGRAM_FILE);
        Path lineageFile = staging.resolve(CampaignDirectory.LINEAGE_FILE);
        VersionedJson.writeLines(experimentsFile, experiments);
        SetDiagramFile.write(diagramFile, failingSets);
        LineageFile.write(lineageFile, lineageDeltas);
        List<Path> files = new ArrayList<>(List.of(experimentsFile, diagramFile, lineageFile));
        if (SetListFile.isSmall(failingSets)) {
            Path listFile = staging.resolve(CampaignDirectory.SET_LIST_FILE);
            SetListFile.write(listFile, failingSets);
            files.add(listFile);
        }
        Path manifestFile = (isManifestOutdated ? staging : path).resolve(CampaignDirectory.MANIFEST_FILE);
        if (isManifestOutdated) {
            VersionedJson.writeDocument(manifestFile, manifest);
            files.add(manifestFile);
        }
        ChecksumFile.writeChecksums(
                staging,
                Stream.concat(files.stream(), Stream.of(manifestFile))
                        .distinct()
                        .toList(),
                attachedDocuments.containsKey(CampaignDirectory.COMPARISON_FILE));
        files.add(staging.resolve(CampaignDirectory.CHECKSUMS_FILE));
        return files;
    }

    private void removeStoredResult(CampaignResult newResult) throws IOException {
        replacementListener.run();
        CampaignDirectory directory = getDirectory();
        if (directory.hasResult() && !isContinuation(directory.readResult(), newResult)) {
            ArchiveMove.RESULT.moveFiles(path, null);
        }
        deleteFiles(CampaignDirectory.ANSWER_FILES);
    }

    private void deleteFiles(List<String> names) {
        AtomicFiles.deleteFiles(path, names);
    }

    /**
     * Returns whether {@code next} holds all that {@code stored} does. It may not if it comes from another log: that of
     * the other of the embedded and the cluster mode, a new one, or one restored from a backup. Nor may it
     * if the search has started again.
     */
    private static boolean isContinuation(CampaignResult stored, CampaignResult next) {
        Set<String> findingIds = next.findings().stream().map(FindingRecord::id).collect(Collectors.toSet());
        return (stored.experimentCount() == 0 || stored.startedAt().equals(next.startedAt()))
                && stored.experimentCount() <= next.experimentCount()
                && stored.findTrustedSize().orElse(0) <= Objects.requireNonNullElse(next.completeUpTo(), 0)
                && stored.findings().stream().allMatch(finding -> findingIds.contains(finding.id()));
    }

    /** Replaces {@code result.json} atomically, and keeps the other files. */
    public void replaceResult(CampaignResult result) {
        replacementListener.run();
        VersionedJson.writeDocument(path.resolve(CampaignDirectory.RESULT_FILE), result);
        deleteFiles(List.of(UnfinishedRun.FILE_NAME));
    }

    @Override
    public void close() {
        try {
            lock.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Optional<CampaignManifest> readCompatibleManifest(
            Path path, CampaignManifest expected, boolean isPart) throws IOException {
        if (CampaignDirectory.holdsCampaign(path)) {
            CampaignManifest stored = CampaignDirectory.open(path).readManifest();
            if (!stored.identity().equals(expected.identity())) {
                throw new InputException(path + ": the directory holds another campaign (on " + stored.targetSource()
                        + "), " + stored.describeDifference(expected) + "; choose another --output");
            }
            return Optional.of(stored);
        }
        if (!isPart) {
            checkUnused(path, CampaignDirectory.MANIFEST_FILE);
        }
        return Optional.empty();
    }

    /** Refuses a {@code path} that holds anything but the remains of an interrupted write of {@code manifestName}. */
    static void checkUnused(Path path, String manifestName) throws IOException {
        if (Files.exists(path)) {
            if (!Files.isDirectory(path)) {
                throw new InputException(path + ": not a directory; choose another --output");
            }
            // A crash before the manifest's rename leaves the lock and a temporary file.
            try (Stream<Path> entries = Files.list(path)) {
                Optional<String> unrelatedName = entries.map(
                                entry -> entry.getFileName().toString())
                        .filter(name -> !name.equals(DirectoryLock.FILE_NAME)
                                && !SyncedFiles.isTemporaryName(name, manifestName))
                        .findFirst();
                if (unrelatedName.isPresent()) {
                    throw new InputException(path + ": the directory holds unrelated files, such as "
                            + unrelatedName.get() + "; choose an empty or new --output");
                }
            }
        }
    }
}
