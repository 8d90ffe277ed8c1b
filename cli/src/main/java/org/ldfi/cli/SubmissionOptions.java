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
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.model.Request;
import org.ldfi.model.TargetException;
import org.ldfi.report.store.PartKey;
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

    /** @param probe the fault-free run that was made to check the target, if any */
    record Submission(CampaignPlan plan, @Nullable CampaignSize probe) {}

    /** Returns the target of an embedded run. */
    EmbeddedTarget openLocalTarget(PrintWriter err) {
        if (registeredName != null) {
            throw new InputException("--target " + registeredName + " names a registered target, and needs --cluster");
        }
        TargetSpec spec = deadline.readInput(targetOptions::readSpec);
        if (spec instanceof TargetSpec.MeshText mesh && isDivided(mesh)) {
            targetOptions.checkForParts();
            return new EmbeddedTarget.Emulators(
                    baselinePath -> createDividedPlan(mesh, this::getWorkerCount, baselinePath));
        }
        return new StartedTarget(
                spec, deadline.readInput(() -> targetOptions.createFactory(spec)), this, deadline, err);
    }

    private boolean isDivided(TargetSpec.MeshText mesh) {
        return campaignOptions.selectParts(mesh).isDivided();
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
            TargetSpec spec, TargetFactory factory, int workerCount, @Nullable Path baselinePath, PrintWriter err) {
        SearchOptions options = createOptions(spec, factory.getRequests(), workerCount, baselinePath);
        factory.setSampledRequests(options.requests());
        CampaignPlan plan = CampaignPlan.createUndivided(selectKey(spec), createDefinition(options, pinTarget(spec)));
        return new Submission(plan, probeTarget(spec, factory, options, err));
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

    private CampaignPlan createDividedPlan(
            TargetSpec.MeshText mesh, ToIntFunction<TargetFactory> workerCounter, @Nullable Path baselinePath) {
        PartBaselines baselines = new PartBaselines(baselinePath, true);
        PartPlan plan = PartPlan.create(
                mesh,
                registeredName != null,
                campaignOptions.selectParts(mesh),
                campaignOptions,
                requestsOption,
                baselines,
                workerCounter);
        return CampaignPlan.createDivided(
                plan,
                search -> createDefinition(
                        addWarmStart(
                                search.spec(),
                                search.options(),
                                baselines,
                                search.part().toKey()),
                        registeredName == null
                                ? pinTarget(search.spec())
                                        .setName(plan.sourceName() + " ("
                                                + search.part().name() + ")")
                                : PinnedTarget.newBuilder()
                                        .setName(registeredName)
                                        .setDigest(mesh.computeDigest())));
    }

    /** @param statusReader gives null if the cluster is unavailable; the plan must then not be submitted */
    CampaignPlan createClusterPlan(
            ClusterConnection cluster,
            Supplier<@Nullable ClusterStatus> statusReader,
            @Nullable Path baselinePath,
            PrintWriter err) {
        targetOptions.checkForCluster();
        if (registeredName != null && targetOptions.findSpec() != null) {
            throw new InputException("more than one target is given: --target " + registeredName + " and another");
        }
        Optional<TargetSpec> spec = registeredName == null
                ? Optional.of(deadline.readInput(targetOptions::readSpec))
                : cluster.findRegisteredSpec(registeredName);
        if (spec.orElse(null) instanceof TargetSpec.MeshText mesh && isDivided(mesh)) {
            int slotCount = countSlots(statusReader.get());
            return createDividedPlan(mesh, factory -> slotCount, baselinePath);
        }
        if (registeredName == null) {
            TargetSpec carried = spec.orElseThrow();
            if (carried.runsCommands()) {
                throw new InputException("a cluster runs no command that a campaign carries; register '"
                        + carried.describeSource() + "' with 'ldfi cluster register-target', then use --target NAME");
            }
            try (TargetFactory factory = carried.createFactory()) {
                return createSubmission(carried, factory, countSlots(statusReader.get()), baselinePath, err)
                        .plan();
            }
        }
        PinnedTarget.Builder target = PinnedTarget.newBuilder().setName(registeredName);
        ClusterStatus status = statusReader.get();
        // Only a command has the same requests and fault kinds whatever its registration says.
        if (spec.isEmpty() && status != null && !CommandAdvertiser.isAdvertised(status, registeredName)) {
            throw new InputException("target '" + registeredName
                    + "' is not registered in this machine's cluster directory, or as a command on a live worker; register it here, or copy its targets/"
                    + registeredName + ".json from a worker");
        }
        spec.ifPresent(registered -> target.setDigest(registered.computeDigest()));
        List<Request> requests = spec.map(SubmissionOptions::readListedRequests).orElse(List.of(Request.EMPTY));

        CampaignDefinition definition =
                createDefinition(createOptions(spec.orElse(null), requests, countSlots(status), baselinePath), target);
        return CampaignPlan.createUndivided(
                selectKey(spec.orElse(null)),
                spec.map(registered -> ClusterConnection.attachRegistration(definition, registered))
                        .orElse(definition));
    }

    /** Returns the key of an undivided campaign, which has exactly one given set. */
    private PartKey selectKey(@Nullable TargetSpec spec) {
        TargetSpec source = spec instanceof TargetSpec.PlainMesh plain ? plain.mesh() : spec;
        Mesh.Flow flow =
                source instanceof TargetSpec.MeshText mesh ? mesh.parseMesh().flow() : null;
        return new PartKey(
                flow == null ? null : flow.name(),
                campaignOptions.selectScope(spec).name(),
                campaignOptions.listGivenSets(spec).get(0).getIds());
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
            @Nullable TargetSpec spec, List<Request> targetRequests, int workerCount, @Nullable Path baselinePath) {
        List<Request> requests = deadline.readInput(() -> requestsOption.readRequests(targetRequests));
        PartKey key = selectKey(spec);
        return addWarmStart(
                spec,
                campaignOptions.toSearchOptions(spec, FaultSet.parse(key.given()), requests, workerCount),
                deadline.readInput(() -> new PartBaselines(baselinePath, false)),
                key);
    }

    private SearchOptions addWarmStart(
            @Nullable TargetSpec spec, SearchOptions cold, PartBaselines baselines, PartKey key) {
        SearchOptions warm = deadline.readInput(() -> baselines.addGuesses(key, cold));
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
