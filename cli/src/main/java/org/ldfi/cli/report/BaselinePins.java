package org.ldfi.cli.report;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.ldfi.report.PinnedAcceptances;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.compare.Pin;
import org.ldfi.report.compare.StoredAcceptances;
import org.ldfi.report.store.CampaignDirectory;

/**
 * The pins that the parts of a campaign inherit from its baseline. An entry that any part of the baseline has pinned, or has a finding
 * for, must not be pinned to whatever a later part finds.
 */
final class BaselinePins {
    private final List<CampaignDirectory> parts;
    private final Map<String, Pin> storedPins = new TreeMap<>();
    private @Nullable Map<String, Pin> createdPins;

    BaselinePins(List<CampaignDirectory> parts) {
        this.parts = parts;
        parts.forEach(part -> StoredAcceptances.readWithPins(part).pins().forEach(storedPins::putIfAbsent));
    }

    /**
     * Returns the pins for one part, which prefers those of its own baseline.
     *
     * @param lockedPins those of the lock file, whose entries need no other
     */
    Map<String, Pin> collectPins(
            @Nullable CampaignDirectory ownBaseline, List<Acceptance> acceptances, Map<String, Pin> lockedPins) {
        Map<String, Pin> pins = new TreeMap<>(storedPins);
        if (ownBaseline != null) {
            pins.putAll(StoredAcceptances.readWithPins(ownBaseline).pins());
        }
        if (ownBaseline != null && needsPin(acceptances, pins, lockedPins)) {
            createPins(ownBaseline, acceptances).forEach(pins::putIfAbsent);
        }
        if (parts.size() > (ownBaseline == null ? 0 : 1) && needsPin(acceptances, pins, lockedPins)) {
            getCreatedPins(acceptances).forEach(pins::putIfAbsent);
        }
        return pins;
    }

    private static boolean needsPin(List<Acceptance> acceptances, Map<String, Pin> pins, Map<String, Pin> lockedPins) {
        return acceptances.stream()
                .map(Acceptance::id)
                .anyMatch(id -> !pins.containsKey(id) && !lockedPins.containsKey(id));
    }

    private synchronized Map<String, Pin> getCreatedPins(List<Acceptance> acceptances) {
        if (createdPins == null) {
            Map<String, Pin> pins = new TreeMap<>();
            parts.forEach(
                    part -> createPins(part, acceptances).forEach((id, pin) -> pins.merge(id, pin, Pin::mergePin)));
            createdPins = pins;
        }
        return createdPins;
    }

    private static Map<String, Pin> createPins(CampaignDirectory part, List<Acceptance> acceptances) {
        return part.hasResult() ? PinnedAcceptances.createPins(DirectoryProfiles.open(part), acceptances) : Map.of();
    }
}
