package org.ldfi.report.store;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.files.DirectoryLock;
import org.ldfi.model.InputException;
import org.ldfi.model.ScopeLimit;
import org.ldfi.solver.diagram.FailingSetDiagram;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads a campaign's output directory. Every method throws {@link InputException} for a missing, damaged or newer
 * file. {@link CampaignDirectoryWriter} writes {@code result.json} last, so the other files exist when it does.
 */
public final class CampaignDirectory {
    public static final String MANIFEST_FILE = "campaign.json";
    static final String RESULT_FILE = "result.json";
    static final String EXPERIMENTS_FILE = "experiments.jsonl";
    static final String SET_DIAGRAM_FILE = "failing-sets.bin";
    static final String SET_LIST_FILE = "failing-sets.jsonl";
    static final String LINEAGE_FILE = "lineage.bin";
    static final String CHECKSUMS_FILE = "checksums.json";
    public static final String STATE_DIRECTORY = "state";
    public static final String HTML_FILE = "report.html";
    public static final String JUNIT_FILE = "junit.xml";
    public static final String MARKDOWN_FILE = "summary.md";
    public static final String PROBLEMS_FILE = "problems.json";
    public static final String DIAGNOSES_FILE = "diagnoses.json";
    public static final String COMPARISON_FILE = "comparison.json";
    public static final String ACCEPTANCES_FILE = "acceptances.json";
    public static final String PIN_EVIDENCE_FILE = "pin-evidence.json";

    static final List<String> REPORT_FILES = List.of(JUNIT_FILE, MARKDOWN_FILE, HTML_FILE, PROBLEMS_FILE);

    /** The files that state an answer. They are removed first and in this order, so that none outlives its sources. */
    static final List<String> ANSWER_FILES = Stream.concat(REPORT_FILES.stream(), Stream.of(RESULT_FILE, SET_LIST_FILE))
            .toList();

    private static final ScopeLimit CHECKSUM_LIMIT = new ScopeLimit(
            "no-checksum",
            "",
            "damage to the stored times, notices and set counts, since releases before 0.4.0 wrote no checksum");

    private final Path path;
    /** The file is written once, and can hold megabytes. */
    private volatile @Nullable CampaignManifest manifest;

    private volatile @Nullable FailingSetDiagram failingSets;
    private volatile @Nullable CampaignResult crossCheckedResult;

    private CampaignDirectory(Path path) {
        this.path = path;
    }

    public static CampaignDirectory open(Path path) {
        if (!Files.isDirectory(path)) {
            throw new InputException(path + ": no such directory");
        }
        PartsDirectory.find(path).ifPresent(parts -> {
            throw new InputException(path
                    + ": the campaign has several parts, and this command reads only one; name its directory, such as "
                    + parts.resolvePart(parts.manifest().parts().get(0)));
        });
        if (!holdsCampaign(path)) {
            throw new InputException(path + ": not the output directory of a campaign; it has no " + MANIFEST_FILE);
        }
        return new CampaignDirectory(path);
    }

    /** Returns the directory of a part that may not have started. It may then hold only what the part has inherited, or not exist. */
    public static CampaignDirectory ofPart(Path path) {
        return new CampaignDirectory(path);
    }

    /** Returns the directory of the part in {@code path} if it has a result. */
    public static Optional<CampaignDirectory> findResult(Path path) {
        return Optional.of(path)
                .filter(CampaignDirectory::holdsCampaign)
                .map(CampaignDirectory::open)
                .filter(CampaignDirectory::hasResult);
    }

    public static boolean holdsCampaign(Path path) {
        return Files.isRegularFile(path.resolve(MANIFEST_FILE));
    }

    public Path getPath() {
        return path;
    }

    public boolean hasResult() {
        return Files.exists(path.resolve(RESULT_FILE));
    }

    public boolean isComplete() {
        return hasResult() && readResult().stopReason() == StopReason.COMPLETE;
    }

    /** Returns {@code comparison.json} if there is one. A result whose inherited findings are lost must not pass. */
    public Optional<Path> findComparisonFile() {
        Path file = path.resolve(COMPARISON_FILE);
        if (Files.exists(file)) {
            return Optional.of(file);
        }
        if (hasResult() && ChecksumFile.requiresComparison(path)) {
            throw new InputException(file + ": the file with the baseline's findings is missing; restore it, or delete "
                    + RESULT_FILE + " and repeat the 'ldfi run' command");
        }
        return Optional.empty();
    }

    /** Returns the run that has begun and has not written its result, if there is one. */
    public Optional<UnfinishedRun> findUnfinishedRun() {
        return UnfinishedRun.find(path);
    }

    public CampaignManifest readManifest() {
        CampaignManifest current = manifest;
        if (current == null) {
            if (hasResult()) {
                ChecksumFile.verifyFile(path, MANIFEST_FILE);
            }
            current = VersionedJson.readDocument(path.resolve(MANIFEST_FILE), CampaignManifest.class);
            manifest = current;
        }
        return current;
    }

    public CampaignResult readResult() {
        checkHasResult();
        AtomicBoolean lacksChecksum = new AtomicBoolean();
        CampaignResult stored = VersionedJson.readDocument(path.resolve(RESULT_FILE), CampaignResult.class, result -> {
            lacksChecksum.set(true);
            if (!result.equals(crossCheckedResult)) {
                new ResultCrossCheck(this, result).verifyResult();
                crossCheckedResult = result;
            }
        });
        return lacksChecksum.get() && !stored.limits().contains(CHECKSUM_LIMIT)
                ? addLimit(stored, CHECKSUM_LIMIT)
                : stored;
    }

    private static CampaignResult addLimit(CampaignResult result, ScopeLimit limit) {
        ObjectNode tree = StoreJson.MAPPER.valueToTree(result);
        tree.withArrayProperty("limits").add(StoreJson.MAPPER.<ObjectNode>valueToTree(limit));
        return StoreJson.MAPPER.treeToValue(tree, CampaignResult.class);
    }

    /** Returns the finding with {@code id}, or the only one whose id starts with it. */
    public FindingRecord readFinding(String id) {
        return readFinding(id, List.of());
    }

    /** As the other {@code readFinding}, but it also selects among {@code otherFindings}. */
    public FindingRecord readFinding(String id, List<FindingRecord> otherFindings) {
        Map<String, FindingRecord> findingsById = new LinkedHashMap<>();
        Stream.concat(readResult().findings().stream(), otherFindings.stream())
                .forEach(finding -> findingsById.putIfAbsent(finding.id(), finding));
        List<FindingRecord> findings = List.copyOf(findingsById.values());
        List<FindingRecord> matches = findings.stream()
                .filter(finding -> !id.isEmpty() && finding.id().startsWith(id))
                .toList();
        if (matches.size() == 1) {
            return matches.get(0);
        }
        List<String> ids = (matches.isEmpty() ? findings : matches)
                .stream().map(FindingRecord::id).toList();
        throw new InputException(path + ": " + (matches.isEmpty() ? "unknown" : "ambiguous") + " finding id '" + id
                + "'; "
                + (ids.isEmpty() ? "the campaign has no findings" : "expected one of " + String.join(", ", ids)));
    }

    /** Streams every counted experiment. */
    public void forEachExperiment(Consumer<ExperimentRecord> consumer) {
        VersionedJson.readLines(resolveVerifiedFile(EXPERIMENTS_FILE), ExperimentRecord.class, consumer);
    }

    /** Returns the minimal failing sets of all seeds and requests. The file is read once. */
    public FailingSetDiagram readFailingSets() {
        FailingSetDiagram current = failingSets;
        if (current == null) {
            checkHasResult();
            current = hasSetDiagram()
                    ? SetDiagramFile.read(resolveVerifiedFile(SET_DIAGRAM_FILE))
                    : SetListFile.read(resolveVerifiedFile(SET_LIST_FILE));
            failingSets = current;
        }
        return current;
    }

    /** Writes {@code failing-sets.jsonl}, however large it is, and returns its path. */
    public Path writeSetList() {
        return runLocked(() -> {
            FailingSetDiagram sets = readFailingSets();
            Path file = path.resolve(SET_LIST_FILE);
            if (hasSetDiagram()) {
                SetListFile.write(file, sets);
            }
            return file;
        });
    }

    /** Runs {@code action}, which derives files from the result, or throws if another process writes the directory. */
    public <T> T runLocked(Supplier<T> action) {
        try {
            DirectoryLock lock = OutputFiles.acquireLock(path);
            try (lock) {
                return action.get();
            }
        } catch (IOException e) {
            throw AtomicFiles.createWriteError(path, e);
        }
    }

    /** Releases before 0.3.0 stored only the list. */
    private boolean hasSetDiagram() {
        return ChecksumFile.containsFile(path, SET_DIAGRAM_FILE);
    }

    /** Returns the lineage deltas, in the order in which workers merged them. */
    public List<ByteString> readLineageDeltas() {
        return LineageFile.read(resolveVerifiedFile(LINEAGE_FILE));
    }

    private Path resolveVerifiedFile(String name) {
        checkHasResult();
        ChecksumFile.verifyFile(path, name);
        return path.resolve(name);
    }

    private void checkHasResult() {
        if (!hasResult()) {
            throw createNoResultError(path);
        }
    }

    public static InputException createNoResultError(Path path) {
        return new InputException(path + ": the campaign has no " + RESULT_FILE
                + " yet; repeat its 'ldfi run' command to resume it, or run 'ldfi report' for the results so far");
    }
}
