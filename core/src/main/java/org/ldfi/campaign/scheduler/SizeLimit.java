package org.ldfi.campaign.scheduler;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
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
 * Keeps the running campaigns within what the coordinators can hold. It refuses a submission that does not fit, and ends
 * the largest campaign when their results outgrow the limit. A campaign's size is the {@link HeapEstimate} of its
 * definition plus its stored bytes, with which both the heap of its search and its files grow.
 */
final class SizeLimit {
    private final Term term;
    private final Proposer proposer;
    /** The size of each admitted submission that is not applied yet, by submission key. */
    private final Map<String, Long> reservedBytesByKey = new HashMap<>();

    private final Map<Campaign, Long> definitionBytesByCampaign = new WeakHashMap<>();
    private boolean isStopping;

    SizeLimit(Term term, Proposer proposer) {
        this.term = term;
        this.proposer = proposer;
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
        long usedBytes = sumRunningBytes()
                + reservedBytesByKey.values().stream()
                        .mapToLong(Long::longValue)
                        .sum()
                - reservedBytesByKey.getOrDefault(key, 0L);
        long maxBytes = term.options.maxRunningBytes();
        if (usedBytes + requiredBytes > maxBytes) {
            String message =
                    ("the campaign needs %d KiB of memory, and the running campaigns hold %d KiB; the limit is %d KiB,"
                                    + " a quarter of the coordinator's heap; %s, or raise that heap")
                            .formatted(
                                    requiredBytes >> 10,
                                    usedBytes >> 10,
                                    maxBytes >> 10,
                                    requiredBytes > maxBytes
                                            ? "use fewer requests or seeds"
                                            : "wait for a campaign to end, cancel one");
            throw requiredBytes > maxBytes ? new InputException(message) : new CapacityException(message);
        }
        CompletableFuture<T> reply = submitter.get();
        reservedBytesByKey.merge(key, requiredBytes, Math::max);
        Futures.observeOutcome(reply, (value, failure) -> reservedBytesByKey.remove(key));
        return reply;
    }

    void checkCampaigns() {
        Collection<Campaign> campaigns = term.state.getRunningCampaigns();
        long totalBytes = sumRunningBytes();
        if (isStopping || totalBytes <= term.options.maxRunningBytes()) {
            return;
        }
        Campaign largest = campaigns.stream()
                .max(Comparator.comparingLong(this::estimateBytes))
                .orElseThrow();
        StopProposal.Builder stop = StopProposal.newBuilder()
                .setCampaignId(largest.getId())
                .setReason(StopReason.STOP_REASON_LIMIT_EXCEEDED)
                .setMessage(("the running campaigns hold %d KiB, and this one %d KiB; the limit is %d KiB, a quarter of"
                                + " the coordinator's heap; raise that heap and resume, or narrow the campaign")
                        .formatted(
                                totalBytes >> 10, estimateBytes(largest) >> 10, term.options.maxRunningBytes() >> 10));
        isStopping = true;
        term.executeAfter(proposer.proposeNow(Command.newBuilder().setStop(stop)), failure -> isStopping = false);
    }

    private long sumRunningBytes() {
        return term.state.getRunningCampaigns().stream()
                .mapToLong(this::estimateBytes)
                .sum();
    }

    private long estimateBytes(Campaign campaign) {
        return campaign.getStoredBytes()
                + definitionBytesByCampaign.computeIfAbsent(
                        campaign, absent -> HeapEstimate.estimateBytes(absent.getDefinition()));
    }
}
