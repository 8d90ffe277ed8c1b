package org.ldfi.cluster.launch;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.proto.StateHeader;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.proto.LogPart;
import org.ldfi.cluster.proto.LogPosition;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.store.DamagedLogException;
import org.ldfi.cluster.store.LogPositions;
import org.ldfi.files.SyncedFiles;
import org.ldfi.model.InputException;

/**
 * A backup: a header line, one snapshot as length-delimited {@link LogPart}s, and the CRC-32C of all preceding bytes.
 * Format 1 lacks that checksum, and is verified by the digest and the applied index of its snapshot.
 */
record BackupFile(Path path) {
    private static final String HEADER = "ldfi backup, format 2\n";
    private static final String FORMAT_ONE_HEADER = "ldfi backup, format 1\n";

    void writeParts(Iterator<LogPart> parts, NodeState leader, ClusterConfig config) throws IOException {
        SyncedFiles.createPrivateFile(path, output -> {
            CheckedOutputStream checked = new CheckedOutputStream(output, new CRC32C());
            checked.write(HEADER.getBytes(StandardCharsets.US_ASCII));
            while (parts.hasNext()) {
                LogPart.Builder part = parts.next().toBuilder();
                if (part.hasSnapshotPosition()) {
                    part.setEpoch(leader.getEpoch())
                            .setVoters(leader.getVoters())
                            .setClusterId(config.clusterId())
                            .setConfiguredMinWorkers(config.minWorkers());
                }
                part.build().writeDelimitedTo(checked);
            }
            output.write(encodeChecksum(checked.getChecksum().getValue()));
        });
    }

    /**
     * Returns the parts, which must be closed. Reading them throws {@link UncheckedIOException} if the file is damaged,
     * at the latest instead of returning the last part.
     */
    Stream<LogPart> readParts() throws IOException {
        CheckedInputStream input =
                new CheckedInputStream(new BufferedInputStream(Files.newInputStream(path)), new CRC32C());
        String header = new String(input.readNBytes(HEADER.length()), StandardCharsets.US_ASCII);
        if (!header.equals(HEADER) && !header.equals(FORMAT_ONE_HEADER)) {
            input.close();
            throw new InputException(
                    path + ": the file is damaged or is no backup; it does not start with '" + HEADER.strip() + "'");
        }
        if (header.equals(FORMAT_ONE_HEADER)) {
            try {
                checkPosition();
            } catch (IOException e) {
                input.close();
                throw new UncheckedIOException(e.getMessage(), e);
            }
        }
        return Stream.generate(() -> readPart(input, header.equals(HEADER)))
                .takeWhile(Objects::nonNull)
                .onClose(() -> IOUtils.cleanup(null, input));
    }

    /**
     * Compares the position with the last entry that the snapshot applied. Only the entries with which Ratis opens a
     * term can follow that one, at most one for each term.
     */
    private void checkPosition() throws IOException {
        try (InputStream input = new BufferedInputStream(Files.newInputStream(path))) {
            input.skipNBytes(FORMAT_ONE_HEADER.length());
            LogPosition position = readRequiredPart(input).getSnapshotPosition();
            ByteString content = readRequiredPart(input).getSnapshotChunk();
            int headerBytes = content.newCodedInput().readRawVarint32();
            while (content.size() - CodedOutputStream.computeUInt32SizeNoTag(headerBytes) < headerBytes) {
                content = content.concat(readRequiredPart(input).getSnapshotChunk());
            }
            StateHeader state = StateHeader.parseDelimitedFrom(content.newInput());
            long laterEntryCount = position.getIndex() - state.getAppliedIndex();
            if (laterEntryCount < 0 || laterEntryCount > position.getTerm() - state.getLeadersCount()) {
                throw new DamagedLogException("it names %s, but its snapshot ends at entry %d after %d terms"
                        .formatted(
                                LogPositions.describePosition(position),
                                state.getAppliedIndex(),
                                state.getLeadersCount()));
            }
        }
    }

    private static LogPart readRequiredPart(InputStream input) throws IOException {
        LogPart part = LogPart.parseDelimitedFrom(input);
        if (part == null) {
            throw new DamagedLogException("the snapshot is incomplete");
        }
        return part;
    }

    private static @Nullable LogPart readPart(CheckedInputStream input, boolean hasChecksum) {
        try {
            LogPart part = LogPart.parseDelimitedFrom(input);
            if (part != null && part.hasSnapshotMd5() && hasChecksum) {
                byte[] expected = encodeChecksum(input.getChecksum().getValue());
                if (!Arrays.equals(input.readNBytes(expected.length + 1), expected)) {
                    throw new DamagedLogException("the file does not match its checksum");
                }
            }
            return part;
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    private static byte[] encodeChecksum(long checksum) {
        return ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum).array();
    }
}
