package org.ldfi.solver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.ldfi.campaign.transfer.Chunks;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.differential.TaskExecutor;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.TargetException;
import org.ldfi.model.TraceNode;

/** An upgrade keeps the outcomes and observations of a running campaign, so a change to them needs a new evidence version. */
class EvidenceVersionTest {
    private static final Path MESHES_FILE = Path.of("core/src/test/resources/evidence-meshes.yaml");
    private static final int RUNS_PER_MESH = 40;
    private static final int MAX_FAULT_COUNT = 4;

    @Test
    void outcomesAndObservationsAreThoseOfTheEvidenceVersion() throws IOException, TargetException {
        ByteString digest = ByteString.EMPTY;
        for (String text : Files.readString(MESHES_FILE).split("(?m)^---$")) {
            for (TaskResult.Ran run : runRandomExperiments(MeshFile.parse(text, MESHES_FILE.toString()))) {
                digest = Chunks.extendDigest(
                        digest,
                        ByteString.copyFromUtf8(run.judgement().outcome().name())
                                .concat(run.observation()));
            }
        }

        assertThat(HexFormat.of().formatHex(digest.toByteArray(), 0, 8))
                .as(
                        "unless a stored observation keeps its meaning, change SearchVersion.EVIDENCE_VERSION with this digest")
                .isEqualTo("78461438c868f2d1");
    }

    /** Its observations lack the spans that an export carries, and its passes were not checked for a second answer. */
    @Test
    void theEvidenceOfRelease060IsNotReused() {
        assertThat(SearchVersion.hasCurrentEvidence(0x8f01_b1ef_7c5d_89b8L)).isFalse();
    }

    /** Each fault is one that the run with the earlier faults reaches. The worker has no lineage, so it reports whole traces. */
    private static List<TaskResult.Ran> runRandomExperiments(Mesh mesh) throws TargetException {
        List<FaultKind> kinds = mesh.getOfferedKinds().kinds();
        SearchWorker worker = new SearchWorker(new OptionsBuilder(mesh.requests(), MAX_FAULT_COUNT)
                .setFilter(new FaultFilter(kinds, List.of(), List.of()))
                .build());
        Emulator emulator = new Emulator(mesh);
        Random random = new Random(1);
        List<TaskResult.Ran> runs = new ArrayList<>();
        for (int index = 0; index < RUNS_PER_MESH; index++) {
            Experiment experiment = new Experiment(
                    1, mesh.requests().get(index % mesh.requests().size()), FaultSet.EMPTY);
            for (int count = random.nextInt(MAX_FAULT_COUNT + 1); count > 0; count--) {
                experiment = addReachedFault(experiment, emulator, kinds, random);
            }
            Task task = new Task.Run(index, 0, 0, experiment, Purpose.CANDIDATE, false);
            runs.add((TaskResult.Ran) TaskExecutor.executeTask(worker, () -> new Emulator(mesh), task, 0));
        }
        return runs;
    }

    private static Experiment addReachedFault(
            Experiment experiment, Emulator emulator, List<FaultKind> kinds, Random random) throws TargetException {
        TraceNode root = EvidenceChecker.checkEvidence(experiment, emulator.run(experiment))
                .getCompleteRoot();
        List<String> ids = root == null
                ? List.of()
                : new FaultSet(List.copyOf(InjectionPoints.collectPoints(root, kinds, fault -> true))).getIds();
        return ids.isEmpty()
                ? experiment
                : new Experiment(
                        experiment.seed(),
                        experiment.request(),
                        experiment.faults().with(Fault.parse(ids.get(random.nextInt(ids.size())))));
    }
}
