package org.ldfi.cluster.raft;

import java.io.IOException;
import org.ldfi.cluster.client.CoordinatorChannels;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.CoordinatorAddress;
import org.ldfi.cluster.config.Voters;
import org.ldfi.cluster.store.LogStore;
import org.ldfi.cluster.tls.Credentials;

/**
 * What a coordinator keeps for the life of its process.
 *
 * @param peers channels to the other coordinators and standbys
 * @param upgradeCheck runs before each start of Ratis, when the log on the disk is the one that the cluster continues from
 */
public record Member(
        ClusterConfig config,
        CoordinatorAddress address,
        String bindHost,
        Credentials credentials,
        LogStore store,
        CoordinatorChannels peers,
        UpgradeCheck upgradeCheck) {
    /** Throws an {@link org.ldfi.model.InputException} if this release must not open the log on the disk. */
    @FunctionalInterface
    public interface UpgradeCheck {
        void checkLog() throws IOException;
    }

    public String getName() {
        return address.name();
    }

    /** Returns the channels to the other voters. */
    public CoordinatorChannels selectPeers(Voters voters) {
        return peers.selectChannels(voters.listNames());
    }
}
