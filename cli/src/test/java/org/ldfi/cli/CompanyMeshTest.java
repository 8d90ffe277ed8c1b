package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.MeshDocument;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Results;
import org.ldfi.model.TargetException;
import org.ldfi.model.TraceNode;

class CompanyMeshTest {
    @TempDir
    Path directory;

    @Test
    void fiftyFlowsOnAThousandServicesHaveTheSizesOfACompany() throws TargetException {
        MeshDocument document = MeshFile.parseInputDocument(
                runLdfi("mesh", "generate", "--flows", 50, "--services", 1000)
                        .assertExitCode(ExitCode.OK)
                        .out(),
                "company");

        List<Mesh.Service> services = document.flows().get(0).services();
        assertThat(services).hasSize(1000);
        assertThat(services.stream().map(Mesh.Service::owner).distinct()).hasSize(100);
        assertThat(document.flows()).hasSize(50);
        assertThat(document.flows().stream()
                        .mapToInt(flow -> flow.requests().size())
                        .sum())
                .isEqualTo(100_000);
        assertThat(document.flows().stream()
                        .mapToLong(flow -> flow.requests().stream().distinct().count())
                        .sum())
                .isBetween(7_000L, 14_000L);
        assertThat(countPoints(document.flows().get(0))).isBetween(18_000, 22_000);
        for (Mesh flow : document.flows().subList(1, 50)) {
            assertThat(countPoints(flow)).isBetween(450, 5_800);
        }
    }

    private static int countPoints(Mesh flow) throws TargetException {
        Experiment experiment = new Experiment(1, flow.requests().get(0), FaultSet.EMPTY);
        TraceNode root = EvidenceChecker.checkEvidence(experiment, new Emulator(flow).run(experiment))
                .getCompleteRoot();
        assertThat(root.getResult()).isEqualTo(Results.PASS);
        return InjectionPoints.collectPoints(root, FaultFilter.DEFAULT.toPredicate())
                .size();
    }

    @Test
    void onlyPlantedDefectsFailAfterTheLossOfAZone() throws IOException {
        for (int defectCount : List.of(0, 7)) {
            Path mesh = Files.writeString(
                    directory.resolve("mesh.yaml"),
                    runLdfi(
                                    "mesh",
                                    "generate",
                                    "--flows",
                                    2,
                                    "--services",
                                    30,
                                    "--points",
                                    150,
                                    "--request-count",
                                    2,
                                    "--defects",
                                    defectCount)
                            .out());

            runLdfi(
                            "run",
                            mesh,
                            "--scope",
                            "zone-loss",
                            "--seed",
                            0,
                            "--output",
                            directory.resolve("output" + defectCount))
                    .assertExitCode(defectCount == 0 ? ExitCode.OK : ExitCode.FINDINGS);
        }
    }
}
