package org.ldfi.campaign.state;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.ldfi.campaign.CoverageCodec;
import org.ldfi.campaign.proto.CoverageMessage;
import org.ldfi.campaign.proto.Discovery;
import org.ldfi.campaign.proto.GapMessage;
import org.ldfi.campaign.proto.ScopeLimitMessage;
import org.ldfi.model.CoverageGap;

/** The coverage gaps and scope limits of one campaign: a fold over its discoveries, in which the last one with a key wins. */
final class CoverageTable {
    private final Map<List<String>, GapMessage> gapsByKey = new LinkedHashMap<>();
    private final Map<List<String>, ScopeLimitMessage> limitsByKey = new LinkedHashMap<>();

    void applyDiscovery(Discovery discovery) {
        if (discovery.hasGap()) {
            GapMessage gap = discovery.getGap();
            gapsByKey.merge(
                    List.of(gap.getKind(), gap.getSubject()),
                    gap,
                    (previous, next) -> previous.hasWaiverReason() || previous.hasIsRefuted() ? previous : next);
        }
        if (!discovery.getGapNotice().isEmpty()) {
            CoverageGap gap = CoverageGap.ofLegacyNotice(discovery.getGapNotice());
            gapsByKey.put(
                    List.of(gap.kind(), gap.message()),
                    CoverageCodec.encodeGap(gap).build());
        }
        if (discovery.hasLimit()) {
            ScopeLimitMessage limit = discovery.getLimit();
            limitsByKey.put(List.of(limit.getKind(), limit.getSubject()), limit);
        }
    }

    CoverageMessage.Builder toMessage() {
        CoverageMessage.Builder message = CoverageMessage.newBuilder().addAllLimits(limitsByKey.values());
        for (GapMessage gap : gapsByKey.values()) {
            if (gap.hasWaiverReason()) {
                message.addWaivedGaps(gap);
            } else if (gap.getClosureCase() == GapMessage.ClosureCase.CLOSURE_NOT_SET) {
                message.addOpenGaps(gap);
            }
        }
        return message;
    }
}
