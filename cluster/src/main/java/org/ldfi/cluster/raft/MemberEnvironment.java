package org.ldfi.cluster.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.cluster.config.Voters;
import org.ldfi.cluster.proto.Epoch;
import org.ldfi.cluster.proto.LogPosition;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.proto.NodeStateRequest;
import org.ldfi.cluster.store.LogPositions;
import org.ldfi.cluster.store.LogStore;

/** The data directory and the channels of a coordinator process. */
record MemberEnvironment(Member member) implements RejoinEnvironment {
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(2);
    private static final long MIN_FREE_BYTES = 4 << 20;

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public List<NodeState> fetchStates() {
        return member.peers()
                .fetchStates(NodeStateRequest.getDefaultInstance(), ANSWER_TIMEOUT)
                .join();
    }

    @Override
    public boolean isDiskFull() throws IOException {
        return Files.getFileStore(member.store().getDataDirectory()).getUsableSpace() < MIN_FREE_BYTES;
    }

    @Override
    public LogStore.Content inspectLog() throws IOException {
        return member.store().inspectLog();
    }

    @Override
    public void writeHeader(Epoch epoch, Voters voters) throws IOException {
        member.store().writeHeader(epoch, voters.set());
    }

    @Override
    public void createLog(Epoch epoch, Voters voters) throws IOException {
        member.store().replaceLog(Collections.emptyIterator(), last -> epoch, voters.set(), true);
    }

    @Override
    public LogStore.Content copyLog(NodeState source, Voters voters, @Nullable LogPosition base) throws IOException {
        try (LogDownload download =
                LogDownload.ofLog(member.peers().getChannel(source.getName()), source.getIncarnation(), base)) {
            Function<LogPosition, Epoch> createEpoch = last -> checkCopy(source, last);
            return base == null
                    ? member.store().replaceLog(download, createEpoch, voters.set(), true)
                    : member.store().updateLog(download, createEpoch, voters.set(), base);
        }
    }

    static Epoch checkCopy(NodeState source, LogPosition last) {
        if (LogPositions.ORDER.compare(last, source.getLastEntry()) < 0) {
            throw new UnavailableException("its log was truncated");
        }
        return source.getEpoch();
    }

    @Override
    public void prepareStart(Epoch epoch, Voters voters, long term) throws IOException {
        member.upgradeCheck().checkLog();
        member.store().prepareStart(epoch, voters.set(), term, voters.getRaftId(member.getName()));
    }
}
