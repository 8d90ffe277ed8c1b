package org.ldfi.report.compare;

import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.report.store.StoreJson;
import tools.jackson.databind.JsonNode;

/**
 * The options that an experiment's result depends on, besides its seed, request and faults.
 *
 * @param flow null if the target has no named flow
 * @param serviceDelayMs the value of {@code --service-delay}, if the command had one
 */
public record RunSettings(@Nullable String flow, @Nullable Long serviceDelayMs) {
    /** The specification of a mesh has both, also in the directories of earlier releases. */
    static RunSettings read(CampaignManifest manifest) {
        JsonNode spec = StoreJson.MAPPER.readTree(manifest.targetSpec());
        JsonNode delayMs = spec.findPath("serviceDelayMs");
        return new RunSettings(
                manifest.part() == null
                        ? spec.findPath("flow").stringValueOpt().orElse(null)
                        : manifest.part().flow(),
                delayMs.isIntegralNumber() ? delayMs.asLong() : null);
    }

    /** Returns why a campaign with {@code other} cannot run {@code faults} as one with these settings did, as a clause. */
    Optional<String> findMismatch(RunSettings other, FaultSet faults) {
        if (flow != null && other.flow != null && !flow.equals(other.flow)) {
            return Optional.of("the finding is of the flow " + flow);
        }
        return Objects.equals(serviceDelayMs, other.serviceDelayMs)
                        || faults.collectSubjects(FaultKind.SERVICE_DELAY).isEmpty()
                ? Optional.empty()
                : Optional.of("the finding needs "
                        + (serviceDelayMs == null ? "no --service-delay" : "--service-delay " + serviceDelayMs + "ms"));
    }
}
