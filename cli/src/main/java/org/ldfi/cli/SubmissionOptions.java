package org.ldfi.cli;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.ClusterStatus;
import org.ldfi.campaign.proto.PinnedTarget;
import org.ldfi.cli.report.PartBaselines;
import org.ldfi.cluster.node.CommandAdvertiser;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.PartSelection;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.InputException;
import org.ldfi.model.Request;
import org.ldfi.model.TargetException;
import org.ldfi.report.compare.WarmStart;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.solver.SearchOptions;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The arguments of {@code run} and {@code submit} that become a campaign definition. */
final class SubmissionOptions {
    @Mixin
    private TargetOptions targetOptions;

    @Option(
            names = "--target",
            paramLabel = "NAME",
            description = "Instead of MESH, with --cluster: a target that the cluster's operator has registered.")
    private @Nullable String registeredName;

    @Option(
            names = "--target-version",
            paramLabel = "VERSION",
            description = "The version that the target must report. Workers with another one are left out."
                    + " Default: all workers must report the same one.")
    private String targetVersion = "";

    @Mixin
    private RequestsOption requestsOption;

    @Mixin
    private CampaignOptions campaignOptions;

    @Mixin
    private TenantOptions tenantOptions;

    private RunDeadline deadline = RunDeadline.startClock(0);

    /**
     * A definition with a random submission key.
     *
     * @param probe the fault-free run that was made to check the target, if any
     */
    record Submission(
            CampaignDefinition definition, @Nullable CampaignSize probe) {}

    /** Selects an earlier campaign's experiments that a campaign with {@code options} runs first. */
    @FunctionalInterface
    interface WarmStartReader {
        SearchOptions readWarmStart(SearchOptions options);
    }

    /** Returns the target of an embedded run. */
    TargetSpec readLocalSpec() {
        if (registeredName != null) {
            throw new InputException("--target " + registeredName + " names a registered target, and needs --cluster");
        }
        return deadline.readInput(targetOptions::readSpec);
    }

    TargetFactory createLocalFactory(TargetSpec spec) {
        return deadline.readInput(() -> targetOptions.createFactory(spec));
    }

    int getWorkerCount(TargetFactory factory) {
        return campaignOptions.getWorkerCount(factory);
    }

    /** Refuses a local target that has reported another {@code version} than the expected one. */
    void checkVersion(@Nullable String version) {
        if (version != null && !targetVersion.isEmpty() && !targetVersion.equals(version)) {
            throw new InputException("the target reports version '" + version
                    + "', but --target-version expects version '" + targetVersion + "'");
        }
    }

    /** Starts the clock of {@code --max-duration}, which then limits the reading of the inputs. */
    RunDeadline startClock() {
        deadline = RunDeadline.startClock(campaignOptions.getMaxDurationMs());
        return deadline;
    }

    Submission createSubmission(
            TargetSpec spec, TargetFactory factory, int workerCount, WarmStartReader warmStart, PrintWriter err) {

        SearchOptions options = createOptions(spec, factory.getRequests(), workerCount, warmStart);
        factory.setSampledRequests(options.requests());
        CampaignDefinition definition = attachPartKey(createDefinition(options, pinTarget(spec)), spec);
        return new Submission(definition, probeTarget(spec, factory, options, err));
    }

    private PinnedTarget.Builder pinTarget(TargetSpec spec) {
        if (!targetVersion.isEmpty() && !spec.runsCommands()) {
            throw new InputException(
                    "--target-version needs a target that reports a version; a mesh is pinned by its content");
        }
        return PinnedTarget.newBuilder()
                .setName(spec.describeSource())
                .setSpecification(spec.toJson())
                .setDigest(spec.computeDigest())
                .setIsSelfContained(!spec.runsCommands());
    }

    /** Returns what the options select in a mesh file, if that is the target. */
    Optional<PartSelection> selectParts() {
        return registeredName == null
                ? deadline.readInput(targetOptions::findMesh).map(campaignOptions::selectParts)
                : Optional.empty();
    }

    /** @param statusReader as for {@link #createClusterDefinition}, or null for an embedded campaign */
    PartDefinitions createPartDefinitions(
            PartSelection selection,
            @Nullable Supplier<@Nullable ClusterStatus> statusReader,
            @Nullable Path baselinePath) {
        targetOptions.checkForParts();
        ToIntFunction<TargetFactory> workerCounter = this::getWorkerCount;
        if (statusReader != null) {
            int slotCount = countSlots(statusReader.get());
            workerCounter = factory -> slotCount;
        }
        PartPlan plan = PartPlan.create(
                targetOptions.findMesh().orElseThrow(), selection, campaignOptions, requestsOption, workerCounter);
        PartBaselines baselines = new PartBaselines(
                baselinePath,
                plan.searches().stream().map(PartPlan.Search::part).toList());
        return PartDefinitions.create(
                plan,
                search -> createDefinition(
                        addWarmStart(
                                search.spec(),
                                search.options(),
                                cold -> baselines
                                        .findBaseline(search.part())
                                        .map(path -> WarmStart.addGuesses(CampaignDirectory.open(path), cold))
                                        .orElse(cold)),
                        pinTarget(search.spec())
                                .setName(
                                        plan.sourceName() + " (" + search.part().name() + ")")));
    }

    /** @param statusReader gives null if the cluster is unavailable; the definition must then not be submitted */
    CampaignDefinition createClusterDefinition(
            ClusterConnection cluster,
            Supplier<@Nullable ClusterStatus> statusReader,
            WarmStartReader warmStart,
            PrintWriter err) {
        targetOptions.checkForCluster();
        if (registeredName == null) {
            TargetSpec spec = deadline.readInput(targetOptions::readSpec);
            if (spec.runsCommands()) {
                throw new InputException("a cluster runs no command that a campaign carries; register '"
                        + spec.describeSource() + "' with 'ldfi cluster register-target', then use --target NAME");
            }
            try (TargetFactory factory = spec.createFactory()) {
                return createSubmission(spec, factory, countSlots(statusReader.get()), warmStart, err)
                        .definition();
            }
        }
        if (targetOptions.findSpec() != null) {
            throw new InputException("more than one target is given: --target " + registeredName + " and another");
        }
        PinnedTarget.Builder target = PinnedTarget.newBuilder().setName(registeredName);
        Optional<TargetSpec> spec = cluster.findRegisteredSpec(registeredName);
        ClusterStatus status = statusReader.get();
        // Only a command has the same requests and fault kinds whatever its registration says.
        if (spec.isEmpty() && status != null && !CommandAdvertiser.isAdvertised(status, registeredName)) {
            throw new InputException("target '" + registeredName
                    + "' is not registered in this machine's cluster directory, or as a command on a live worker; register it here, or copy its targets/"
                    + registeredName + ".json from a worker");
        }
        spec.ifPresent(registered -> target.setDigest(registered.computeDigest()));
        List<Request> requests = spec.map(SubmissionOptions::readListedRequests).orElse(List.of(Request.EMPTY));

        return attachPartKey(
                createDefinition(createOptions(spec.orElse(null), requests, countSlots(status), warmStart), target),
                spec.orElse(null));
    }

    private CampaignDefinition attachPartKey(CampaignDefinition definition, @Nullable TargetSpec spec) {
        Mesh.Flow flow =
                spec instanceof TargetSpec.MeshText mesh ? mesh.parseMesh().flow() : null;
        return Manifests.attachPartKey(
                definition,
                flow == null ? null : flow.name(),
                campaignOptions.selectScope(spec).name());
    }

    /** Returns the number of tasks that the cluster is expected to run at once. */
    private static int countSlots(@Nullable ClusterStatus status) {
        return status == null ? 1 : Math.max(1, Math.max(status.getLiveSlotCount(), status.getMinWorkers()));
    }

    /** A registered command lists no requests, and its program need not exist on this machine. */
    private static List<Request> readListedRequests(TargetSpec spec) {
        if (spec instanceof TargetSpec.Command) {
            return List.of(Request.EMPTY);
        }
        try (TargetFactory factory = spec.createFactory()) {
            return factory.getRequests();
        }
    }

    private SearchOptions createOptions(
            @Nullable TargetSpec spec, List<Request> targetRequests, int workerCount, WarmStartReader warmStart) {
        List<Request> requests = deadline.readInput(() -> requestsOption.readRequests(targetRequests));
        return addWarmStart(spec, campaignOptions.toSearchOptions(spec, requests, workerCount), warmStart);
    }

    private SearchOptions addWarmStart(@Nullable TargetSpec spec, SearchOptions cold, WarmStartReader warmStart) {
        SearchOptions warm = deadline.readInput(() -> warmStart.readWarmStart(cold));
        // Guesses for every size would use up a small budget before the smallest size is complete.
        long budget = campaignOptions.getMaxExperiments();
        boolean isAffordable =
                budget == 0 || warm.warmStart().size() + warm.warmProbes().size() <= budget / 2;
        // On real services, a guess whose call no longer exists never fires, which would prevent a verdict.
        return isAffordable && !(spec instanceof TargetSpec.HttpServices) ? warm : cold;
    }

    private CampaignDefinition createDefinition(SearchOptions options, PinnedTarget.Builder target) {
        return campaignOptions
                .toDefinition(options)
                .setTarget(target.setVersion(targetVersion))
                .setTenant(tenantOptions.createTenant())
                .setSubmissionKey(UUID.randomUUID().toString())
                .build();
    }

    /** Refuses an empty scope, and announces the cost of a campaign that cannot use lineage. */
    private @Nullable CampaignSize probeTarget(
            TargetSpec spec, TargetFactory factory, SearchOptions options, PrintWriter err) {
        // A target that hangs must not hold the command for its whole experiment timeout.
        InterruptTimer timer = InterruptTimer.start(deadline.getStartTimeoutMs());
        try (timer) {
            if (!spec.runsCommands() && !options.filter().equals(FaultFilter.DEFAULT)) {
                CampaignSize.checkHasPoints(factory, options);
            }
            boolean mayNeedWholeRun =
                    spec instanceof TargetSpec.MeshText mesh && mesh.parseMesh().version() > 1;
            if (!mayNeedWholeRun && !spec.runsCommands() && options.mode() == SearchOptions.Mode.GUARDED) {
                return null;
            }
            CampaignSize size = CampaignSize.measureSize(factory, options);
            if (size.isWholeRun()) {
                err.println((size.evidence().structured()
                                ? "The whole-run search"
                                : "The traces show calls but not decisions, so nearly every fault set must run. That")
                        + " needs " + size.describeCost(spec, campaignOptions.getExperimentDelay()) + ".");
            }
            return size;
        } catch (TargetException e) {
            if (InterruptNotice.isShuttingDown()) {
                throw new IncompleteException("a signal has stopped the target");
            }
            // The campaign repeats the run, and stalls with the cause if the target keeps failing.
            err.println(
                    timer.hasFired()
                            ? "--max-duration ended before the target had finished its runs with no faults"
                                    + (spec instanceof TargetSpec.HttpServices
                                            ? ", which include late_window_ms."
                                            : ".")
                            : "The target gave no usable answer to a run with no faults: " + e.getMessage());
            return null;
        }
    }
}
