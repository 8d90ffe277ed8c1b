package org.ldfi.cli.mesh;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.Subcommand;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.generator.CompanyGenerator;
import org.ldfi.mesh.generator.CounterMeshGenerator;
import org.ldfi.mesh.generator.HostileMeshGenerator;
import org.ldfi.mesh.generator.MeshPattern;
import org.ldfi.mesh.generator.RealisticMeshGenerator;
import org.ldfi.mesh.generator.RealisticMeshOptions;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.InputException;
import org.ldfi.model.NearestName;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "generate", description = "Print a random mesh file with resilience patterns and planted defects.")
final class GenerateCommand extends Subcommand {
    private static final String NO_PATTERN = "none";
    private static final int REQUESTS_PER_FLOW = 2_000;

    @Option(names = "--seed", paramLabel = "S", description = "Equal options give an equal mesh. Default: 1.")
    private long seed = 1;

    @Option(
            names = "--shape",
            paramLabel = "SHAPE",
            description = "balanced (default), hot (three services get most calls), wide (fan-out 90) or deep (25"
                    + " nested calls).")
    private RealisticMeshOptions.Shape shape = RealisticMeshOptions.Shape.BALANCED;

    @Option(names = "--services", paramLabel = "N", description = "The number of services. Default: 180.")
    private int serviceCount = 180;

    @Option(
            names = "--points",
            paramLabel = "N",
            description = "The approximate number of injection points of the first request. Default: 5000.")
    private int pointCount = 5_000;

    @Option(
            names = "--request-count",
            paramLabel = "N",
            description = "The number of sampled requests. Default: 2000 for each flow, up to 100000.")
    private @Nullable Integer requestCount;

    @Option(
            names = "--flows",
            paramLabel = "N",
            description = "Print a mesh of version 2 with N flows, three zones, owners and scopes.")
    private @Nullable Integer flowCount;

    @Option(
            names = "--defects",
            paramLabel = "N",
            description = "The number of defects, from 0 to 7. With 0, no three faults fail. Default: 7.")
    private int defectCount = RealisticMeshOptions.MAX_DEFECT_COUNT;

    @Option(
            names = "--patterns",
            paramLabel = "PATTERN",
            split = ",",
            completionCandidates = PatternLabels.class,
            description =
                    "The resilience patterns: none, or any of ${COMPLETION-CANDIDATES}. Default: a random mixture.")
    private @Nullable List<String> patternLabels;

    @Option(names = "--fragile", description = "Use budgets, breakers and joins that three faults can exhaust.")
    private boolean isFragile;

    @Option(
            names = "--hostile",
            description = "Print instead the small mesh that the differential tests use for --seed.")
    private boolean isHostile;

    @Option(names = "--races", description = "With --hostile: add hedged calls and quorums.")
    private boolean hasRaces;

    @Option(
            names = "--counters",
            description =
                    "Print instead the small mesh, heavy in counters, that the differential tests use for --seed.")
    private boolean isCounterHeavy;

    @Override
    public Integer call() {
        if (isCounterHeavy && isHostile) {
            throw new InputException("--counters and --hostile select different generators; give only one");
        }
        if (flowCount != null) {
            getOut().print(formatCompany(flowCount));
            return ExitCode.OK;
        }
        getOut().print(isCounterHeavy || isHostile ? MeshFile.formatYaml(generateSmallMesh()) : formatRealisticMesh());
        return ExitCode.OK;
    }

    private Mesh generateSmallMesh() {
        return isHostile ? HostileMeshGenerator.generateMesh(seed, hasRaces) : CounterMeshGenerator.generateMesh(seed);
    }

    private RealisticMeshOptions createOptions(int flows) {
        int defaultRequestCount =
                (int) Math.min(RealisticMeshOptions.MAX_REQUEST_COUNT, REQUESTS_PER_FLOW * Math.max(1L, flows));
        return shape.createOptions(
                serviceCount, pointCount, requestCount == null ? defaultRequestCount : requestCount, defectCount);
    }

    private String formatCompany(int flows) {
        if (isCounterHeavy
                || isHostile
                || isFragile
                || patternLabels != null
                || shape != RealisticMeshOptions.Shape.BALANCED) {
            throw new InputException(
                    "--flows goes only with --seed, --services, --points, --request-count and --defects");
        }
        return MeshFile.formatYaml(CompanyGenerator.generateDocument(seed, flows, createOptions(flows)));
    }

    private String formatRealisticMesh() {
        RealisticMeshOptions options = createOptions(1)
                .withPatterns(patternLabels == null ? null : parsePatterns(patternLabels))
                .withFragility(isFragile);
        RealisticMeshGenerator.GeneratedMesh generated = RealisticMeshGenerator.generateWithPatterns(seed, options);
        String labels = generated.patterns().stream().map(MeshPattern::getLabel).collect(Collectors.joining(","));
        return "# Patterns: " + (labels.isEmpty() ? NO_PATTERN : labels) + "\n" + MeshFile.formatYaml(generated.mesh());
    }

    private static Set<MeshPattern> parsePatterns(List<String> labels) {
        List<String> knownLabels = PatternLabels.getLabels();
        Set<MeshPattern> patterns = EnumSet.noneOf(MeshPattern.class);
        for (String label : labels) {
            if (knownLabels.contains(label)) {
                patterns.add(MeshPattern.values()[knownLabels.indexOf(label)]);
            } else if (!label.equals(NO_PATTERN)) {
                throw new InputException(
                        "--patterns: unknown pattern '" + label + "'" + NearestName.formatHint(label, knownLabels));
            }
        }
        return patterns;
    }

    /** The values of {@code --patterns}, for the help text and for shell completion. */
    static final class PatternLabels implements Iterable<String> {
        static List<String> getLabels() {
            return Arrays.stream(MeshPattern.values())
                    .map(MeshPattern::getLabel)
                    .toList();
        }

        @Override
        public Iterator<String> iterator() {
            return getLabels().iterator();
        }
    }
}
