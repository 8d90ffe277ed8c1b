package org.ldfi.model;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The origin of a failure. Fault sets whose causes have the same {@linkplain #computeId id} are one finding.
 *
 * @param kind {@link Outcome#VIOLATION} or {@link Outcome#MISSING_EVIDENCE}
 * @param service the service in which the failing result originated, or empty for the client
 * @param endpoint the handler that holds {@code subject}; for a telemetry step, with the endpoints that lead to it. It is empty
 *     for the client and for a counter, and null if a release before 0.4.0 stored the cause
 * @param subject the step or counter
 * @param mechanism how it failed, such as {@code timeout -> error}
 * @param result what the client of a target command reported after the failure, without ids and times; otherwise empty
 * @param formerId the first of {@link #listFormerIds}
 * @param otherIds the rest of them
 */
public record Cause(
        Outcome kind,
        String service,
        @Nullable String endpoint,
        String subject,
        String mechanism,
        String result,
        @Nullable String formerId,
        List<String> otherIds) {
    public Cause(Outcome kind, String service, String subject, String mechanism) {
        this(kind, service, "", subject, mechanism, "", null, List.of());
    }

    /**
     * Returns 12 hexadecimal digits that depend only on the service, endpoint, subject, mechanism and result. The kind is left out,
     * because one failed export loses spans under some fault sets and has none to lose under others.
     */
    public String computeId() {
        String key = String.join("\0", service, subject, mechanism)
                + (endpoint == null || endpoint.isEmpty() ? "" : "\0" + endpoint)
                + (result.isEmpty() ? "" : "\0\0" + result);
        UUID digest = UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8));
        return HexFormat.of().toHexDigits(digest.getMostSignificantBits() >>> 16, 12);
    }

    /** Returns whether a release before 0.4.0 stored this cause, so that its id may stand for several of today's. */
    public boolean hasEarlierFormat() {
        return endpoint == null;
    }

    /**
     * Returns the ids that earlier releases, or a search that knows less, give this failure. Baselines and accepted findings may
     * name them, but other defects may share them.
     */
    public List<String> listFormerIds() {
        return Stream.concat(Stream.ofNullable(formerId), otherIds.stream()).toList();
    }

    /** Returns a more exact cause of the same failure in the same endpoint, which remembers the ids of this one. */
    public Cause refine(String newService, String newSubject, String newMechanism) {
        return refine(new Cause(kind, newService, endpoint, newSubject, newMechanism, result, null, List.of()));
    }

    /** Returns {@code exact} with the kind of this cause, and with its ids as further former ids. */
    public Cause refine(Cause exact) {
        Cause refined = new Cause(
                kind, exact.service, exact.endpoint, exact.subject, exact.mechanism, exact.result, formerId, otherIds);
        if (!refined.equals(this)) {
            refined = refined.withFormerId(computeId());
        }
        for (String id : exact.listFormerIds()) {
            refined = refined.withFormerId(id);
        }
        return refined;
    }

    public Cause refineEndpoint(String newEndpoint) {
        return refine(new Cause(kind, service, newEndpoint, subject, mechanism, result, null, List.of()));
    }

    public Cause refineResult(String newResult) {
        return refine(new Cause(kind, service, endpoint, subject, mechanism, newResult, null, List.of()));
    }

    /** Returns this cause with {@code id} as the last of its former ids, unless it is one already. */
    public Cause withFormerId(String id) {
        if (formerId == null) {
            return new Cause(kind, service, endpoint, subject, mechanism, result, id, otherIds);
        }
        List<String> ids = Stream.concat(otherIds.stream(), Stream.of(id)).toList();
        return listFormerIds().contains(id)
                ? this
                : new Cause(kind, service, endpoint, subject, mechanism, result, formerId, ids);
    }

    public Cause withoutFormerIds() {
        return new Cause(kind, service, endpoint, subject, mechanism, result, null, List.of());
    }

    public Cause withKind(Outcome newKind) {
        return new Cause(newKind, service, endpoint, subject, mechanism, result, formerId, otherIds);
    }
}
