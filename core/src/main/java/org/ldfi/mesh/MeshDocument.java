package org.ldfi.mesh;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.InputException;
import org.ldfi.model.NearestName;
import org.ldfi.model.ScopeLimit;

/**
 * The content of a mesh file.
 *
 * @param flows one mesh for each flow; never empty. They differ only in flow, entry, expectation and requests
 */
public record MeshDocument(List<Mesh> flows, List<CampaignScope> scopes) {
    public MeshDocument {
        flows = List.copyOf(flows);
        scopes = List.copyOf(scopes);
    }

    /** Returns the names of the flows, which are none if the file has a top-level entry. */
    public List<String> listFlowNames() {
        return flows.stream()
                .map(Mesh::flow)
                .filter(Objects::nonNull)
                .map(Mesh.Flow::name)
                .toList();
    }

    /**
     * Returns the flow {@code flowName}, or the only flow if that is null.
     *
     * @throws InputException if there is no such flow
     */
    public Mesh selectFlow(@Nullable String flowName) {
        List<String> names = listFlowNames();
        if (flowName == null) {
            if (flows.size() > 1) {
                throw new InputException(
                        "the mesh has the flows " + names + ", and this command runs only one; select it with --flow");
            }
            return flows.get(0);
        }
        if (!names.contains(flowName)) {
            throw new InputException(
                    "--flow: the mesh has no flow '" + flowName + "'" + NearestName.formatHint(flowName, names));
        }
        return flows.get(names.indexOf(flowName));
    }

    /**
     * Returns the scopes of a command on {@code selectedFlows}; never none.
     *
     * @param scopeName null for all scopes of those flows or, if {@code overrides} sets any value, for none of the file's
     * @param overrides the values on the command line
     * @throws InputException if there is no such scope
     */
    public List<CampaignScope> selectScopes(
            List<Mesh> selectedFlows, @Nullable String scopeName, CampaignScope overrides) {
        if (scopeName == null && (scopes.isEmpty() || !overrides.equals(CampaignScope.DEFAULT))) {
            return List.of(overrides);
        }
        List<CampaignScope> candidates = scopes.stream()
                .filter(scope -> selectedFlows.stream().anyMatch(scope::includesFlow))
                .toList();
        List<String> names = candidates.stream().map(CampaignScope::name).toList();
        if (scopeName == null) {
            if (candidates.isEmpty()) {
                throw new InputException(
                        "no scope of the mesh lists the flow; define one with options such as --max-faults");
            }
            return candidates;
        }
        if (!names.contains(scopeName)) {
            throw new InputException("--scope: the " + (selectedFlows.size() > 1 ? "mesh" : "flow") + " has no scope '"
                    + scopeName + "'" + NearestName.formatHint(scopeName, names));
        }
        return List.of(candidates.get(names.indexOf(scopeName)).withOverrides(overrides));
    }

    /** Returns what the file has and a campaign of {@code testedParts} does not test. */
    public List<ScopeLimit> listLimits(List<CampaignPart> testedParts) {
        List<String> testedNames =
                testedParts.stream().map(CampaignPart::getFlowName).distinct().toList();
        List<Mesh> testedFlows = testedNames.stream().map(this::selectFlow).toList();
        List<ScopeLimit> limits = new ArrayList<>();
        addLimit(
                limits,
                "untested-flows",
                "the flows ",
                listFlowNames().stream()
                        .filter(name -> !testedNames.contains(name))
                        .toList());
        addLimit(
                limits,
                "untested-scopes",
                "the scopes ",
                scopes.stream()
                        .filter(scope -> !isCovered(scope, testedFlows, testedParts))
                        .map(CampaignScope::name)
                        .toList());
        addLimit(
                limits,
                "critical-services",
                "a failure of the entry under a service-wide fault of the critical services ",
                testedParts.stream()
                        .flatMap(part -> part.mesh().listCriticalServices().stream())
                        .distinct()
                        .sorted()
                        .toList());
        return limits;
    }

    /** Returns the limit that the pruned meshes of a campaign's parts cannot state. */
    public List<ScopeLimit> listUncalledEndpointLimits() {
        List<ScopeLimit> limits = new ArrayList<>();
        addLimit(
                limits,
                "uncalled-endpoints",
                "the steps of the endpoints that no flow calls: ",
                MeshPruner.listUncalledEndpoints(this));
        return limits;
    }

    private boolean isCovered(CampaignScope scope, List<Mesh> testedFlows, List<CampaignPart> testedParts) {
        try {
            List<CampaignPart> parts = new PartSelection(this, testedFlows, List.of(scope)).listParts();
            return !parts.isEmpty()
                    && parts.stream()
                            .allMatch(part -> testedParts.stream().anyMatch(tested -> tested.coversPart(part)));
        } catch (InputException exception) {
            // The scope has no valid parts in these flows, so none was tested.
            return false;
        }
    }

    private static void addLimit(List<ScopeLimit> limits, String kind, String messagePrefix, List<String> names) {
        if (!names.isEmpty()) {
            limits.add(new ScopeLimit(kind, String.join(",", names), messagePrefix + String.join(", ", names)));
        }
    }
}
