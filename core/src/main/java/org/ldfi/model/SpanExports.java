package org.ldfi.model;

import java.util.List;
import java.util.Map;

/**
 * The spans that a failed telemetry step of a mesh loses. Only ldfi's own interpreter of meshes reports this, and the protocol of target commands
 * has no field for it. So it also shows that the evidence keeps its promises by construction.
 *
 * @param servicesByStep by the name of an export step, those of its services that a telemetry step can call. No cause of a failed export is traced
 *     through another service
 */
public record SpanExports(Map<String, List<String>> servicesByStep) {
    /** No cause is traced through spans that an export can lose. */
    public static final SpanExports NONE = new SpanExports(Map.of());
}
