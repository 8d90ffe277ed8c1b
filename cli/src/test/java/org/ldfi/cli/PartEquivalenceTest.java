package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.PartsDirectory;

/** A flow gets the same answers from every command, whether it is a campaign's only part or runs beside a flow that passes. */
class PartEquivalenceTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void flowHasEqualAnswersAloneAndBesideAPassingFlow(long seed) throws IOException {
        GeneratedFlow flow = GeneratedFlow.generateFlow(seed);

        assertThat(collectAnswers("divided", flow.divided())).isEqualTo(collectAnswers("alone", flow.alone()));
    }

    private List<String> collectAnswers(String name, String meshText) throws IOException {
        Path root = Files.createDirectory(directory.resolve(name));
        Path mesh = Files.writeString(root.resolve("mesh.yaml"), meshText);
        Path fixedMesh = Files.writeString(root.resolve("fixed.yaml"), meshText.replace("attempts: 2", "attempts: 3"));
        Path monday = root.resolve("monday");
        Path accepted = root.resolve("accepted.yaml");
        List<String> answers = new ArrayList<>();
        answers.add(runNight(mesh, monday));

        // A kill before the first export leaves only the log.
        for (Path path : List.of(findPart(monday).getPath(), monday)) {
            for (String fileName : List.of("result.json", "report.html", "problems.json")) {
                Files.deleteIfExists(path.resolve(fileName));
            }
        }
        answers.add("show " + runLdfi("show", monday).exitCode());
        List<FindingRecord> findings = findPart(monday).readResult().findings();
        assertThat(findings).isNotEmpty();
        for (FindingRecord finding : findings) {
            Stream.of(
                            runLdfi("show", monday, finding.id()),
                            runLdfi("replay", monday, finding.id()),
                            runLdfi("replay", monday, finding.id(), mesh),
                            runLdfi("replay", monday, finding.id(), fixedMesh),
                            runLdfi(
                                    "accept",
                                    monday,
                                    finding.id(),
                                    "--accepted",
                                    accepted,
                                    "--reason=known",
                                    "--owner=shop",
                                    "--expires=2999-01-01"))
                    .forEach(result -> answers.add(finding.id() + " " + result.exitCode()));
            assertSetFails(mesh, finding.seed(), finding.faults().getIds());
        }
        for (long routingSeed = 0; routingSeed <= 1; routingSeed++) {
            for (String set : runLdfi("fault-sets", findPart(monday).getPath(), "--seed", routingSeed)
                    .out()
                    .lines()
                    .toList()) {
                answers.add(set);
                assertSetFails(mesh, routingSeed, List.of(set.split(" ")));
            }
        }
        answers.add("report " + runLdfi("report", monday).exitCode());

        Path tuesday = root.resolve("tuesday");
        Path wednesday = root.resolve("wednesday");
        answers.add(runNight(mesh, tuesday, "--baseline=" + monday, "--accepted=" + accepted, "--max-experiments=1"));
        answers.add(runNight(mesh, wednesday, "--baseline=" + tuesday, "--accepted=" + accepted));
        answers.add(runNight(fixedMesh, root.resolve("thursday"), "--baseline=" + wednesday));
        return answers;
    }

    private static String runNight(Path mesh, Path output, String... options) {
        CommandResult result =
                runLdfi(Stream.concat(Stream.of("run", mesh, "--workers=2", "--output", output), Stream.of(options))
                        .toArray());
        assertThat(result.exitCode()).as(result.err()).isIn(ExitCode.OK, ExitCode.FINDINGS, ExitCode.INCOMPLETE);
        return output.getFileName() + " " + result.exitCode() + " " + describePart(findPart(output));
    }

    /** Returns the verdict, the findings and their statuses. */
    static String describePart(CampaignDirectory part) {
        return part.readResult().verdict() + " "
                + part.readResult().findings().stream()
                        .map(FindingRecord::id)
                        .sorted()
                        .toList() + " "
                + Comparison.read(part).stream()
                        .flatMap(comparison -> comparison.changes().stream())
                        .map(change -> change.finding().id() + " " + change.status())
                        .sorted()
                        .toList();
    }

    /** Returns the part of the flow {@code main}, which is the first. */
    static CampaignDirectory findPart(Path output) {
        return PartsDirectory.listCampaigns(output).get(0);
    }

    private static void assertSetFails(Path mesh, long seed, List<String> faultIds) {
        assertThat(runLdfi(Stream.concat(
                                        Stream.of("inject", mesh, "--flow=main", "--seed=" + seed),
                                        faultIds.stream().map(id -> "--fault=" + id))
                                .toArray())
                        .out())
                .as("%s", faultIds)
                .contains("\"outcome\":\"fail\"");
    }
}
