package org.ldfi.targets.http;

import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Records the discoveries that make the answers so far invalid, such as late work. Thread-safe. */
final class Invalidations {
    private final DiscoveryChannel discoveries;
    private int version;
    private @Nullable String reason;

    Invalidations(DiscoveryChannel discoveries) {
        this.discoveries = discoveries;
    }

    /** The caller must have published what the next search needs to know. */
    synchronized void invalidateAnswers(String newReason) {
        publishInvalidation(UUID.randomUUID(), newReason);
    }

    /** As {@link #invalidateAnswers}, for a discovery that is permanent. Processes that make it independently restart the search once. */
    synchronized void invalidateAnswersOnce(String newReason) {
        publishInvalidation(UUID.nameUUIDFromBytes(newReason.getBytes(StandardCharsets.UTF_8)), newReason);
    }

    private void publishInvalidation(UUID id, String newReason) {
        discoveries.publishDiscovery(new Discovery.Invalidation(id, newReason));
        adoptInvalidation(newReason);
    }

    /** As {@link #invalidateAnswers}, for an invalidation that is logged already. */
    synchronized void adoptInvalidation(String newReason) {
        reason = newReason;
        version++;
    }

    /** Records a discovery that affects only the trials in progress. */
    synchronized void invalidateTrials() {
        version++;
    }

    /** Returns a number that grows with each discovery. */
    synchronized int getVersion() {
        return version;
    }

    /** Returns the reason of the latest discovery since the last poll, or null. */
    synchronized @Nullable String pollReason() {
        String result = reason;
        reason = null;
        return result;
    }
}
