package org.ldfi.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ldfi.cli.report.ShowCommand;
import org.ldfi.cli.report.StoredPartKeys;
import org.ldfi.cli.report.StoredParts;
import org.ldfi.importer.FaultTopology;
import org.ldfi.importer.IstioFaultWriter;
import org.ldfi.model.InputException;
import org.ldfi.model.Judgement;
import org.ldfi.model.Results;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.diagnosis.Diagnoses;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.text.Formats;
import org.ldfi.report.trace.Trace;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;
import org.ldfi.targets.services.proxy.Secrets;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "replay",
        description = "Run a finding's fault set and seed again.",
        footer = {
            "",
            "The target is the one that DIR pins. Give another, such as a changed MESH, to check a fix.",
            "Exit code 0 means that the same failure came back, and 1 that it did not."
        })
final class ReplayCommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "DIR", description = "The campaign's output directory.")
    private Path path;

    @Parameters(index = "1", paramLabel = "FINDING_ID", description = "A finding's id, or a unique prefix of it.")
    private String findingId;

    @Option(
            names = "--emit",
            paramLabel = "FORMAT",
            description =
                    "Run nothing, and print resources that inject the faults into marked requests. FORMAT: istio.")
    private @Nullable String emitFormat;

    @Mixin
    private TargetOptions targetOptions;

    @Override
    public Integer call() throws TargetException {
        if (emitFormat != null && !emitFormat.equals("istio")) {
            throw new InputException("--emit must be 'istio', but is '" + emitFormat + "'");
        }
        List<CampaignDirectory> parts = StoredParts.open(path, getErr()).listPartsWithId(findingId);
        // A change may protect only some of the flows, so the finding is gone only if no part reproduces it.
        boolean checksAllParts = parts.size() > 1 && emitFormat == null && targetOptions.findSpec() != null;
        int exitCode = ExitCode.FINDINGS;
        for (CampaignDirectory part : checksAllParts ? parts : parts.subList(0, 1)) {
            if (exitCode != ExitCode.OK) {
                if (checksAllParts) {
                    getOut().println("Part " + part.getPath().getFileName() + ":");
                }
                exitCode = replayFinding(part);
            }
        }
        return exitCode;
    }

    private int replayFinding(CampaignDirectory directory) throws TargetException {
        FindingRecord finding = Comparison.readFinding(directory, findingId);
        TargetSpec otherSpec = targetOptions.findSpec();
        TargetSpec spec =
                otherSpec == null ? DirectoryTarget.readSpec(directory) : selectPinnedFlow(otherSpec, directory);
        if (emitFormat != null) {
            getOut().print(IstioFaultWriter.formatResources(
                    finding.id(), finding.toExperiment().faults(), readTopology(spec)));
            getOut().flush();
            return ExitCode.OK;
        }
        try (TargetFactory factory = targetOptions.createFactory(spec);
                Target target = factory.openTarget()) {
            factory.setSampledRequests(directory.readManifest().options().requests());
            factory.adoptLimits(directory.readResult().limits());
            Trace trace = Trace.runExperiment(target, finding.toExperiment());
            Judgement judgement = Objects.requireNonNull(trace.judgement());
            if (otherSpec == null) {
                checkVersion(directory, judgement);
            }
            getOut().println("Finding " + finding.id() + ": seed " + finding.seed() + ", request "
                    + Formats.sanitizeText(StoreJson.MAPPER.writeValueAsString(finding.request())));
            getOut().println("Faults: " + Formats.sanitizeText(finding.faults().toString()));
            ShowCommand.printReplayDiagnosis(directory, finding, trace, getOut());
            // The emulator's evidence and the wording of a target's failure are ldfi's own, and differ between its
            // releases.
            boolean isPinnedMesh =
                    otherSpec == null && (spec instanceof TargetSpec.MeshText || spec instanceof TargetSpec.PlainMesh);
            return reportComparison(
                    finding,
                    judgement,
                    otherSpec != null,
                    finding.cause().hasEarlierFormat()
                            && (isPinnedMesh || (trace.isTargetFailure() && Diagnoses.isRunOf(finding, trace))));
        }
    }

    private static FaultTopology readTopology(TargetSpec spec) {
        if ((spec instanceof TargetSpec.PlainMesh plain ? plain.mesh() : spec) instanceof TargetSpec.MeshText mesh) {
            return FaultTopology.ofMesh(mesh.parseMesh());
        }
        return FaultTopology.ofServices(
                spec instanceof TargetSpec.HttpServices services
                        ? services.parseFile().countInstances()
                        : Map.of());
    }

    /** Makes the campaign's values the defaults of {@code --flow} and {@code --service-delay}. */
    private static TargetSpec selectPinnedFlow(TargetSpec spec, CampaignDirectory directory) {
        if (!(spec instanceof TargetSpec.MeshText mesh)) {
            return spec;
        }
        String flow = mesh.flow() == null && mesh.parseDocument().flows().size() > 1
                ? StoredPartKeys.readKey(directory).flow()
                : mesh.flow();
        Integer serviceDelayMs = Optional.ofNullable(mesh.serviceDelayMs())
                .or(() -> StoredPartKeys.findMesh(directory.readManifest()).map(TargetSpec.MeshText::serviceDelayMs))
                .orElse(null);
        return new TargetSpec.MeshText(mesh.sourceName(), mesh.text(), flow, serviceDelayMs);
    }

    private void checkVersion(CampaignDirectory directory, Judgement judgement) {
        String pinnedVersion = directory.readResult().scope().targetVersion();
        String version = judgement.targetVersion();
        if (pinnedVersion != null && version != null && !version.equals(pinnedVersion)) {
            throw new InputException(path + ": the campaign pins target version '" + pinnedVersion
                    + "', but the target now reports '" + version
                    + "'; to replay on that version, name the target in this command");
        }
    }

    private int reportComparison(
            FindingRecord finding, Judgement judgement, boolean isOtherTarget, boolean comparesOnlyOutcome) {
        boolean isSameFailure = judgement.outcome() == finding.kind()
                && (comparesOnlyOutcome
                        || judgement.reason().equals(finding.reason())
                        || (judgement.isRealTime()
                                ? containsFailure(judgement.reason(), finding.reason())
                                : isOtherTarget && hasCauseOf(finding, judgement)));
        String digest = StoreJson.formatDigest(judgement.evidenceDigest());
        // The evidence of real services varies in times and routing, so it has no digest. A changed target has
        // another digest even if the change is no fix.
        if (isSameFailure
                && (comparesOnlyOutcome
                        || isOtherTarget
                        || judgement.notes() != null
                        || digest.equals(finding.evidenceDigest()))) {
            getOut().println("REPRODUCED: " + InjectCommand.describeJudgement(judgement));
            if (comparesOnlyOutcome && !judgement.reason().equals(finding.reason())) {
                getOut().println("An earlier release reported this run as "
                        + finding.kind().getLabel() + " (" + Formats.sanitizeText(finding.reason()) + ").");
            }
            return ExitCode.OK;
        }
        getOut().println("NOT REPRODUCED: " + InjectCommand.describeJudgement(judgement));
        getOut().println(
                        isSameFailure
                                ? "The request still fails for the same reason, but its evidence digest is " + digest
                                        + " and was " + finding.evidenceDigest() + "."
                                : "The campaign saw " + finding.kind().getLabel() + " ("
                                        + Formats.sanitizeText(finding.reason()) + ").");
        return ExitCode.FINDINGS;
    }

    /** The reason holds amounts, such as a latency, which a change that is no fix may alter. */
    private static boolean hasCauseOf(FindingRecord finding, Judgement judgement) {
        return judgement.cause() != null && judgement.cause().computeId().equals(finding.id());
    }

    /** A check of real services may print a count that depends on earlier runs. Releases before 0.4.0 stored its credentials. */
    static boolean containsFailure(String replayReason, String findingReason) {
        String storedReason = maskNumbers(Secrets.maskCredentials(findingReason));
        String reason = maskNumbers(replayReason);
        // A failure has come back even if a further failure or detail joins it.
        String firstReason = reason.split(Results.LATER_CHECK_SEPARATOR, 2)[0];
        return reason.equals(storedReason)
                || reason.startsWith(storedReason + "; ")
                || reason.endsWith(Results.LATER_CHECK_SEPARATOR + storedReason)
                || reason.endsWith(" (" + storedReason + ")")
                || firstReason.endsWith(" (" + storedReason + ")");
    }

    private static String maskNumbers(String reason) {
        return reason.replaceAll("(?<!status )\\b[0-9]+", "");
    }
}
