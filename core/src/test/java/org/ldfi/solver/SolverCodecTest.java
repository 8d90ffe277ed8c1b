package org.ldfi.solver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.model.RunNotes;
import org.ldfi.solver.diagram.DiagramBuilder;
import org.ldfi.solver.diagram.SetLabel;
import org.ldfi.solver.proto.FailingSetMessage;

class SolverCodecTest {
    private static final Request REQUEST = new Request(Map.of("device", "tv", "région", ""));
    private static final Experiment EXPERIMENT =
            new Experiment(-7, REQUEST, FaultSet.parse(List.of("crash:a.0", "drop-request:a:b c@1")));
    private static final Cause CAUSE = new Cause(Outcome.MISSING_EVIDENCE, "service", "subject", "mechanism");
    private static final Judgement JUDGEMENT = new Judgement(
            Outcome.MISSING_EVIDENCE,
            "reason",
            -3,
            CAUSE,
            "",
            "differs",
            new RunNotes(List.of(new RunNotes.Remark("cache", "no proxy")), List.of(), "varied"));
    private static final ByteString BYTES = ByteString.copyFromUtf8("bytes");

    @Test
    void optionsSurviveEncoding() {
        SearchOptions options = new OptionsBuilder(List.of(REQUEST, Request.EMPTY), 4)
                .setMaxCrashes(2)
                .setSeeds(List.of(5L, Long.MIN_VALUE))
                .setFilter(new FaultFilter(List.of(FaultKind.CRASH), List.of("crash:a*"), List.of("*.1")))
                .setMode(SearchOptions.Mode.WHOLE_RUN)
                .setPacking(SearchOptions.Packing.OFF)
                .setConfirmCount(Integer.MAX_VALUE)
                .setClassBy(List.of("device"))
                .setWarmStart(List.of(EXPERIMENT))
                .build();

        assertThat(SolverCodec.decodeOptions(SolverCodec.encodeOptions(options)))
                .isEqualTo(options);
    }

    @Test
    void tasksAndResultsSurviveEncoding() {
        for (Task task : List.of(
                new Task.Run(1, -2, 3, EXPERIMENT, Purpose.CONFIRMATION, true),
                new Task.Solve(1, 2, 3, BYTES),
                new Task.Solve(0, 0, 0, ByteString.EMPTY))) {
            assertThat(SolverCodec.decodeTask(SolverCodec.encodeTask(task))).isEqualTo(task);
        }
        for (TaskResult result : List.of(
                new TaskResult.Ran(1, JUDGEMENT, BYTES, 2),
                new TaskResult.Ran(0, new Judgement(Outcome.PASS, "", 0, null, null), ByteString.EMPTY, 0),
                new TaskResult.Solved(1, BYTES))) {
            assertThat(SolverCodec.decodeResult(SolverCodec.encodeResult(result)))
                    .isEqualTo(result);
        }
    }

    @Test
    void failingSetsSurviveEncodingAcrossItems() {
        SplittableRandom random = new SplittableRandom(1);
        DiagramBuilder builder = new DiagramBuilder();
        for (int index = 0; index < 50_000; index++) {
            BitSet requests = BitSet.valueOf(new long[] {random.nextInt(1, 4)});
            builder.addSet(
                    new SetLabel(random.nextInt(2), requests, "id" + random.nextInt(2), random.nextBoolean()),
                    FaultSet.parse(random.ints(3, 0, 500)
                            .mapToObj(number -> "crash:store." + number)
                            .toList()));
        }

        List<ByteString> items = FailingSetCodec.encodeItems(builder.build()).toList();

        assertThat(items).hasSizeGreaterThan(1);
        assertThat(FailingSetCodec.decodeItems(items).streamSets().toList())
                .isEqualTo(builder.build().streamSets().toList());
    }

    @Test
    void aBlockOfAnEarlierReleaseHoldsSeveralFailingSets() {
        FailingSetMessage.Builder message = FailingSetMessage.newBuilder();
        message.getBlockBuilder()
                .addAllFaultIds(List.of("crash:b.0", "crash:a.0"))
                .addAllRows(List.of(0, 1, 0, 0, 1, 1))
                .addHeadersBuilder()
                .setRequests(ByteString.copyFrom(new byte[] {1}))
                .setFindingId("id");

        assertThat(FailingSetCodec.decodeItems(List.of(message.build().toByteString()))
                        .streamSets())
                .extracting(set -> set.findingId() + " " + set.faults())
                .containsExactly("id crash:a.0", "id crash:b.0");
    }

    @Test
    void anItemWithoutABlockHoldsOneFailingSet() {
        FailingSetMessage message = FailingSetMessage.newBuilder()
                .setSeed(3)
                .setRequests(ByteString.copyFrom(new byte[] {5}))
                .addAllFaultIds(EXPERIMENT.faults().getIds())
                .setFindingId("id")
                .build();

        assertThat(FailingSetCodec.decodeItems(List.of(message.toByteString())).streamSets())
                .containsExactly(new FailingSet(3, BitSet.valueOf(new long[] {5}), EXPERIMENT.faults(), "id", false));
    }

    @Test
    void exportedRecordsSurviveEncoding() {
        Finding finding = new Finding("id", CAUSE, EXPERIMENT, 2, JUDGEMENT, 9, 3);

        CountedExperiment counted = new CountedExperiment(EXPERIMENT, JUDGEMENT, Purpose.AUDIT, 4);

        assertThat(SolverCodec.decodeFinding(SolverCodec.encodeFinding(finding)))
                .isEqualTo(finding);
        assertThat(SolverCodec.decodeFinding(SolverCodec.encodeFinding(finding).toBuilder()
                        .clearAffectedRequestCount()
                        .setAffectedRequests(SolverCodec.encodeBitSet(BitSet.valueOf(new long[] {5, 1})))
                        .build()))
                .as("format 6")
                .isEqualTo(finding);

        assertThat(SolverCodec.decodeCountedExperiment(SolverCodec.encodeCountedExperiment(counted)))
                .isEqualTo(counted);
    }
}
