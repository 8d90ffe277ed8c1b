package org.ldfi.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.launch.Backups;
import org.ldfi.cluster.node.DataDirectoryRecord;
import org.ldfi.cluster.proto.LogPosition;
import org.ldfi.cluster.proto.StoreHeader;
import org.ldfi.cluster.store.Epochs;
import org.ldfi.cluster.store.LogPositions;
import org.ldfi.cluster.store.LogStore;
import org.ldfi.cluster.store.TrialUpgrade;
import org.ldfi.model.InputException;
import org.ldfi.solver.SearchVersion;
import picocli.CommandLine.Option;

/** Refuses a log whose upgrade loses results, unless the operator allows that. */
final class UpgradeOption {
    private static final String OPTION_NAME = "--allow-lossy-upgrade";

    @Option(
            names = OPTION_NAME,
            description = "Open the log of an earlier release even if campaigns lose findings or failing sets.")
    private boolean isLossAllowed;

    /** Returns the arguments that pass the operator's choice to a coordinator. */
    List<String> listArguments() {
        return isLossAllowed ? List.of(OPTION_NAME) : List.of();
    }

    /** Checks the most advanced of the local logs that need an upgrade. The others are replaced by a copy of it. */
    void checkLatestLog(ClusterDirectory directory) throws IOException {
        String latestName = null;
        LogPosition latestEntry = LogPositions.EMPTY;
        for (String name : new TreeSet<>(directory.readConfig().listCoordinatorNames())) {
            Path dataDirectory = new DataDirectoryRecord(directory, name).findDataDirectory();
            if (needsUpgrade(directory, name, dataDirectory)) {
                LogPosition lastEntry = TrialUpgrade.readLastEntry(dataDirectory);
                // Of equal logs, the rejoin takes that of the first name too.
                if (LogPositions.ORDER.compare(lastEntry, latestEntry) > 0) {
                    latestName = name;
                    latestEntry = lastEntry;
                }
            }
        }
        if (latestName != null) {
            checkLog(directory, latestName, new DataDirectoryRecord(directory, latestName).findDataDirectory());
        }
    }

    void checkLog(ClusterDirectory directory, String name, Path dataDirectory) throws IOException {
        List<Long> campaignIds = isLossAllowed || !needsUpgrade(directory, name, dataDirectory)
                ? List.of()
                : TrialUpgrade.findAffectedCampaigns(
                        dataDirectory, directory.readConfig().coordinators().size() > 1);
        if (!campaignIds.isEmpty()) {
            throw new InputException(
                    ("%1$s: an upgrade would lose findings or failing sets of the campaigns %2$s, because the"
                                    + " earlier release wrote no snapshot of them. The log is unchanged. With that"
                                    + " release, run 'ldfi cluster up --dir %3$s' and 'ldfi cluster down --dir %3$s', and then"
                                    + " upgrade. To accept the loss instead, add --allow-lossy-upgrade")
                            .formatted(dataDirectory, campaignIds, directory.root()));
        }
    }

    /** A log that a standby, a restore or a recovery has superseded is never applied. The trial would delay every restart. */
    private static boolean needsUpgrade(ClusterDirectory directory, String name, Path dataDirectory)
            throws IOException {
        ClusterConfig config = directory.readConfig();
        // A header of release 0.1.0 is not found.
        StoreHeader header = LogStore.findHeader(dataDirectory, config).orElse(StoreHeader.getDefaultInstance());
        if (header.getEpoch().getSearchVersion() == SearchVersion.CURRENT) {
            return false;
        }
        for (String otherName : config.listCoordinatorNames()) {
            if (LogStore.findHeader(new DataDirectoryRecord(directory, otherName).findDataDirectory(), config)
                    .map(StoreHeader::getEpoch)
                    .filter(epoch -> !epoch.getRejected() && Epochs.isSuccessor(epoch, header.getEpoch()))
                    .isPresent()) {
                return false;
            }
        }
        return Backups.readLocalVoters(directory)
                .selectLater(header.getVoters())
                .contains(name);
    }
}
