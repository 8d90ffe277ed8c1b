package org.ldfi.report.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.ldfi.files.DirectoryLock;
import org.ldfi.model.InputException;

/**
 * The output directory of a campaign with several parts. Each part has a {@link CampaignDirectory} in {@code parts}, and the
 * files beside the manifest are derived from those.
 */
public record PartsDirectory(Path path, PartsManifest manifest) {
    static final String MANIFEST_FILE = "parts.json";
    public static final String PARTS_DIRECTORY = "parts";

    /** Returns nothing unless {@code path} holds a campaign with several parts. */
    public static Optional<PartsDirectory> find(Path path) {
        return Optional.of(path.resolve(MANIFEST_FILE))
                .filter(Files::isRegularFile)
                .map(file -> new PartsDirectory(path, VersionedJson.readDocument(file, PartsManifest.class)));
    }

    /** Returns the parts in {@code path} that have a result or, if it has no parts, its one campaign. */
    public static List<CampaignDirectory> listCampaigns(Path path) {
        return find(path)
                .map(directory -> directory.manifest.parts().stream()
                        .flatMap(part -> directory.findResult(part).stream())
                        .toList())
                .orElseGet(() -> List.of(CampaignDirectory.open(path)));
    }

    /** Returns the campaign of which {@code partPath} is the directory of a part, if there is one. */
    public static Optional<PartsDirectory> findParent(Path partPath) {
        return findParentPath(partPath)
                .flatMap(PartsDirectory::find)
                .filter(parent -> parent.findPart(partPath).isPresent());
    }

    /** Returns the directory with a manifest in whose {@code parts} the directory {@code partPath} is. It reads no file. */
    public static Optional<Path> findParentPath(Path partPath) {
        return Optional.ofNullable(partPath.toAbsolutePath().normalize().getParent())
                .filter(parts -> parts.endsWith(PARTS_DIRECTORY))
                .map(Path::getParent)
                .filter(parent -> Files.isRegularFile(parent.resolve(MANIFEST_FILE)));
    }

    public Optional<PartsManifest.Part> findPart(Path partPath) {
        Path absolutePath = partPath.toAbsolutePath().normalize();
        return manifest.parts().stream()
                .filter(part -> resolvePart(part).toAbsolutePath().normalize().equals(absolutePath))
                .findFirst();
    }

    /**
     * Creates the directory, or continues the one that holds the same campaign, and locks it.
     *
     * @param adopter gives the manifest that continues a stored one, or one with another identity if the campaigns differ
     * @throws InputException if the directory holds another campaign or unrelated files, or another process writes it
     */
    public DirectoryLock acquireLock(UnaryOperator<PartsManifest> adopter) {
        try {
            // The first check keeps the lock file out of a directory that is refused; the second one is decisive.
            selectManifest(adopter);
            DirectoryLock lock = OutputFiles.acquireLock(path);
            try {
                PartsManifest selected = selectManifest(adopter);
                if (!find(path).map(PartsDirectory::manifest).equals(Optional.of(selected))) {
                    VersionedJson.writeDocument(path.resolve(MANIFEST_FILE), selected);
                }
                return lock;
            } catch (IOException | RuntimeException e) {
                lock.close();
                throw e;
            }
        } catch (IOException e) {
            throw AtomicFiles.createWriteError(path, e);
        }
    }

    private PartsManifest selectManifest(UnaryOperator<PartsManifest> adopter) throws IOException {
        PartsManifest stored = find(path).map(PartsDirectory::manifest).orElse(null);
        if (stored == null) {
            CampaignDirectoryWriter.checkUnused(path, MANIFEST_FILE);
            return manifest;
        }
        PartsManifest adopted = adopter.apply(stored);
        if (!adopted.identity().equals(stored.identity())) {
            throw new InputException(path + ": the directory holds another campaign (on " + stored.targetSource()
                    + "), whose mesh, flows, scopes or options differ; choose another --output");
        }
        return adopted;
    }

    public Path resolvePart(PartsManifest.Part part) {
        return resolvePart(part.name());
    }

    public Path resolvePart(String partName) {
        return path.resolve(PARTS_DIRECTORY).resolve(partName);
    }

    /** Returns the directory of {@code part} if it has a result. */
    public Optional<CampaignDirectory> findResult(PartsManifest.Part part) {
        return CampaignDirectory.findResult(resolvePart(part));
    }

    public Path getResultFile() {
        return path.resolve(CampaignDirectory.RESULT_FILE);
    }

    /** Removes the derived files before a part changes, so that none outlives its sources. */
    public void deleteAnswerFiles() {
        AtomicFiles.deleteFiles(path, CampaignDirectory.ANSWER_FILES);
    }
}
