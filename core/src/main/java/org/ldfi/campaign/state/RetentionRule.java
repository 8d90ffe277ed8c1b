package org.ldfi.campaign.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.ldfi.campaign.proto.Retention;

/** Selects the campaigns that {@link Retention} deletes. */
final class RetentionRule {
    private record EndedGroup(List<Campaign> parts, long endedAtMs) {
        long getFirstId() {
            return parts.get(0).getId();
        }
    }

    private RetentionRule() {}

    /** Returns all or none of the parts of each of {@code groups}. A group has ended when its last part has. */
    static List<Campaign> selectExpired(Stream<List<Campaign>> groups, Retention retention, long timeMs) {
        List<EndedGroup> newestFirst = groups.filter(
                        parts -> parts.stream().noneMatch(part -> part.isRunning() || part.isEndPending()))
                .map(parts -> new EndedGroup(
                        parts,
                        parts.stream().mapToLong(Campaign::getEndedAtMs).max().orElseThrow()))
                .sorted(Comparator.comparingLong(EndedGroup::endedAtMs)
                        .thenComparingLong(EndedGroup::getFirstId)
                        .reversed())
                .toList();
        List<Campaign> expired = new ArrayList<>();
        long newerCount = 0;
        long byteCount = 0;
        for (EndedGroup group : newestFirst) {
            byteCount += group.parts().stream()
                    .mapToLong(part -> part.getEndRecords().getRetainedBytes())
                    .sum();
            if ((newerCount >= retention.getMaxCampaignCount() || byteCount > retention.getMaxBytes())
                    && timeMs - group.endedAtMs() > retention.getMinAgeMs()) {
                expired.addAll(group.parts());
            }
            newerCount += group.parts().size();
        }
        return expired;
    }
}
