package org.ldfi.campaign.state;

import java.util.ArrayList;
import java.util.List;
import org.ldfi.campaign.proto.FleetEvent;
import org.ldfi.campaign.proto.MembershipRecord;

/**
 * Derives {@code min_workers} from a fold over the workers' joins, losses and departures, in the order in which they
 * happened. An eviction is logged seconds after its worker failed, so the recent events are kept and folded again.
 */
final class Fleet {
    /** An event that is logged later than this takes effect before all recent ones. */
    private static final long REORDERING_WINDOW_MS = 60_000;

    private final List<FleetEvent> recentEvents;
    private int configuredMinWorkers;
    private int floorRetirementCount;
    private Counts countsBeforeRecentEvents;
    private Counts counts;

    /**
     * @param expectedCount the members, and the workers that are missing and have not been replaced
     * @param departureCount the departures that lower {@code min_workers}
     */
    private record Counts(int memberCount, int expectedCount, int departureCount) {}

    /** {@code memberCount} is used only for a record before format 7. */
    Fleet(MembershipRecord record, int memberCount) {
        configuredMinWorkers = record.getMinWorkers();
        floorRetirementCount = record.getFloorRetirementCount();
        recentEvents = new ArrayList<>(record.getRecentEventsList());
        int departureCount = Math.min(record.getDepartureCount(), getMaxDepartureCount());
        countsBeforeRecentEvents = record.hasExpectedCount()
                ? new Counts(record.getMemberCount(), record.getExpectedCount(), departureCount)
                : new Counts(
                        memberCount,
                        Math.max(memberCount, configuredMinWorkers - record.getDepartureCount()),
                        departureCount);
        counts = foldEvents(recentEvents);
    }

    /** Returns 0 before the first {@link #setMinWorkers}. */
    int getMinWorkers() {
        return Math.max(
                configuredMinWorkers - getMaxDepartureCount(),
                Math.min(configuredMinWorkers - counts.departureCount(), counts.expectedCount()));
    }

    void setMinWorkers(int minWorkers) {
        configuredMinWorkers = minWorkers;
        floorRetirementCount = 0;
        resetCounts(new Counts(counts.memberCount(), Math.max(counts.memberCount(), minWorkers), 0));
    }

    /** Adds an event that happened at {@code timeMs}, and is logged at {@code nowMs}. */
    void addEvent(FleetEvent.Kind kind, long timeMs, long nowMs) {
        int index = recentEvents.size();
        while (index > 0 && recentEvents.get(index - 1).getTimeMs() > timeMs) {
            index--;
        }
        recentEvents.add(
                index, FleetEvent.newBuilder().setKind(kind).setTimeMs(timeMs).build());
        List<FleetEvent> oldEvents = recentEvents.subList(0, (int) recentEvents.stream()
                .takeWhile(event -> event.getTimeMs() < nowMs - REORDERING_WINDOW_MS)
                .count());
        countsBeforeRecentEvents = foldEvents(oldEvents);
        oldEvents.clear();
        counts = foldEvents(recentEvents);
    }

    /** Removes a worker for good, and lowers {@code min_workers} by one if fewer members than that remain. */
    void retireWorker(boolean wasMember) {
        int memberCount = counts.memberCount() - (wasMember ? 1 : 0);
        int minWorkers = getMinWorkers();
        if (memberCount < minWorkers) {
            configuredMinWorkers = Math.max(1, configuredMinWorkers - 1);
            floorRetirementCount +=
                    (minWorkers > 1 && configuredMinWorkers - getMaxDepartureCount() == minWorkers) ? 1 : 0;
        }
        resetCounts(new Counts(
                memberCount,
                Math.max(memberCount, counts.expectedCount() - 1),
                Math.min(counts.departureCount(), getMaxDepartureCount())));
    }

    MembershipRecord.Builder toRecord() {
        return MembershipRecord.newBuilder()
                .setMinWorkers(configuredMinWorkers)
                .setFloorRetirementCount(floorRetirementCount)
                .setMemberCount(countsBeforeRecentEvents.memberCount())
                .setExpectedCount(countsBeforeRecentEvents.expectedCount())
                .setDepartureCount(countsBeforeRecentEvents.departureCount())
                .addAllRecentEvents(recentEvents);
    }

    private int getMaxDepartureCount() {
        return Math.min(configuredMinWorkers / 2 + floorRetirementCount, Math.max(0, configuredMinWorkers - 1));
    }

    private void resetCounts(Counts newCounts) {
        recentEvents.clear();
        countsBeforeRecentEvents = newCounts;
        counts = newCounts;
    }

    private Counts foldEvents(List<FleetEvent> events) {
        Counts result = countsBeforeRecentEvents;
        for (FleetEvent event : events) {
            result = applyEvent(result, event.getKind());
        }
        return result;
    }

    private Counts applyEvent(Counts before, FleetEvent.Kind kind) {
        int memberCount = before.memberCount();
        int expectedCount = before.expectedCount();
        int departureCount = before.departureCount();
        return switch (kind) {
            case KIND_LOSS -> new Counts(memberCount - 1, expectedCount, departureCount);
            case KIND_DEPARTURE ->
                new Counts(memberCount - 1, expectedCount - 1, Math.min(departureCount + 1, getMaxDepartureCount()));
            default ->
                kind == FleetEvent.Kind.KIND_JOIN && memberCount < expectedCount
                        ? new Counts(memberCount + 1, expectedCount, departureCount)
                        : new Counts(memberCount + 1, expectedCount + 1, Math.max(0, departureCount - 1));
        };
    }
}
