package org.ldfi.campaign.simulation;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.ldfi.campaign.Futures;
import org.ldfi.campaign.proto.BlobKind;
import org.ldfi.campaign.proto.Chunk;
import org.ldfi.campaign.proto.ChunkReply;
import org.ldfi.campaign.proto.ChunkRequest;
import org.ldfi.campaign.scheduler.Coordinator;
import org.ldfi.campaign.transfer.Chunks;

/** Carries calls for chunks. Besides the faults of the network, it loses, delays and damages their replies. */
final class SimulatedChunkPath {
    /** Longer than a worker waits for a reply. */
    private static final int LATE_DELAY_MS = 6_000;

    /** The probability of each of a lost, a late and a damaged reply. */
    double faultProbability;
    /** The coordinators whose replies suffer those faults. */
    Predicate<SimulatedCoordinator> isFaulty = node -> true;

    final List<Delivery> deliveries = new ArrayList<>();

    private final SimulatedConsensus consensus;
    private final Simulator simulator;

    /** A reply with chunks, as a coordinator sent it. */
    record Delivery(String workerHost, boolean isFromLeader, ChunkRequest request, int byteCount, long timeMs) {}

    SimulatedChunkPath(SimulatedConsensus consensus) {
        this.consensus = consensus;
        this.simulator = consensus.simulator;
    }

    CompletableFuture<ChunkReply> fetchChunks(SimulatedProcess client, ChunkRequest request, int serverRank) {
        List<SimulatedCoordinator> nodes = new ArrayList<>(consensus.nodes);
        Collections.rotate(nodes, client.host.hashCode());
        nodes.sort(Comparator.comparing(node -> node.getLeadingTerm() != 0));
        SimulatedCoordinator node = nodes.get(serverRank % nodes.size());
        Coordinator coordinator = node.getCoordinator();
        return consensus.network.call(client, node.getProcess(), () -> {
            CompletableFuture<ChunkReply> reply = coordinator.fetchChunks(request, serverRank);
            Futures.observeOutcome(reply, (value, failure) -> {
                if (failure != null) {
                    simulator.probes.add(Probe.CHUNK_SERVER_BEHIND);
                }
            });
            return reply.thenCompose(value -> sendReply(node, client, request, value));
        });
    }

    private CompletableFuture<ChunkReply> sendReply(
            SimulatedCoordinator node, SimulatedProcess client, ChunkRequest request, ChunkReply reply) {
        if (reply.getChunksCount() == 0) {
            return CompletableFuture.completedFuture(reply);
        }
        boolean isFromLeader = node.getLeadingTerm() != 0;
        deliveries.add(
                new Delivery(client.host, isFromLeader, request, reply.getSerializedSize(), simulator.getTimeMs()));
        simulator.probes.add(isFromLeader ? Probe.CHUNK_FROM_LEADER : Probe.CHUNK_FROM_FOLLOWER);
        if (request.getKind() == BlobKind.BLOB_KIND_SCRIPT) {
            simulator.probes.add(Probe.SCRIPT_FETCHED);
        }
        CompletableFuture<ChunkReply> future = new CompletableFuture<>();
        double probability = isFaulty.test(node) ? faultProbability : 0;
        if (simulator.drawBoolean(probability)) {
            simulator.probes.add(Probe.CHUNK_DAMAGED);
            future.complete(damageReply(reply));
        } else if (simulator.drawBoolean(probability)) {
            simulator.probes.add(Probe.CHUNK_LATE);
            node.getProcess().schedule(simulator.random.nextInt(LATE_DELAY_MS), () -> future.complete(reply));
        } else if (simulator.drawBoolean(probability)) {
            simulator.probes.add(Probe.CHUNK_LOST);
        } else {
            future.complete(reply);
        }
        return future;
    }

    private ChunkReply damageReply(ChunkReply reply) {
        int index = simulator.random.nextInt(reply.getChunksCount());
        Chunk chunk = reply.getChunks(index);
        ChunkReply.Builder damaged = reply.toBuilder();
        switch (simulator.random.nextInt(4)) {
            case 0 -> damaged.setChunks(index, flipCompressedBit(chunk));
            case 1 -> damaged.getChunksBuilder(index).setEndsItem(!chunk.getEndsItem());
            case 2 -> damaged.addChunks(index, chunk);
            // Damage before the compression, which only the digest shows.
            default -> damaged.setChunks(index, Chunks.encodeChunk(flipBit(decodeChunk(chunk)), chunk.getEndsItem()));
        }
        return damaged.build();
    }

    /** A zlib stream has padding bits, whose flip would leave {@code chunk} intact. */
    private Chunk flipCompressedBit(Chunk chunk) {
        Chunk flipped = chunk.toBuilder().setData(flipBit(chunk.getData())).build();
        try {
            return Chunks.decodeChunk(flipped).equals(decodeChunk(chunk)) ? flipCompressedBit(chunk) : flipped;
        } catch (IOException exception) {
            return flipped;
        }
    }

    private ByteString flipBit(ByteString data) {
        byte[] bytes = data.isEmpty() ? new byte[1] : data.toByteArray();
        bytes[simulator.random.nextInt(bytes.length)] ^= (byte) (1 << simulator.random.nextInt(Byte.SIZE));
        return ByteString.copyFrom(bytes);
    }

    private static ByteString decodeChunk(Chunk chunk) {
        try {
            return Chunks.decodeChunk(chunk);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
