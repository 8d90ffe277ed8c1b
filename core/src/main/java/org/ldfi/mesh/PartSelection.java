package org.ldfi.mesh;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.InputException;

/** The flows and scopes of a mesh file that a command selects. */
public record PartSelection(List<Mesh> flows, List<CampaignScope> scopes) {
    private static final int MAX_PART_COUNT = 1_000;

    /**
     * Selects the flow {@code flowName} and the scope {@code scopeName}, or all of them for null.
     *
     * @param overrides the values on the command line. Without {@code scopeName}, they replace the file's scopes
     * @throws InputException if a name is unknown, or no selected scope applies to a selected flow
     */
    public static PartSelection select(
            MeshDocument document, @Nullable String flowName, @Nullable String scopeName, CampaignScope overrides) {
        List<Mesh> flows = flowName == null ? document.flows() : List.of(document.selectFlow(flowName));
        return new PartSelection(flows, document.selectScopes(flows, scopeName, overrides));
    }

    /** Returns whether the campaign is divided into parts. The number of faults that a glob matches does not decide that. */
    public boolean isDivided() {
        String given = scopes.get(0).given();
        return flows.size() > 1 || scopes.size() > 1 || (given != null && given.contains("*"));
    }

    /**
     * Returns the parts, those with the smallest fault sets first.
     *
     * @throws InputException if a scope's {@code given} matches a fault in none of its flows
     */
    public List<CampaignPart> listParts() {
        List<CampaignPart> parts = new ArrayList<>();
        for (CampaignScope scope : scopes) {
            int previousCount = parts.size();
            InputException mismatch = null;
            for (Mesh flow : flows.stream().filter(scope::includesFlow).toList()) {
                try {
                    parts.addAll(CampaignPart.listParts(flow, scope));
                } catch (InputException exception) {
                    mismatch = exception;
                }
            }
            if (mismatch != null && parts.size() == previousCount) {
                throw mismatch;
            }
        }
        if (parts.size() > MAX_PART_COUNT) {
            throw new InputException(
                    "the flows, scopes and given faults make " + parts.size() + " parts; expected at most "
                            + MAX_PART_COUNT + "; narrow the campaign with --flow, --scope or --given");
        }
        parts.sort(Comparator.comparingInt(CampaignPart::maxFaults));
        return parts;
    }
}
