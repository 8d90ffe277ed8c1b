package org.ldfi.model;

import org.jspecify.annotations.Nullable;

/** What the subject of a fault names. The fault has its {@link FaultEffect} on every attempt with that name. */
public enum FaultSelector {
    PATH,
    INSTANCE,
    SERVICE,
    LINK,
    ZONE,
    HOST;

    /** Returns the subject, without a parameter, that selects the attempt at {@code address}, or null if none does. */
    public @Nullable String findSubject(AttemptAddress address) {
        return switch (this) {
            case PATH -> address.path();
            case INSTANCE -> address.instance();
            case SERVICE -> address.service();
            case LINK -> address.link();
            case ZONE -> address.zone();
            case HOST -> address.host();
        };
    }
}
