package org.ldfi.report.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.model.Cause;
import org.ldfi.model.CoverageGap;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.model.ScopeLimit;
import org.ldfi.solver.FailingSet;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.diagram.DiagramBuilder;

class CampaignDirectoryTest {
    private static final Request REQUEST = new Request(Map.of("deviceType", "tv \"é\"\n"));
    private static final FaultSet FAULTS = FaultSet.parse(List.of("crash:a.0", "drop-request:a.get@1"));
    private static final FindingRecord FINDING = new FindingRecord(
            "0123abcd",
            Outcome.MISSING_EVIDENCE,
            "no outcome",
            new Cause(Outcome.MISSING_EVIDENCE, "", "report", "timeout"),
            FAULTS,
            1,
            REQUEST,
            0,
            2,
            1,
            0.5,
            StoreJson.formatDigest(-1),
            "ldfi replay out 0123abcd");
    private static final CampaignResult RESULT = new CampaignResult(
            Verdict.BUGS_FOUND,
            3,
            null,
            StopReason.MAX_EXPERIMENTS,
            new CampaignResult.Scope(
                    "mesh.yaml",
                    "ab",
                    null,
                    List.of(1L),
                    2,
                    List.of("crash"),
                    List.of(),
                    List.of(),
                    List.of(),
                    3,
                    List.of(),
                    "guarded",
                    List.of("step a of b.get"),
                    List.of()),
            10,
            2,
            1,
            new CampaignResult.SetCounts(1, 2, 3),
            Instant.EPOCH,
            5,
            List.of("structured"),
            List.of(),
            List.of(new CoverageGap("late-call", "store.get", "a call came late", "raise late_window_ms")),
            List.of(new CampaignResult.WaivedGap(
                    new CoverageGap("late-call", "audit.put", "a call came late", ""), "audit only")),
            List.of(new ScopeLimit("bypass", "", "calls that bypass the proxies")),
            List.of(FINDING),
            List.of(new CampaignResult.UnconfirmedFailure(FAULTS, 1, REQUEST, "error", 2)),
            List.of(new CampaignResult.ProgressSample(1, 0, 2, 3, 4)));
    private static final List<ExperimentRecord> EXPERIMENTS = List.of(
            new ExperimentRecord(1, Request.EMPTY, FaultSet.EMPTY, Outcome.PASS, "", Purpose.CANDIDATE, 1, "00", 0),
            new ExperimentRecord(-1, REQUEST, FAULTS, Outcome.VIOLATION, "error", Purpose.AUDIT, 2, "01", 0));
    private static final List<FailingSet> FAILING_SETS = Stream.of(1L, 2L, 3L, 4L)
            .map(seed ->
                    new FailingSet(seed, BitSet.valueOf(new long[] {1 + seed % 3}), FAULTS, FINDING.id(), seed > 1))
            .toList();
    private static final List<ByteString> DELTAS = List.of(ByteString.copyFromUtf8("delta"), ByteString.EMPTY);

    @TempDir
    Path path;

    @Test
    void everyFileReadsBackAsWritten() {
        CampaignDirectory directory = writeCampaign();

        List<ExperimentRecord> experiments = new ArrayList<>();
        directory.forEachExperiment(experiments::add);
        assertThat(directory.readManifest()).isEqualTo(createManifest("identity", "first"));
        assertThat(directory.readResult()).isEqualTo(RESULT);
        assertThat(experiments).isEqualTo(EXPERIMENTS);
        assertThat(directory.readFailingSets().streamSets()).isEqualTo(FAILING_SETS);
        assertThat(SetListFile.read(path.resolve("failing-sets.jsonl")).streamSets())
                .isEqualTo(FAILING_SETS);
        assertThat(directory.readLineageDeltas()).isEqualTo(DELTAS);
    }

    @Test
    void failingSetsOfFormatVersion3StayReadable() throws IOException {
        Path file = Files.write(
                path.resolve("failing-sets.bin"), Base64.getMimeDecoder().decode("""
                Ax+LCAAAAAAAAP/j0k0pyi/QLUotLsjPK061Sk8sSS1PrNQryEmsdDDUT8rMycnMS9dLzkgsSk91MOSSwadciMfU
                wiTFMjXV3Mw81VSKkVmJjYuFg0mBUYmFi4mDSYuJgdGIiZnViomRwYEJALIVdb56AAAA
                """));
        BitSet requests = BitSet.valueOf(new long[] {3});
        String faultId = "drop-response:gateway.play@1";

        assertThat(SetDiagramFile.read(file).streamSets())
                .containsExactly(
                        new FailingSet(1, requests, FaultSet.parse(List.of(faultId)), "584d9ee767e5", false),
                        new FailingSet(
                                1,
                                requests,
                                FaultSet.parse(List.of(faultId + "/billing.charge@1")),
                                "584d9ee767e5",
                                true));
    }

    @Test
    void manyFailingSetsAreListedOnlyOnRequest() throws IOException {
        writeCampaign();
        List<Fault> crashes = IntStream.range(0, 460)
                .mapToObj(index -> Fault.parse("crash:a." + index))
                .toList();
        DiagramBuilder sets = new DiagramBuilder();
        sets.addProduct(1, BitSet.valueOf(new long[] {1}), List.of(crashes, crashes), FINDING.cause());

        try (CampaignDirectoryWriter writer = CampaignDirectoryWriter.open(path, createManifest("identity", "first"))) {
            writer.writeResult(EXPERIMENTS.stream(), sets.build(), DELTAS, () -> RESULT);
        }

        assertThat(path.resolve("failing-sets.jsonl")).doesNotExist();
        assertThat(Files.size(path.resolve("failing-sets.bin"))).isLessThan(10_000);
        assertThat(Files.readAllLines(CampaignDirectory.open(path).writeSetList()))
                .hasSize(1 + 460 * 459 / 2);
    }

    @Test
    void resultUsesTheDocumentedKeysAndLabels() {
        writeCampaign();

        assertThat(path.resolve("result.json"))
                .content()
                .startsWith("{\n  \"format_version\": 1,\n  \"verdict\": \"bugs-found\"")
                .contains("\"complete_up_to\": null", "\"stop_reason\": \"max-experiments\"")
                .contains("\"kind\": \"missing-evidence\"", "\"crash:a.0\"", "\"deviceType\":");
    }

    @Test
    void resumedCampaignKeepsItsFirstManifest() {
        writeCampaign();

        try (CampaignDirectoryWriter writer =
                CampaignDirectoryWriter.open(path, createManifest("identity", "second"))) {
            assertThat(writer.getManifest().submissionKey()).isEqualTo("first");
        }
    }

    @Test
    void anotherCampaignIsRefused() {
        CampaignDirectory directory = writeCampaign();

        assertThatThrownBy(() -> CampaignDirectoryWriter.open(path, createManifest("other", "second")))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("holds another campaign");
        assertThat(directory.readResult()).isEqualTo(RESULT);
    }

    @Test
    void directoryWithUnrelatedFilesIsRefusedAndUnchanged() throws IOException {
        Path unrelatedFile = Files.writeString(path.resolve("result.json"), "unrelated");

        assertThatThrownBy(this::writeCampaign).hasMessageContaining("unrelated files, such as result.json");
        assertThat(path.toFile().list()).containsExactly("result.json");
        assertThat(unrelatedFile).hasContent("unrelated");
    }

    @Test
    void secondWriterIsRefused() {
        try (CampaignDirectoryWriter writer = CampaignDirectoryWriter.open(path, createManifest("identity", "first"))) {
            assertThatThrownBy(this::writeCampaign).hasMessageContaining("in use by another ldfi process");
            assertThat(writer.getDirectory().hasResult()).isFalse();
        }
    }

    @Test
    void newerFormatVersionIsRefused() throws IOException {
        CampaignDirectory directory = writeCampaign();
        Files.writeString(path.resolve("result.json"), "{\"format_version\": 2}");

        assertThatThrownBy(directory::readResult).hasMessageContaining("unsupported format_version 2");
    }

    @Test
    void fileThatIsTruncatedAtALineEndIsRefused() throws IOException {
        CampaignDirectory directory = writeCampaign();
        Files.writeString(path.resolve("experiments.jsonl"), "{\"format_version\": 1}\n");

        assertThatThrownBy(() -> directory.forEachExperiment(experiment -> {}))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("experiments.jsonl: the file is damaged");
    }

    @Test
    void findingIsSelectedByAUniquePrefix() {
        CampaignDirectory directory = writeCampaign();

        assertThat(directory.readFinding("0123")).isEqualTo(FINDING);
        assertThatThrownBy(() -> directory.readFinding("f")).hasMessageContaining("expected one of 0123abcd");
    }

    private CampaignDirectory writeCampaign() {
        try (CampaignDirectoryWriter writer = CampaignDirectoryWriter.open(path, createManifest("identity", "first"))) {
            DiagramBuilder sets = new DiagramBuilder();
            FAILING_SETS.forEach(set -> sets.addSet(set.toLabel(), set.faults()));
            writer.writeResult(EXPERIMENTS.stream(), sets.build(), DELTAS, () -> RESULT);
            return writer.getDirectory();
        }
    }

    private static CampaignManifest createManifest(String identity, String submissionKey) {
        SearchOptions options = new SearchOptions(
                3,
                3,
                List.of(1L),
                List.of(REQUEST, Request.EMPTY),
                FaultFilter.DEFAULT,
                SearchOptions.Mode.WHOLE_RUN,
                SearchOptions.Packing.AUTO,
                1,
                100,
                List.of(),
                List.of(FINDING.toExperiment()),
                4);
        return new CampaignManifest(identity, submissionKey, "mesh.yaml", "{}", options, null);
    }
}
