package org.ldfi.campaign;

import org.ldfi.campaign.proto.DiscoveryOrBuilder;
import org.ldfi.campaign.proto.ScopeLimitMessage;

/** The identity of a discovery. Discoveries with equal keys are logged once. */
public record DiscoveryKey(String text, ScopeLimitMessage limit) {
    public static DiscoveryKey of(DiscoveryOrBuilder discovery) {
        return new DiscoveryKey(discovery.getText(), discovery.getLimit());
    }
}
