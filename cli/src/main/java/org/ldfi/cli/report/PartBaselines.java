package org.ldfi.cli.report;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.CampaignPart;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.PartSelection;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.report.store.PartsManifest.Part;
import org.ldfi.targets.TargetSpec;

/** Pairs the parts of a campaign with those of its baseline. Either may be a campaign without parts. */
public final class PartBaselines {
    private record Candidate(Part part, Path path) {}

    private final List<Candidate> candidates = new ArrayList<>();

    /** @param baselinePath null for no baseline */
    public PartBaselines(@Nullable Path baselinePath, List<Part> parts) {
        if (baselinePath == null) {
            return;
        }
        PartsDirectory.find(baselinePath)
                .ifPresentOrElse(
                        baseline -> baseline.manifest()
                                .parts()
                                .forEach(part -> baseline.findResult(part)
                                        .ifPresent(
                                                directory -> candidates.add(new Candidate(part, directory.getPath())))),
                        () -> {
                            Part earlier = describeCampaign(
                                    CampaignDirectory.open(baselinePath).readManifest());
                            candidates.add(new Candidate(
                                    parts.stream()
                                            .filter(part -> hasSameRuns(part, earlier))
                                            .reduce((first, last) -> last)
                                            .orElse(earlier),
                                    baselinePath));
                        });
    }

    /**
     * Returns the baseline of a campaign that {@code selection} does not divide: {@code baselinePath} itself unless that has parts, and
     * null if none of them matches.
     */
    public static @Nullable Path selectBaseline(@Nullable Path baselinePath, PartSelection selection, PrintWriter err) {
        if (baselinePath == null || PartsDirectory.find(baselinePath).isEmpty()) {
            return baselinePath;
        }
        CampaignPart selected = selection.listParts().get(0);
        Part part = new Part(
                "campaign",
                selected.getFlowName(),
                null,
                selected.scopeName(),
                selected.filter().given());
        Optional<Path> path = new PartBaselines(baselinePath, List.of(part)).findBaseline(part);
        err.println(path.map(match -> "The baseline is " + match)
                        .orElse("No part of " + baselinePath + " has this flow and scope, so there is no baseline")
                + ".");
        return path.orElse(null);
    }

    /** Returns the named flow of the mesh that {@code manifest} pins, if it has one. */
    public static Mesh.@Nullable Flow findFlow(CampaignManifest manifest) {
        return !manifest.targetSpec().isEmpty()
                        && TargetSpec.fromJson(manifest.targetSpec()) instanceof TargetSpec.MeshText mesh
                ? mesh.parseMesh().flow()
                : null;
    }

    private static Part describeCampaign(CampaignManifest manifest) {
        Mesh.Flow flow = findFlow(manifest);
        return new Part(
                "baseline",
                flow == null ? null : flow.name(),
                null,
                "",
                manifest.options().filter().given());
    }

    private static boolean hasSameRuns(Part first, Part second) {
        return Objects.equals(first.flow(), second.flow()) && first.given().equals(second.given());
    }

    /** For a scope that the command line defines, the last part matches, which has the largest fault sets. */
    public Optional<Path> findBaseline(Part part) {
        return candidates.stream()
                .filter(candidate -> hasSameRuns(candidate.part(), part))
                .filter(candidate -> part.scope().isEmpty()
                        || part.scope().equals(candidate.part().scope()))
                .reduce((first, last) -> last)
                .map(Candidate::path);
    }

    /** Returns the directories of the baseline that have open findings, and that none of {@code parts} is compared with. */
    public List<Path> listUnpairedDirectories(List<Part> parts) {
        List<Path> pairedPaths =
                parts.stream().flatMap(part -> findBaseline(part).stream()).toList();
        return candidates.stream()
                .map(Candidate::path)
                .filter(path -> !pairedPaths.contains(path))
                .filter(path -> !Comparison.createPending(CampaignDirectory.open(path))
                        .changes()
                        .isEmpty())
                .toList();
    }
}
