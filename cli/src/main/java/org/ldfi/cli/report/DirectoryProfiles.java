package org.ldfi.cli.report;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.ldfi.mesh.Condition;
import org.ldfi.mesh.Mesh;
import org.ldfi.report.compare.CampaignProfiles;
import org.ldfi.report.compare.TargetFacts;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.PartKey;
import org.ldfi.report.trace.TraceSource;
import org.ldfi.targets.TargetSpec;

/** Opens the profiles of an output directory, with the facts of the target that it pins. It runs no command. */
final class DirectoryProfiles {
    private DirectoryProfiles() {}

    static CampaignProfiles open(CampaignDirectory directory) {
        return new CampaignProfiles(directory, () -> readFacts(directory));
    }

    private static TargetFacts readFacts(CampaignDirectory directory) {
        PartKey part = StoredPartKeys.readKey(directory);
        Optional<TargetSpec> spec = TargetModels.readSpec(directory);
        Optional<Mesh> mesh = spec.flatMap(TargetModels::findMesh);
        if (spec.isEmpty() || mesh.isEmpty()) {
            return new TargetFacts(part, List.of(), Map.of(), null);
        }
        Map<String, Set<String>> testedValues = new HashMap<>();
        mesh.get().visitSteps(step -> {
            if (step.when() instanceof Condition.AttributeIn condition) {
                testedValues
                        .computeIfAbsent(condition.attribute(), name -> new HashSet<>())
                        .addAll(condition.values());
            }
        });
        return new TargetFacts(
                part,
                MeshCalls.listCalls(
                        spec.get(), directory.readManifest().options().requests()),
                testedValues,
                new TargetFacts.Emulator() {
                    @Override
                    public <T> T useSource(Function<TraceSource, T> action) {
                        return DirectoryTraces.useSource(directory, spec.get(), action);
                    }
                });
    }
}
