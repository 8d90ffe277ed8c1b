package org.ldfi.report.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.files.SyncedFiles;

/**
 * A move of ldfi's own files from an output directory to its first unused {@code earlier-N}. They gather in a staging
 * directory, which gets that name only when it is whole. The next writer finishes a move that a crash interrupted.
 */
enum ArchiveMove {
    /** Moves the result and its reports. The campaign's state stays. */
    RESULT("moving-result.tmp"),
    /** Moves the state too. */
    CAMPAIGN("moving-campaign.tmp");

    private static final String ARCHIVE_PREFIX = "earlier-";
    private static final List<String> DATA_FILES = List.of(
            CampaignDirectory.EXPERIMENTS_FILE,
            CampaignDirectory.SET_DIAGRAM_FILE,
            CampaignDirectory.LINEAGE_FILE,
            CampaignDirectory.CHECKSUMS_FILE,
            CampaignDirectory.DIAGNOSES_FILE,
            CampaignDirectory.COMPARISON_FILE,
            CampaignDirectory.ACCEPTANCES_FILE,
            CampaignDirectory.PIN_EVIDENCE_FILE);

    private final String stagingName;

    ArchiveMove(String stagingName) {
        this.stagingName = stagingName;
    }

    boolean isUnfinished(Path directory) {
        return Files.exists(directory.resolve(stagingName));
    }

    /** Begins or continues the move, leaves {@code newManifest} in {@code directory} if it is given, and returns the archive. */
    Path moveFiles(Path directory, @Nullable CampaignManifest newManifest) throws IOException {
        Path staging = Files.createDirectories(directory.resolve(stagingName));
        SyncedFiles.syncFile(directory);
        List<String> names = new ArrayList<>(CampaignDirectory.ANSWER_FILES);
        names.addAll(DATA_FILES);
        if (this == CAMPAIGN) {
            names.add(CampaignDirectory.STATE_DIRECTORY);
            names.add(UnfinishedRun.FILE_NAME);
        }
        for (String name : names) {
            if (Files.exists(directory.resolve(name))) {
                SyncedFiles.moveFile(directory.resolve(name), staging.resolve(name));
                SyncedFiles.syncFile(directory);
            }
        }
        Path manifestFile = directory.resolve(CampaignDirectory.MANIFEST_FILE);
        Path manifestCopy = staging.resolve(CampaignDirectory.MANIFEST_FILE);
        if (!Files.exists(manifestCopy)) {
            AtomicFiles.write(manifestCopy, output -> Files.copy(manifestFile, output));
        }
        if (newManifest != null) {
            VersionedJson.writeDocument(manifestFile, newManifest);
        }
        int number = 1;
        while (Files.exists(directory.resolve(ARCHIVE_PREFIX + number))) {
            number++;
        }
        Path archive = directory.resolve(ARCHIVE_PREFIX + number);
        SyncedFiles.moveFile(staging, archive);
        return archive;
    }
}
