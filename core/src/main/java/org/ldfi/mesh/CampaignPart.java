package org.ldfi.mesh;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.service.CompiledMesh;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;

/**
 * One search of a campaign: a flow in a scope, under at most one given fault.
 *
 * @param scopeName empty if the command line defines the scope
 */
public record CampaignPart(Mesh mesh, String scopeName, FaultFilter filter, int maxFaults, int maxCrashes) {
    /**
     * Returns the parts of {@code flow} in {@code scope}. Their mesh has only what the flow can call.
     *
     * @throws InputException if the scope's {@code given} matches no fault of that mesh
     */
    static List<CampaignPart> listParts(Mesh flow, CampaignScope scope) {
        Mesh mesh = MeshPruner.removeUncalledEndpoints(flow);
        FaultFilter filter = scope.createFilter(flow.getOfferedKinds());
        List<FaultKind> kinds = filter.kinds().stream()
                .filter(mesh.getOfferedKinds().kinds()::contains)
                .toList();
        List<FaultSet> givenSets = scope.given() == null
                ? List.of(FaultSet.EMPTY)
                : new CompiledMesh(mesh)
                        .matchGivenFaults(scope.given()).stream()
                                .map(FaultSet::of)
                                .toList();
        return givenSets.stream()
                .map(given -> new CampaignPart(
                        mesh,
                        scope.name(),
                        new FaultFilter(kinds, filter.include(), filter.exclude(), given.getIds()),
                        scope.resolveMaxFaults(),
                        scope.resolveMaxCrashes()))
                .toList();
    }

    /** Returns null if the file has a top-level entry. */
    public @Nullable String getFlowName() {
        return mesh.flow() == null ? null : mesh.flow().name();
    }

    /** Returns whether this part has every fault set of {@code other}. */
    boolean coversPart(CampaignPart other) {
        return Objects.equals(getFlowName(), other.getFlowName())
                && filter.given().equals(other.filter.given())
                && maxFaults >= other.maxFaults
                && maxCrashes >= other.maxCrashes
                && filter.kinds().containsAll(other.filter.kinds())
                && (filter.include().isEmpty() || filter.include().equals(other.filter.include()))
                && other.filter.exclude().containsAll(filter.exclude());
    }
}
