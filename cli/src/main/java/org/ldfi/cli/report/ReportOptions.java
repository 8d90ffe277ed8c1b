package org.ldfi.cli.report;

import static org.ldfi.report.text.Formats.sanitizeText;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.cli.LocalRerunner;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.InputException;
import org.ldfi.model.Target;
import org.ldfi.report.Report;
import org.ldfi.report.ReportBuilder;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.compare.CampaignComparer;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.compare.Pin;
import org.ldfi.report.compare.PinEvidence;
import org.ldfi.report.compare.Rerunner;
import org.ldfi.report.compare.StoredAcceptances;
import org.ldfi.report.dependency.FlowDependencies;
import org.ldfi.report.format.FindingText;
import org.ldfi.report.format.HtmlReport;
import org.ldfi.report.format.JUnitReport;
import org.ldfi.report.format.MarkdownReport;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.problem.ProblemFile;
import org.ldfi.report.store.AtomicFiles;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignDirectoryWriter;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.PartKey;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.report.store.StopReason;
import org.ldfi.report.trace.TargetModel;
import org.ldfi.report.trace.TraceRecorder;
import org.ldfi.report.trace.TraceSource;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of every command that writes a campaign's reports. */
public final class ReportOptions {
    @Option(
            names = "--baseline",
            paramLabel = "DIR",
            description = "An earlier campaign's output directory. Marks findings as new, worse, ongoing or resolved.")
    private @Nullable Path baselinePath;

    @Option(
            names = "--accepted",
            paramLabel = "FILE",
            description = "Known findings that do not fail the build, each with a reason, an owner and an expiry date.")
    private @Nullable Path acceptedFile;

    @Option(names = "--ci", hidden = true, defaultValue = "${env:CI}")
    private @Nullable String ciVariable;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    private LongSupplier remainingMs = () -> Long.MAX_VALUE;
    private final TraceRecorder recorder = new TraceRecorder();
    private List<Acceptance> givenAcceptances = List.of();
    private Map<String, Pin> lockedPins = Map.of();
    private final Map<String, Pin> baselinePins = new TreeMap<>();
    private @Nullable BaselinePins pinsOfAllParts;
    private @Nullable Comparison pendingComparison;

    /** The parts of the baseline that match this one besides that in {@link #baselinePath}. */
    private List<Path> otherBaselinePaths = List.of();

    /** Whether {@link #pendingComparison} has open findings that the part in {@link #baselinePath} lacks. */
    private boolean hasOtherFindings;

    private @Nullable TargetFactory attachedFactory;
    /** The only target that the reports may start. The one that the directory pins may come from anyone. */
    private @Nullable TargetSpec attachedTarget;

    private DirectoryDependencies dependencySource = DirectoryDependencies.createLimited();

    /** Returns the options of a command that has none, and prints its progress on {@code err}. */
    public static ReportOptions createDefault(PrintWriter err) {
        ReportOptions options = new ReportOptions();
        options.command = new CommandLine(CommandSpec.create()).setErr(err).getCommandSpec();
        return options;
    }

    /** Lets the reports measure the dependencies of a mesh, however long that takes. */
    void removeDependencyLimit() {
        dependencySource =
                DirectoryDependencies.createMeasuring(command.commandLine().getErr(), false);
    }

    public @Nullable Path getBaselinePath() {
        return baselinePath;
    }

    public boolean hasInputs() {
        return acceptedFile != null || baselinePath != null || !baselinePins.isEmpty();
    }

    /** Returns the options for the part with {@code key}, whose baseline is one of the parts of {@code baselines}. */
    public ReportOptions createPartOptions(PartBaselines baselines, PartKey key) {
        if (pinsOfAllParts == null) {
            pinsOfAllParts = new BaselinePins(baselines.listDirectories());
        }
        ReportOptions options = new ReportOptions();
        options.baselinePath = baselines.findBaseline(key).orElse(null);
        options.otherBaselinePaths =
                baselines.listBaselines(key).stream().skip(1).toList();
        options.acceptedFile = acceptedFile;
        options.ciVariable = baselinePath == null ? ciVariable : null;
        options.command = command;
        options.dependencySource = dependencySource;
        options.pinsOfAllParts = pinsOfAllParts;
        return options;
    }

    /** Reads both inputs, so that a mistake in them is reported before a campaign starts. A later edit of the accepted findings has no effect. */
    public void validateInputs(Path outputPath) {
        givenAcceptances = acceptedFile == null ? List.of() : AcceptedFindingsFile.read(acceptedFile);
        if (baselinePath != null) {
            pendingComparison = PartBaselines.readOpenFindings(baselinePath).orElse(null);
            otherBaselinePaths.forEach(
                    path -> PartBaselines.readOpenFindings(path).ifPresent(this::addOpenFindings));
            checkBaselineDiffers(outputPath);
        }
        lockedPins = acceptedFile == null
                ? Map.of()
                : LockFile.read(acceptedFile, givenAcceptances).pins();
        if (pinsOfAllParts != null) {
            baselinePins.putAll(pinsOfAllParts.collectPins(
                    baselinePath == null ? null : CampaignDirectory.ofPart(baselinePath),
                    givenAcceptances,
                    lockedPins));
        }
        if (baselinePath == null
                && ciVariable != null
                && !Set.of("", "0", "false").contains(ciVariable.toLowerCase(Locale.ROOT))) {
            checkPinsExist(outputPath);
        }
    }

    private void addOpenFindings(Comparison other) {
        Comparison united = pendingComparison == null ? other : pendingComparison.addOpenFindings(other);
        hasOtherFindings |= !united.equals(pendingComparison);
        pendingComparison = united;
    }

    /** A CI job without a baseline keeps no state, so a pin at first use would accept whatever each run finds. */
    private void checkPinsExist(Path outputPath) {
        List<String> ids = listUnpinnedIds(
                !givenAcceptances.isEmpty()
                        ? StoredAcceptances.readWithPins(CampaignDirectory.ofPart(outputPath))
                                .pins()
                        : Map.of());
        if (!ids.isEmpty()) {
            throw new InputException(acceptedFile
                    + ": CI is set, and neither a lock file nor --baseline says which fault sets are accepted for "
                    + String.join(", ", ids) + "; for each id, run 'ldfi accept DIR " + ids.get(0) + " --accepted "
                    + acceptedFile
                    + "' on an output directory that has the finding and commit the lock file, or delete the entry");
        }
    }

    private List<String> listUnpinnedIds(Map<String, Pin> storedPins) {
        return givenAcceptances.stream()
                .map(Acceptance::id)
                .filter(id -> !lockedPins.containsKey(id) && !storedPins.containsKey(id))
                .toList();
    }

    /** The lock file overrides all stored pins. The baseline's are older than one from this directory's first use, and override it. */
    private StoredAcceptances attachPins(List<Acceptance> acceptances, CampaignDirectory directory) {
        Map<String, Pin> pins =
                new TreeMap<>(StoredAcceptances.readWithPins(directory).pins());
        baselinePins.forEach(
                (id, pin) -> pins.merge(id, pin, (stored, inherited) -> stored.explicit() ? stored : inherited));
        pins.putAll(lockedPins);
        return new StoredAcceptances(acceptances, pins);
    }

    public void checkBaselineDiffers(Path outputPath) {
        if (baselinePath != null && isSameDirectory(baselinePath, outputPath)) {
            throw new InputException("--baseline " + baselinePath + " is the output directory itself");
        }
    }

    private static boolean isSameDirectory(Path existingPath, Path otherPath) {
        try {
            return Files.exists(existingPath) && Files.exists(otherPath) && Files.isSameFile(existingPath, otherPath);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Returns both inputs as files of {@code directory}, by name. They are stored before the part starts and with its result, so that a
     * command that ends before its reports still carries the open findings.
     */
    public Map<String, Object> createDocuments(CampaignDirectory directory) {
        Map<String, Object> documents = new TreeMap<>();
        documents.put(CampaignDirectory.ACCEPTANCES_FILE, attachPins(givenAcceptances, directory));
        Optional.ofNullable(pendingComparison)
                .or(() -> Comparison.readPending(directory))
                .ifPresent(pending -> documents.put(Comparison.FILE_NAME, pending));
        PinEvidence.readInherited(Stream.concat(Stream.of(directory), streamBaselines()))
                .ifPresent(evidence -> documents.put(CampaignDirectory.PIN_EVIDENCE_FILE, evidence));
        return documents;
    }

    private Stream<CampaignDirectory> streamBaselines() {
        return Stream.concat(Stream.ofNullable(baselinePath), otherBaselinePaths.stream())
                .map(CampaignDirectory::ofPart);
    }

    /** Stores the inputs of a part that never started. Without {@code --accepted}, the accepted findings of its run still apply. */
    public void storeGivenInputs(Path partPath) {
        if (hasInputs()) {
            CampaignDirectory directory = CampaignDirectory.ofPart(partPath);
            Map<String, Object> documents = createDocuments(directory);
            documents.put(CampaignDirectory.ACCEPTANCES_FILE, attachPins(selectAcceptances(directory), directory));
            CampaignDirectoryWriter.writeDocuments(partPath, documents);
        }
    }

    private List<Acceptance> selectAcceptances(CampaignDirectory directory) {
        return acceptedFile == null ? StoredAcceptances.read(directory) : givenAcceptances;
    }

    /**
     * Returns the targets for a campaign that runs in this process. The reports take their traces from these targets
     * and, if one is missing, from {@code factory}, which must stay open: a second copy of its services may not start.
     */
    public Supplier<Target> attachFactory(TargetFactory factory) {
        attachedFactory = factory;
        return () -> recorder.wrapTarget(factory.openTarget());
    }

    /** Adds to the stop message of a nondeterministic target the first span in which its runs differed. */
    public CampaignStatus addRunDifference(CampaignStatus status) {
        String message = status.getSummary().getStopMessage();
        CampaignStatus.Builder builder = status.toBuilder();
        recorder.findDifference(message)
                .map(difference -> message + ": " + difference)
                .ifPresent(fullMessage -> {
                    builder.getSummaryBuilder().setStopMessage(fullMessage);
                    builder.clearNotices()
                            .addAllNotices(status.getNoticesList().stream()
                                    .map(notice -> notice.equals(message) ? fullMessage : notice)
                                    .toList());
                });
        return builder.build();
    }

    /** Lets the reports use {@code spec}, which the user or the cluster's operator has named, in place of the directory's copy. */
    public void attachTarget(TargetSpec spec) {
        attachedTarget = spec;
    }

    /**
     * Writes the reports of a campaign that has just ended. After a budget or a cancellation, no command runs again. Nor does
     * one run for a target on which the machines of a cluster take turns, since this process has no turn.
     *
     * @param newRemainingMs gives the time that is left for runs of the target
     * @param rerunnerAdapter gives the campaign's rerunner from the one that uses this machine's traces
     */
    public Report writeReports(
            CampaignDirectory directory, LongSupplier newRemainingMs, UnaryOperator<Rerunner> rerunnerAdapter) {
        remainingMs = newRemainingMs;
        CampaignResult result = directory.readResult();
        boolean mayRunCommands = result.stopReason() == StopReason.COMPLETE
                && result.limits().stream().noneMatch(limit -> limit.kind().equals(CampaignContext.TURN_LIMIT_KIND));
        Function<TraceSource, Report> writer = source -> writeReports(
                directory, source.withTimeLimit(remainingMs).withRecorder(recorder), rerunnerAdapter, givenAcceptances);
        return attachedFactory != null && mayRunCommands
                ? writer.apply(DirectoryTraces.createSource(directory, attachedFactory, false))
                : useSource(directory, mayRunCommands, writer);
    }

    /** Writes the reports again. Without {@code --accepted}, the accepted findings of the last reports still apply. */
    public Report rewriteReports(CampaignDirectory directory) {
        List<Acceptance> acceptances = selectAcceptances(directory);
        return useSource(
                directory, true, source -> writeReports(directory, source, UnaryOperator.identity(), acceptances));
    }

    private Report useSource(
            CampaignDirectory directory, boolean mayRunCommands, Function<TraceSource, Report> writer) {
        return attachedTarget != null && (mayRunCommands || !attachedTarget.runsCommands())
                ? DirectoryTraces.useSource(directory, attachedTarget, writer)
                : DirectoryTraces.useSource(directory, writer);
    }

    private Report writeReports(
            CampaignDirectory directory,
            TraceSource source,
            UnaryOperator<Rerunner> rerunnerAdapter,
            List<Acceptance> acceptances) {
        StoredAcceptances stored = attachPins(acceptances, directory);
        stored.write(directory);
        CampaignDirectory baseline = Optional.ofNullable(baselinePath)
                .filter(path -> !hasOtherFindings)
                .flatMap(CampaignDirectory::findResult)
                .orElse(null);
        if (baseline == null && pendingComparison != null) {
            // The baseline's part never started, or is one of several, so only the open findings are compared.
            pendingComparison.write(directory);
        }
        PinEvidence.readInherited(streamBaselines()).ifPresent(evidence -> evidence.addTo(directory));
        Rerunner rerunner = rerunnerAdapter.apply(new LocalRerunner(
                directory, source, remainingMs, command.commandLine().getErr()));
        Comparison comparison = baseline == null
                ? CampaignComparer.completeComparison(directory, rerunner).orElse(null)
                : CampaignComparer.compareCampaigns(baseline, directory, rerunner);
        if (comparison != null) {
            comparison.write(directory);
        }
        Optional<TargetSpec> spec = Optional.ofNullable(attachedTarget)
                .filter(target -> !target.runsCommands())
                .or(() -> TargetModels.readSpec(directory));

        CompletableFuture<Void> measuring =
                CompletableFuture.runAsync(() -> dependencySource.findMeasurement(directory, spec));
        Report report = new ReportBuilder(comparison, baseline, stored, LocalDate.now(ZoneOffset.UTC))
                .build(
                        directory,
                        source,
                        rerunner,
                        DirectoryProfiles::open,
                        spec.map(TargetModels::createModel).orElse(TargetModel.UNKNOWN));
        new ProblemFile(report.problems(), report.owners(), report.formerProblems()).write(directory);
        // The next call repeats a measurement that has failed, and throws its exception.
        measuring.exceptionally(failure -> null).join();
        FlowDependencies dependencies = dependencySource.computeDependencies(directory, spec);
        Path path = directory.getPath();
        AtomicFiles.write(
                path.resolve(HtmlReport.FILE_NAME),
                output -> HtmlReport.write(
                        report,
                        dependencies,
                        PartsDirectory.findParentPath(path).isPresent(),
                        output));
        AtomicFiles.write(path.resolve(JUnitReport.FILE_NAME), output -> JUnitReport.write(report, output));
        AtomicFiles.write(path.resolve(MarkdownReport.FILE_NAME), output -> MarkdownReport.write(report, output));
        return report;
    }

    /** Prints what the baseline and the accepted findings add to the campaign's summary. */
    public static void printStatuses(Report report, PrintWriter out) {
        Comparison comparison = report.comparison();
        if (comparison != null) {
            out.println();
            CompareCommand.printComparison(comparison, out);
        }
        report.absentFindings().stream()
                .filter(absent -> !absent.replay().isEmpty())
                .forEach(absent -> out.println("  still fails: " + sanitizeText(absent.replay())));
        // An entry for a problem covers many findings, and gets one line.
        Set<String> lines = new LinkedHashSet<>();
        for (Report.Item entry : report.listItems()) {
            Acceptance acceptance = entry.acceptance();
            if (acceptance != null) {
                String id = acceptance.id().startsWith(Problem.ID_PREFIX)
                        ? acceptance.id()
                        : entry.finding().id();
                lines.add(id + "  " + FindingText.describeAcceptance(entry));
            }
        }
        report.unusedAcceptances()
                .forEach(acceptance -> lines.add(acceptance.id() + "  accepted, but not among the findings"));
        lines.addAll(report.describeAcceptanceEffects());
        report.findAcceptanceLimit().ifPresent(lines::add);
        if (!lines.isEmpty()) {
            out.println("\nAccepted findings:");
            lines.forEach(line -> out.println("  " + sanitizeText(line)));
        }
    }
}
