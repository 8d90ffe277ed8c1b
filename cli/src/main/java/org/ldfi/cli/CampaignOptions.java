package org.ldfi.cli;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.mesh.CampaignScope;
import org.ldfi.mesh.MeshPruner;
import org.ldfi.mesh.PartSelection;
import org.ldfi.mesh.service.CompiledMesh;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.model.NearestName;
import org.ldfi.model.OfferedKinds;
import org.ldfi.model.Request;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;
import picocli.CommandLine.Option;

/** The options that define a campaign, apart from its target and requests. */
final class CampaignOptions {
    /** One solver job draws all the audited sets, and holds them in its answer. */
    private static final int MAX_AUDIT_COUNT = 1_000_000;

    private static final int DEFAULT_AUDIT_COUNT = 100;
    private static final int MIN_PART_AUDIT_COUNT = 10;
    private static final long AUDIT_BUDGET_MS = 60_000;

    private static final int MAX_WORKER_COUNT = 4096;

    @Option(names = "--max-faults", paramLabel = "K", description = "The most faults in one set. Default: 3.")
    private @Nullable Integer maxFaults;

    @Option(names = "--max-crashes", paramLabel = "N", description = "The most crashes in one set. Default: K.")
    private @Nullable Integer maxCrashes;

    @Option(
            names = "--seed",
            paramLabel = "S",
            split = ",",
            description =
                    "A routing seed; repeatable. The verdict holds for the listed seeds. Default: 1, or 0,1 for a mesh of version 2.")
    private @Nullable List<Long> seeds;

    @Option(
            names = "--fault-kinds",
            paramLabel = "KIND",
            split = ",",
            description =
                    "The kinds of fault to inject, 'default' or 'all'. Default: crash,drop-request,drop-response;"
                            + " for services also crash-during,error,crash-mid-response; with zones or hosts also their outages.")
    private @Nullable List<String> faultKinds;

    @Option(
            names = "--include",
            paramLabel = "GLOB",
            description = "Inject only faults whose id matches; * matches anything. Repeatable.")
    private List<String> include = List.of();

    @Option(names = "--exclude", paramLabel = "GLOB", description = "Inject no fault whose id matches. Repeatable.")
    private List<String> exclude = List.of();

    @Option(
            names = "--scope",
            paramLabel = "NAME",
            description = "One of MESH's scopes. Default: all of them, unless options define the scope.")
    private @Nullable String scopeName;

    @Option(
            names = "--given",
            paramLabel = "GLOB",
            description = "Repeat the search with each matching fault of MESH always on, and not counted.")
    private @Nullable String givenGlob;

    @Option(
            names = "--class-by",
            paramLabel = "ATTRIBUTE",
            split = ",",
            description = "Promise that only these request attributes affect a run.")
    private List<String> classBy = List.of();

    @Option(
            names = "--search",
            paramLabel = "guarded|inferred|whole-run",
            description =
                    "whole-run relies on determinism alone, and costs far more. inferred learns lineage from the probes of a target that declares promises. Default: guarded if the evidence is structured, and otherwise the cheaper of the others.")
    private SearchOptions.Mode mode = SearchOptions.Mode.GUARDED;

    @Option(
            names = "--pack",
            paramLabel = "auto|on|off",
            description =
                    "Gather lineage for many candidates in one run. Default: auto, if the workers are few and the target is slow or runs probes.")
    private SearchOptions.Packing packing = SearchOptions.Packing.AUTO;

    @Option(
            names = "--no-probes",
            description = "Only inject faults, even if the target can run its handlers in isolation.")
    private boolean avoidsProbes;

    @Option(
            names = "--confirm",
            paramLabel = "N|all",
            converter = Converters.CountOrAll.class,
            description = "Fault sets to run for each finding. Default: 1.")
    private int confirmCount = 1;

    @Option(
            names = "--audit",
            paramLabel = "N",
            description =
                    "Derived sets to run and compare with their derivation before a verdict. Default: 100, shared by the parts of a flow;"
                            + " for a quick target command, every set if that takes under a minute, and otherwise 10s of them.")
    private @Nullable Integer explicitAuditCount;

    @Option(names = "--max-experiments", paramLabel = "N", description = "Stop, incomplete, after N experiments.")
    private @Nullable Long maxExperiments;

    @Option(names = "--max-duration", paramLabel = "D", description = "Stop, incomplete, after D, such as 8h.")
    private @Nullable Duration maxDuration;

    @Option(
            names = "--experiment-delay",
            paramLabel = "D",
            description = "Hold a worker for D plus the virtual time of each experiment, as a slow target would."
                    + " Below 36s, the virtual time counts in proportion.")
    private Duration experimentDelay = Duration.ZERO;

    @Option(names = "--workers", paramLabel = "N", description = "Embedded workers. Default: the processor count.")
    private @Nullable Integer workerCount;

    /** Returns the number of embedded workers, within the limit of the system under test. */
    int getWorkerCount(TargetFactory factory) {
        int count = workerCount == null
                ? factory.getMaxConcurrency().orElse(Runtime.getRuntime().availableProcessors())
                : (int) checkRange("--workers", workerCount, 1, MAX_WORKER_COUNT);
        return Math.min(count, factory.getMaxConcurrency().orElse(count));
    }

    boolean hasExplicitSeeds() {
        return seeds != null;
    }

    Duration getExperimentDelay() {
        return experimentDelay;
    }

    /** Returns the flows and scopes that the options select in the file {@code mesh}. */
    PartSelection selectParts(TargetSpec.MeshText mesh) {
        return PartSelection.select(mesh.parseDocument(), mesh.flow(), scopeName, readOverrides());
    }

    private CampaignScope readOverrides() {
        if (faultKinds != null && faultKinds.isEmpty()) {
            throw new InputException("--fault-kinds has no value");
        }
        return new CampaignScope(
                "",
                maxFaults == null
                        ? null
                        : (int) checkRange("--max-faults", maxFaults, 0, CampaignScope.MAX_FAULT_COUNT),
                maxCrashes == null ? null : (int) checkRange("--max-crashes", maxCrashes, 0, Integer.MAX_VALUE),
                faultKinds == null ? List.of() : faultKinds,
                include,
                exclude,
                givenGlob,
                List.of());
    }

    /** Returns the one scope that the options select in the file of {@code spec}, or define themselves. */
    CampaignScope selectScope(@Nullable TargetSpec spec) {
        CampaignScope overrides = readOverrides();
        if (spec instanceof TargetSpec.MeshText mesh) {
            List<CampaignScope> scopes =
                    mesh.parseDocument().selectScopes(List.of(mesh.parseMesh()), scopeName, overrides);
            if (scopes.size() > 1) {
                throw new InputException(
                        "the flow has the scopes "
                                + scopes.stream().map(CampaignScope::name).toList()
                                + ", and this command runs only one; select it with --scope, or define it with options such as --max-faults");
            }
            return scopes.get(0);
        }
        if (scopeName != null || givenGlob != null) {
            throw new InputException("--scope and --given need a MESH file with structured evidence");
        }
        return overrides;
    }

    /** Returns one set for each given fault, or only the empty set if the scope has none. */
    List<FaultSet> listGivenSets(@Nullable TargetSpec spec) {
        String glob = selectScope(spec).given();
        return glob != null && spec instanceof TargetSpec.MeshText mesh
                ? new CompiledMesh(MeshPruner.removeUncalledEndpoints(mesh.parseMesh()))
                        .matchGivenFaults(glob).stream().map(FaultSet::of).toList()
                : List.of(FaultSet.EMPTY);
    }

    /**
     * Returns the options of a command that searches one flow in one scope.
     *
     * @param spec null for a command that only the workers have registered
     * @param given one of {@link #listGivenSets}, or the empty set if the caller adds the given faults itself
     */
    SearchOptions toSearchOptions(
            @Nullable TargetSpec spec, FaultSet given, List<Request> requests, int searchWorkerCount) {
        CampaignScope scope = selectScope(spec);
        FaultFilter filter = scope.createFilter(spec == null ? OfferedKinds.COMMAND : spec.getOfferedKinds());
        return toSearchOptions(
                spec,
                filter.withGiven(given),
                scope.resolveMaxFaults(),
                scope.resolveMaxCrashes(),
                1,
                requests,
                searchWorkerCount);
    }

    /** @param partCount the parts that share the default audit, because they share their lineage */
    SearchOptions toSearchOptions(
            @Nullable TargetSpec spec,
            FaultFilter filter,
            int scopeMaxFaults,
            int scopeMaxCrashes,
            int partCount,
            List<Request> requests,
            int searchWorkerCount) {
        List<Long> defaultSeeds =
                spec instanceof TargetSpec.MeshText mesh ? mesh.parseMesh().getDefaultSeeds() : List.of(1L);
        checkRange("--confirm", confirmCount, 1, Integer.MAX_VALUE);
        int auditCount = Objects.requireNonNullElse(
                explicitAuditCount, Math.max(MIN_PART_AUDIT_COUNT, DEFAULT_AUDIT_COUNT / partCount));
        checkRange("--audit", auditCount, 0, MAX_AUDIT_COUNT);
        if (seeds != null && seeds.isEmpty()) {
            throw new InputException("--seed has no value");
        }
        checkClassAttributes(requests);
        if (avoidsProbes && mode == SearchOptions.Mode.INFERRED) {
            throw new InputException("--search inferred needs probes; remove --no-probes");
        }
        SearchOptions options = new SearchOptions(
                        scopeMaxFaults,
                        scopeMaxCrashes,
                        seeds == null ? defaultSeeds : seeds.stream().distinct().toList(),
                        requests,
                        filter,
                        mode,
                        packing,
                        confirmCount,
                        auditCount,
                        classBy.stream().distinct().sorted().toList(),
                        List.of(),
                        searchWorkerCount)
                .withAuditBudget(getAuditBudgetMs(spec));
        return avoidsProbes ? options.withoutProbes() : options;
    }

    /** Only the promises of a command can be false. The audit gets at most a quarter of {@code --max-duration}. */
    private long getAuditBudgetMs(@Nullable TargetSpec spec) {
        if (explicitAuditCount != null || !(spec == null || spec instanceof TargetSpec.Command)) {
            return 0;
        }
        return maxDuration == null ? AUDIT_BUDGET_MS : Math.min(AUDIT_BUDGET_MS, getMaxDurationMs() / 4);
    }

    /** Returns a definition that still needs its target and submission key. */
    CampaignDefinition.Builder toDefinition(SearchOptions searchOptions) {
        return CampaignDefinition.newBuilder()
                .setSearchOptions(SolverCodec.encodeOptions(searchOptions))
                .setMaxExperiments(getMaxExperiments())
                .setMaxDurationMs(getMaxDurationMs())
                .setExperimentDelayMs(experimentDelay.toMillis());
    }

    /** Returns the experiment budget, or 0 for none. */
    long getMaxExperiments() {
        return maxExperiments == null ? 0 : checkRange("--max-experiments", maxExperiments, 1, Long.MAX_VALUE);
    }

    /** Returns the time budget, or 0 for none. */
    long getMaxDurationMs() {
        return maxDuration == null ? 0 : checkRange("--max-duration", maxDuration.toMillis(), 1, Long.MAX_VALUE);
    }

    /** A misspelled attribute would put all requests in one class, and hide the bugs of the others. */
    private void checkClassAttributes(List<Request> requests) {
        if (classBy.isEmpty()) {
            return;
        }
        List<String> attributes = requests.stream()
                .flatMap(request -> request.attributes().keySet().stream())
                .distinct()
                .toList();
        for (String attribute : classBy) {
            if (!attributes.contains(attribute)) {
                throw new InputException("--class-by: no request has the attribute '" + attribute + "'"
                        + NearestName.formatHint(attribute, attributes));
            }
        }
    }

    private static long checkRange(String option, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new InputException(option + " is " + value + "; expected "
                    + (value < minimum ? "at least " + minimum : "at most " + maximum));
        }
        return value;
    }
}
