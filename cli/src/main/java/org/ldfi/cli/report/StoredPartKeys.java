package org.ldfi.cli.report;

import java.nio.file.Path;
import java.util.Optional;
import org.ldfi.mesh.Mesh;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.report.store.PartKey;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.report.store.PartsManifest;

/** Reads the key of a part's directory, also if a release before 0.7.0 has written it without one. */
public final class StoredPartKeys {
    private StoredPartKeys() {}

    public static PartKey readKey(CampaignDirectory directory) {
        CampaignManifest manifest = directory.readManifest();
        return Optional.ofNullable(manifest.part())
                .or(() -> findListedKey(directory.getPath().toAbsolutePath().normalize()))
                .orElseGet(() -> {
                    Mesh.Flow flow = PartBaselines.findFlow(manifest);
                    return new PartKey(
                            flow == null ? null : flow.name(),
                            "",
                            manifest.options().filter().given());
                });
    }

    private static Optional<PartKey> findListedKey(Path partPath) {
        return Optional.ofNullable(partPath.getParent())
                .map(Path::getParent)
                .flatMap(PartsDirectory::find)
                .flatMap(whole -> whole.manifest().parts().stream()
                        .filter(part -> whole.resolvePart(part).equals(partPath))
                        .findFirst())
                .map(PartsManifest.Part::toKey);
    }
}
