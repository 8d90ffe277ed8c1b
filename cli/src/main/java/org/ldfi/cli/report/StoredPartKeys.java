package org.ldfi.cli.report;

import java.nio.file.Path;
import java.util.Optional;
import org.ldfi.mesh.Mesh;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.report.store.PartKey;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.report.store.PartsManifest;
import org.ldfi.targets.TargetSpec;

/** Reads the key of a part's directory, also if a release before 0.7.0 has written it without one. */
public final class StoredPartKeys {
    private StoredPartKeys() {}

    public static PartKey readKey(CampaignDirectory directory) {
        return readKey(directory.getPath(), directory.readManifest());
    }

    /** @param manifest that of the part in {@code path}, which need not exist yet */
    public static PartKey readKey(Path path, CampaignManifest manifest) {
        return Optional.ofNullable(manifest.part())
                .or(() -> PartsDirectory.findParent(path)
                        .flatMap(whole -> whole.findPart(path))
                        .map(PartsManifest.Part::toKey))
                .orElseGet(() -> {
                    Mesh.Flow flow = findMesh(manifest)
                            .map(mesh -> mesh.parseMesh().flow())
                            .orElse(null);
                    return new PartKey(
                            flow == null ? null : flow.name(),
                            "",
                            manifest.options().filter().given());
                });
    }

    /** Returns the mesh with structured evidence that {@code manifest} pins, if that is its target. */
    public static Optional<TargetSpec.MeshText> findMesh(CampaignManifest manifest) {
        return !manifest.targetSpec().isEmpty()
                        && TargetSpec.fromJson(manifest.targetSpec()) instanceof TargetSpec.MeshText mesh
                ? Optional.of(mesh)
                : Optional.empty();
    }
}
