package org.ldfi.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.store.LogStore;
import org.ldfi.cluster.store.TrialUpgrade;
import org.ldfi.model.InputException;
import org.ldfi.solver.SearchVersion;
import picocli.CommandLine.Option;

/** Refuses a log whose upgrade loses results, unless the operator allows that. */
final class UpgradeOption {
    @Option(
            names = "--allow-lossy-upgrade",
            description =
                    "Open the log of a release before 0.4.0 even if ended campaigns lose findings or failing sets.")
    private boolean isLossAllowed;

    boolean isLossAllowed() {
        return isLossAllowed;
    }

    void checkLog(ClusterDirectory directory, Path dataDirectory) throws IOException {
        // The trial reads the whole log, which would delay every restart.
        boolean isUpgraded = LogStore.findHeader(dataDirectory, directory.readConfig())
                .filter(header -> header.getEpoch().getSearchVersion() == SearchVersion.CURRENT)
                .isPresent();
        List<Long> campaignIds =
                isLossAllowed || isUpgraded ? List.of() : TrialUpgrade.findAffectedCampaigns(dataDirectory);
        if (!campaignIds.isEmpty()) {
            throw new InputException(
                    ("%1$s: an upgrade would lose findings or failing sets of the campaigns %2$s, which a"
                                    + " release before 0.4.0 ended after its last snapshot. The directory is unchanged. With that"
                                    + " release, run 'ldfi cluster up --dir %3$s' and 'ldfi cluster down --dir %3$s', and then"
                                    + " upgrade. To accept the loss instead, add --allow-lossy-upgrade")
                            .formatted(dataDirectory, campaignIds, directory.root()));
        }
    }
}
