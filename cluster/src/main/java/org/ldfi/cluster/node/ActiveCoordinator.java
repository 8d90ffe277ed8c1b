package org.ldfi.cluster.node;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.ldfi.campaign.scheduler.Coordinator;
import org.ldfi.campaign.scheduler.CoordinatorOptions;
import org.ldfi.cluster.embedded.FileArchiveStore;
import org.ldfi.cluster.embedded.ThreadEventLoop;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.raft.Member;
import org.ldfi.cluster.raft.RatisLog;
import org.ldfi.cluster.raft.Rejoin;
import org.ldfi.cluster.raft.Replica;
import org.ldfi.cluster.raft.Restart;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The campaign coordinator on one run of Ratis. */
record ActiveCoordinator(
        Rejoin.Admission admission,
        Replica replica,
        FileArchiveStore archive,
        Coordinator coordinator,
        ThreadEventLoop eventLoop,
        ThreadEventLoop chunkLoop)
        implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ActiveCoordinator.class);

    static ActiveCoordinator create(
            Member member,
            NodeState identity,
            Rejoin.Admission admission,
            LongConsumer logTrafficListener,
            LongConsumer leadershipListener)
            throws IOException {
        RatisLog log = new RatisLog(member.selectPeers(admission.voters()), logTrafficListener);
        var archive = new FileArchiveStore(member.store().getDataDirectory().resolve("archive"));
        ThreadEventLoop eventLoop = new ThreadEventLoop("coordinator");
        ThreadEventLoop chunkLoop = new ThreadEventLoop("chunks");
        Coordinator coordinator = new Coordinator(
                log,
                eventLoop,
                chunkLoop,
                archive,
                CoordinatorOptions.DEFAULT.withMinWorkers(
                        member.config().minWorkers(),
                        member.config().elastic(),
                        new CoordinatorOptions.Restore(
                                admission.epoch().getRestoreId(),
                                admission.epoch().getMayBeOwnBackup(),
                                admission.epoch().getIsOwnBackup()
                                        ? member.config().listWorkerNames()
                                        : List.of())));
        Replica replica = new Replica(member, identity, admission, log, coordinator, leadershipListener);
        return new ActiveCoordinator(admission, replica, archive, coordinator, eventLoop, chunkLoop);
    }

    /**
     * Returns the restart that is due, if any. A restart rebuilds the archive from the log.
     *
     * @throws IOException if this coordinator has failed and must be closed
     */
    Optional<Restart> checkHealth() throws IOException {
        Optional<NodeState> syncedState = replica.findSyncedState();
        Optional<IOException> damage = archive.findDamage().or(replica::findDamage);
        if (damage.isPresent() || replica.findNextVoters().isPresent()) {
            damage.ifPresent(this::repairFiles);
            replica.saveNextVoters();
            return Optional.of(new Restart(
                    syncedState.orElseThrow(() -> new IOException("Ratis stopped while it loaded its log")),
                    replica.findNextVoters().orElse(admission.voters())));
        }
        if (eventLoop.getFailure().isDone()) {
            throw new IOException("the scheduler failed", eventLoop.getFailure().join());
        }
        replica.checkHealth();
        return Optional.empty();
    }

    private void repairFiles(IOException damage) {
        LOGGER.error("restarting Raft to repair the data directory: {}", damage.toString());
        try {
            if (replica.findDamage().isPresent()) {
                replica.rewriteFiles();
            }
        } catch (IOException | RuntimeException e) {
            LOGGER.error("cannot rewrite the log from memory, so it will be copied from a peer: {}", e.toString());
        }
    }

    @Override
    public void close() throws IOException {
        try (eventLoop;
                chunkLoop) {
            replica.close();
        }
    }
}
