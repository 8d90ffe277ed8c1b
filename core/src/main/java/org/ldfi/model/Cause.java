package org.ldfi.model;

import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The origin of a failure. Fault sets whose causes have the same {@linkplain #computeId id} are one finding.
 *
 * @param kind {@link Outcome#VIOLATION} or {@link Outcome#MISSING_EVIDENCE}
 * @param service the service in which the failing result originated, or empty for the client
 * @param subject the step or counter
 * @param mechanism how it failed, such as {@code timeout -> error}
 * @param formerId the id that an earlier release gave this failure, if it differs. Stored baselines and accepted findings may
 *     name it
 */
public record Cause(
        Outcome kind,
        String service,
        String subject,
        String mechanism,
        @Nullable String formerId) {
    public Cause(Outcome kind, String service, String subject, String mechanism) {
        this(kind, service, subject, mechanism, null);
    }

    /**
     * Returns 12 hexadecimal digits that depend only on the service, subject and mechanism. The kind is left out,
     * because one failed export loses spans under some fault sets and has none to lose under others.
     */
    public String computeId() {
        String key = String.join("\0", service, subject, mechanism);
        UUID digest = UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8));
        return String.format("%012x", digest.getMostSignificantBits() >>> 16);
    }

    /** Returns a more exact cause of the same failure, which remembers the id that this one had. */
    public Cause refine(String newService, String newSubject, String newMechanism) {
        if (newService.equals(service) && newSubject.equals(subject) && newMechanism.equals(mechanism)) {
            return this;
        }
        return new Cause(kind, newService, newSubject, newMechanism, formerId == null ? computeId() : formerId);
    }

    public Cause withFormerId(String newFormerId) {
        return new Cause(kind, service, subject, mechanism, newFormerId);
    }

    public Cause withKind(Outcome newKind) {
        return new Cause(newKind, service, subject, mechanism, formerId);
    }
}
