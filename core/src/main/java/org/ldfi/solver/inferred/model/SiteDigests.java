package org.ldfi.solver.inferred.model;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.ldfi.lineage.SpanNames;

/**
 * Digests of the whole behaviour of sites, with their routing and their callees. Inputs are left out, so handlers that behave
 * alike under different inputs have equal digests. An instance is valid until a model changes, and is thread-safe.
 */
public final class SiteDigests {
    private final Map<Site, Long> digests = new ConcurrentHashMap<>();

    public long getDigest(Site site) {
        Long known = digests.get(site);
        if (known == null) {
            known = computeDigest(site);
            digests.put(site, known);
        }
        return known;
    }

    private long computeDigest(Site site) {
        HandlerModel model = site.getModel();
        long digest = Digests.mixString(
                0,
                site.getInstancesByAttempt() + " " + model.getAccesses()
                        + site.getHandler().getFinalCheck());
        digest = Digests.mixString(digest, site.getHandler().findNormalValue() + " " + model.getResult());
        digest = Digests.mixString(
                digest,
                site.getCallee() == null
                        ? ""
                        : SpanNames.getServiceName(site.getCallee().instance()));

        for (Node node : model.getNodes()) {
            digest = Digests.mixLong(Digests.mixLong(digest, node.from()), node.to());
            if (node instanceof Node.Pair pair) {
                digest = Digests.mixLong(digest, pair.isParallel() ? -1 : -2);
            } else if (node instanceof Node.Deadline deadline) {
                digest = Digests.mixLong(digest, deadline.timeoutMs());
            }
        }
        for (Step step : model.getSteps()) {
            digest = Digests.mixString(digest, step.name() + " " + step.timeoutMs() + " " + step.latencyMs());
            for (Decision.Case each : step.decision().cases()) {
                digest = Digests.mixString(digest, each.rules().toString());
            }
            for (Decision.Action action : step.decision().streamActions().toList()) {
                Site child = site.findChild(step.callName(), action.subject());
                digest = Digests.mixLong(
                        Digests.mixLong(digest, action.delayMs()), child == null ? 0 : getDigest(child));
            }
        }
        return digest;
    }
}
