package org.ldfi.campaign.scheduler;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.ldfi.campaign.Futures;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.Command;
import org.ldfi.campaign.proto.StopProposal;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.SubmitRequest;
import org.ldfi.campaign.state.Campaign;
import org.ldfi.model.CapacityException;
import org.ldfi.model.InputException;

/**
 * Keeps the {@link RunningSizes} within what the coordinators can hold. It refuses a submission that does not fit, and ends the
 * largest campaign when they outgrow a limit.
 */
final class SizeLimit {
    /** A submission leaves this part of the heap's limit free for the runs that its search is about to request. */
    private static final int HEADROOM_DIVISOR = 8;

    private final Term term;
    private final Proposer proposer;
    private final RunningSizes sizes;
    /** The size of each admitted submission that is not applied yet, by submission key. */
    private final Map<String, Long> reservedBytesByKey = new HashMap<>();

    private boolean isStopping;

    /** @param admissionBytes the lower limit that a submission must fit */
    private record Limit(ToLongFunction<Campaign> estimator, long maxBytes, long admissionBytes, String heapShare) {}

    SizeLimit(Term term, Proposer proposer, RunningSizes sizes) {
        this.term = term;
        this.proposer = proposer;
        this.sizes = sizes;
    }

    private List<Limit> listLimits() {
        long runningBytes = sizes.getMaxRunningBytes();
        long heapBytes = sizes.getMaxHeapBytes();
        String heapName = term.log.getMinHeapRatio() < 1 ? "the smallest coordinator's heap" : "the coordinator's heap";
        return List.of(
                new Limit(sizes::estimateRunningBytes, runningBytes, runningBytes, "a quarter of " + heapName),
                new Limit(
                        sizes::estimateHeapBytes,
                        heapBytes,
                        heapBytes - heapBytes / HEADROOM_DIVISOR,
                        "half of " + heapName));
    }

    /**
     * Calls {@code submitter}, and reserves the size of {@code request} until its future completes under the lock.
     *
     * @throws InputException if {@code request} starts a campaign that does not fit
     */
    <T> CompletableFuture<T> admitSubmission(SubmitRequest request, Supplier<CompletableFuture<T>> submitter) {
        if (!term.state.startsSearch(request)) {
            return submitter.get();
        }
        CampaignDefinition definition = request.getDefinition();
        String key = definition.getSubmissionKey();
        long requiredBytes = HeapEstimate.estimateBytes(definition)
                + term.state
                        .findCampaign(definition)
                        .map(Campaign::getStoredBytes)
                        .orElse((long) definition.getSerializedSize());
        long reservedBytes =
                reservedBytesByKey.values().stream().mapToLong(Long::longValue).sum()
                        - reservedBytesByKey.getOrDefault(key, 0L);
        listLimits()
                .forEach(limit ->
                        checkAdmission(limit, requiredBytes, sizes.sumBytes(limit.estimator()) + reservedBytes));
        CompletableFuture<T> reply = submitter.get();
        reservedBytesByKey.merge(key, requiredBytes, Math::max);
        Futures.observeOutcome(reply, (value, failure) -> reservedBytesByKey.remove(key));
        return reply;
    }

    private static void checkAdmission(Limit limit, long requiredBytes, long usedBytes) {
        if (usedBytes + requiredBytes <= limit.admissionBytes()) {
            return;
        }
        boolean isTooLarge = requiredBytes > limit.admissionBytes();
        String message =
                ("the campaign needs %d KiB of memory, and the running campaigns hold %d KiB; the limit is %d KiB,"
                                + " %s%s; %s, or raise that heap")
                        .formatted(
                                requiredBytes >> 10,
                                usedBytes >> 10,
                                limit.admissionBytes() >> 10,
                                limit.admissionBytes() < limit.maxBytes() ? "nearly " : "",
                                limit.heapShare(),
                                isTooLarge ? "use fewer requests or seeds" : "wait for a campaign to end, cancel one");
        throw isTooLarge ? new InputException(message) : new CapacityException(message);
    }

    void checkCampaigns() {
        listLimits().forEach(this::checkLimit);
    }

    private void checkLimit(Limit limit) {
        long totalBytes = sizes.sumBytes(limit.estimator());
        if (isStopping || totalBytes <= limit.maxBytes()) {
            return;
        }
        Campaign largest = term.state.getRunningCampaigns().stream()
                .max(Comparator.comparingLong(limit.estimator()))
                .orElseThrow();
        StopProposal.Builder stop = StopProposal.newBuilder()
                .setCampaignId(largest.getId())
                .setReason(StopReason.STOP_REASON_LIMIT_EXCEEDED)
                .setMessage(("the running campaigns hold %d KiB, and this one %d KiB; the limit is %d KiB, %s;"
                                + " raise that heap and resume, or narrow the campaign")
                        .formatted(
                                totalBytes >> 10,
                                limit.estimator().applyAsLong(largest) >> 10,
                                limit.maxBytes() >> 10,
                                limit.heapShare()));
        isStopping = true;
        term.executeAfter(proposer.proposeNow(Command.newBuilder().setStop(stop)), failure -> isStopping = false);
    }
}
