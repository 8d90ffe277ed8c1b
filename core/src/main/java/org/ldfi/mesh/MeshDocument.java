package org.ldfi.mesh;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultFilter;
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
                        "the mesh has the flows " + names + ", and a command runs only one; select it with --flow");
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
     * Returns the scope of a command on the flow {@code mesh}.
     *
     * @param scopeName null for the flow's only scope or, if {@code overrides} sets any value, for none of the file's
     * @param overrides the values on the command line
     * @throws InputException if there is no such scope
     */
    public CampaignScope selectScope(Mesh mesh, @Nullable String scopeName, CampaignScope overrides) {
        if (scopeName == null && (scopes.isEmpty() || !overrides.equals(CampaignScope.DEFAULT))) {
            return overrides;
        }
        List<CampaignScope> candidates =
                scopes.stream().filter(scope -> scope.includesFlow(mesh)).toList();
        List<String> names = candidates.stream().map(CampaignScope::name).toList();
        if (scopeName == null) {
            if (candidates.size() != 1) {
                throw new InputException(
                        "the flow has the scopes " + names
                                + ", and a command runs exactly one; select it with --scope, or define it with options such as --max-faults");
            }
            return candidates.get(0);
        }
        if (!names.contains(scopeName)) {
            throw new InputException(
                    "--scope: the flow has no scope '" + scopeName + "'" + NearestName.formatHint(scopeName, names));
        }
        return candidates.get(names.indexOf(scopeName)).withOverrides(overrides);
    }

    /** Returns the parts of the file that a campaign on the flow {@code mesh} with these options does not test. */
    public List<ScopeLimit> listLimits(Mesh mesh, FaultFilter filter, int maxFaults, int maxCrashes) {
        List<ScopeLimit> limits = new ArrayList<>();
        Mesh.Flow flow = mesh.flow();
        addLimit(
                limits,
                "untested-flows",
                "the flows ",
                listFlowNames().stream()
                        .filter(name -> flow != null && !name.equals(flow.name()))
                        .toList());
        addLimit(
                limits,
                "untested-scopes",
                "the scopes ",
                scopes.stream()
                        .filter(scope -> !scope.isCoveredBy(mesh, filter, maxFaults, maxCrashes))
                        .map(CampaignScope::name)
                        .toList());
        addLimit(
                limits,
                "critical-services",
                "a failure of the entry under a service-wide fault of the critical services ",
                mesh.listCriticalServices());
        return limits;
    }

    private static void addLimit(List<ScopeLimit> limits, String kind, String messagePrefix, List<String> names) {
        if (!names.isEmpty()) {
            limits.add(new ScopeLimit(kind, String.join(",", names), messagePrefix + String.join(", ", names)));
        }
    }
}
