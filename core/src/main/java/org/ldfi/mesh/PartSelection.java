package org.ldfi.mesh;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.InputException;

/** The flows and scopes of {@code document} that a command selects. */
public record PartSelection(MeshDocument document, List<Mesh> flows, List<CampaignScope> scopes) {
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
        return new PartSelection(document, flows, document.selectScopes(flows, scopeName, overrides));
    }

    /** Returns whether the campaign is divided into parts. The number of faults that a glob matches does not decide that. */
    public boolean isDivided() {
        String given = scopes.get(0).given();
        return flows.size() > 1 || scopes.size() > 1 || (given != null && given.contains("*"));
    }

    /**
     * Returns the parts, those with the smallest fault sets first.
     *
     * @throws InputException if there is no part or too many, or a scope's {@code given} matches a fault in no flow of the file
     */
    public List<CampaignPart> listParts() {
        List<CampaignPart> parts = new ArrayList<>();
        InputException mismatch = null;
        for (CampaignScope scope : scopes) {
            int previousCount = parts.size();
            InputException scopeMismatch = null;
            for (Mesh flow : flows.stream().filter(scope::includesFlow).toList()) {
                try {
                    parts.addAll(CampaignPart.listParts(flow, scope));
                } catch (InputException exception) {
                    scopeMismatch = exception;
                }
                if (parts.size() > MAX_PART_COUNT) {
                    throw new InputException("the flows, scopes and given faults make more than " + MAX_PART_COUNT
                            + " parts, which is the limit; narrow the campaign with --flow, --scope or --given");
                }
            }
            if (scopeMismatch != null && parts.size() == previousCount) {
                if (document.flows().stream().noneMatch(flow -> hasParts(flow, scope))) {
                    throw scopeMismatch;
                }
                mismatch = scopeMismatch;
            }
        }
        if (mismatch != null && parts.isEmpty()) {
            throw new InputException(
                    "the given fault concerns only flows that are not selected; in the selected one, "
                            + mismatch.getMessage(),
                    mismatch);
        }
        parts.sort(Comparator.comparingInt(CampaignPart::maxFaults));
        return parts;
    }

    private static boolean hasParts(Mesh flow, CampaignScope scope) {
        try {
            return scope.includesFlow(flow)
                    && !CampaignPart.listParts(flow, scope).isEmpty();
        } catch (InputException exception) {
            return false;
        }
    }
}
