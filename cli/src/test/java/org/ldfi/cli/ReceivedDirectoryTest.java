package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.files.SyncedFiles;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.report.store.UnfinishedRun;

/** A command that reads an output directory runs nothing and changes nothing outside it, whatever the directory holds. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReceivedDirectoryTest {
    private static final String SERVICES = "services: {shop: {endpoints: {get: {}, put: {}}}}\n";
    private static final String UNDIVIDED_MESH = "version: 1\nentry: {call: shop.get}\n" + SERVICES;
    private static final String DIVIDED_MESH =
            "version: 2\nflows: {browse: {entry: {call: shop.get}}, buy: {entry: {call: shop.put}}}\n" + SERVICES;

    @TempDir
    Path directory;

    private String findingId = "";

    /** Without a result, the commands recover one from the log. */
    @ParameterizedTest
    @CsvSource({
        "false, new-result.tmp, own",
        "false, moving-result.tmp, own",
        "false, moving-campaign.tmp, own",
        "false, lock, marker",
        "true, lock, marker",
        "true, PART/new-result.tmp, own",
        "true, PART/lock, marker",
        "true, PART, own"
    })
    void symbolicLinkIsNeverFollowedByAWrite(boolean isDivided, String linkName, String targetName) throws IOException {
        Path own = runCampaign("own", UNDIVIDED_MESH);
        Files.writeString(own.resolve("summary.md"), "text of the reader");
        Path received = runCampaign("received", isDivided ? DIVIDED_MESH : UNDIVIDED_MESH);
        Path link = resolveName(received, linkName);
        Files.delete(resolveName(received, "PART/result.json"));
        Files.deleteIfExists(received.resolve("result.json"));
        SyncedFiles.deleteTree(link);
        Files.createSymbolicLink(link, directory.resolve(targetName));

        assertThat(runReadingCommands(received)).anyMatch(result -> result.err().contains("symbolic link"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void linkOfTheUserIsLeftAlone(boolean isDivided) throws IOException {
        Path received = runCampaign("received", isDivided ? DIVIDED_MESH : UNDIVIDED_MESH);
        Files.createSymbolicLink(received.resolve("previous"), directory);

        runLdfi("report", received).assertExitCode(ExitCode.FINDINGS);
    }

    @ParameterizedTest
    @CsvSource({
        "false, result.json, id",
        "false, result.json, replay",
        "false, problems.json, id",
        "true, PART/result.json, id",
        "true, PART/problems.json, id",
        "true, result.json, id"
    })
    void alteredTextEntersNoPrintedCommand(boolean isDivided, String fileName, String key) throws IOException {
        Path received = runCampaign("received", isDivided ? DIVIDED_MESH : UNDIVIDED_MESH);
        Path file = resolveName(received, fileName);
        String text = Files.readString(file)
                .replaceAll("(\"" + key + "\": \"[^\"]+)", "$1;touch marker")
                .replaceAll(",\\s*\"checksum\": \"\\w+\"", "");
        assertThat(text).contains(";touch marker");
        Files.writeString(file, text);

        assertThat(runReadingCommands(received))
                .noneMatch(result -> result.out().contains(";touch marker"));
    }

    @ParameterizedTest
    @CsvSource({"false, result.json", "true, result.json", "false, failing-sets.bin", "true, campaign.json"})
    void endlessOrOversizedFileIsAnInputError(boolean isDivided, String fileName) throws IOException {
        Path received = runCampaign("received", isDivided ? DIVIDED_MESH : UNDIVIDED_MESH);
        Path file = resolveName(received, "PART/" + fileName);
        if (fileName.equals("result.json")) {
            try (RandomAccessFile sparseFile = new RandomAccessFile(file.toFile(), "rw")) {
                sparseFile.setLength(3L << 30);
            }
        } else {
            Files.delete(file);
            Files.createSymbolicLink(file, Path.of("/dev/zero"));
        }

        assertThat(runReadingCommands(received)).anyMatch(result -> result.exitCode() == ExitCode.BAD_INPUT);
    }

    @Test
    void clusterInsideTheDirectoryIsNotOpened() throws IOException {
        Path received = runCampaign("received", UNDIVIDED_MESH);
        UnfinishedRun.ofCluster(Files.createDirectory(received.resolve("cluster")))
                .write(received);

        assertThat(runLdfi("show", received).assertExitCode(ExitCode.BAD_INPUT).err())
                .contains("fetch them with 'ldfi export'");
    }

    /** The author of an archive can put a cluster directory beside the output directory. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clusterIsOpenedOnlyAfterTheUserHasNamedIt(boolean isDivided) throws IOException {
        Path received = runCampaign("received", isDivided ? DIVIDED_MESH : UNDIVIDED_MESH);
        Path cluster = Files.createDirectory(directory.resolve("cluster"));
        Files.writeString(cluster.resolve("cluster.json"), "no JSON");
        UnfinishedRun.ofCluster(cluster).write(received);

        assertThat(runReadingCommands(received))
                .noneMatch(result -> result.err().contains("cluster.json"))
                .anyMatch(result -> result.err().contains("status --cluster " + cluster));

        runLdfi("status", "--cluster", Files.createSymbolicLink(directory.resolve("link"), cluster));
        assertThat(runLdfi("show", received).err()).contains("cluster.json");
    }

    @Test
    void replayPrintsNoControlCharacterOfARequest() throws IOException {
        Path received = runCampaign("received", UNDIVIDED_MESH + "requests: [{tier: \"gold\\x9b2J\"}]\n");

        assertThat(runLdfi("replay", received, findingId).out())
                .contains("gold")
                .doesNotContain(Character.toString(0x9b));
    }

    @Test
    void storedCommandDoesNotRun() throws IOException {
        Path received = directory.resolve("received");
        Path marker = directory.resolve("marker");
        String command = "touch '%s'; exec python3 -B '%s'".formatted(marker, Examples.findFile("targets/checkout.py"));
        runLdfi("run", "--target-command", command, "--max-faults", 1, "--output", received)
                .assertExitCode(ExitCode.FINDINGS);
        findingId = readFindingId(received);
        Files.delete(marker);
        Files.delete(received.resolve("diagnoses.json"));
        Files.delete(received.resolve("result.json"));

        assertThat(runReadingCommands(received)).anyMatch(result -> result.out().contains(findingId));
    }

    private Path runCampaign(String name, String mesh) throws IOException {
        Path output = directory.resolve(name);
        runLdfi(
                        "run",
                        Files.writeString(directory.resolve(name + ".yaml"), mesh),
                        "--max-faults",
                        1,
                        "--output",
                        output)
                .assertExitCode(ExitCode.FINDINGS);
        findingId = readFindingId(output);
        return output;
    }

    private static String readFindingId(Path output) {
        return PartsDirectory.listCampaigns(output)
                .get(0)
                .readResult()
                .findings()
                .get(0)
                .id();
    }

    /** {@code PART} stands for the directory of the first part. */
    private static Path resolveName(Path output, String name) {
        return output.resolve(name.replace(
                "PART", PartsDirectory.listCampaigns(output).get(0).getPath().toString()));
    }

    private List<CommandResult> runReadingCommands(Path received) throws IOException {
        Map<Path, String> expectedFiles = readOtherFiles(received);
        List<CommandResult> results = new ArrayList<>();
        for (List<Object> arguments : List.<List<Object>>of(
                List.of("show", received),
                List.of("show", received, findingId),
                List.of("report", received),
                List.of("fault-sets", received),
                List.of("experiments", received),
                List.of("formula", received),
                List.of("explain", received, "--fault", "crash:shop.0"),
                List.of("dependencies", received),
                List.of("compare", received, received),
                List.of("replay", received, findingId, "--emit", "istio"))) {
            CommandResult result = runLdfi(arguments.toArray());
            assertThat(readOtherFiles(received))
                    .as("the files after %s", arguments)
                    .isEqualTo(expectedFiles);
            assertThat(result.exitCode()).as("%s: %s", arguments, result.err()).isNotEqualTo(ExitCode.INTERNAL_ERROR);
            assertThat(result.err()).doesNotContain("Unknown option", "Missing required");
            results.add(result);
        }
        return results;
    }

    private Map<Path, String> readOtherFiles(Path received) throws IOException {
        Map<Path, String> contentsByFile = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path file : paths.filter(path -> !path.startsWith(received) && Files.isRegularFile(path))
                    .toList()) {
                contentsByFile.put(file, Files.readString(file, StandardCharsets.ISO_8859_1));
            }
        }
        return contentsByFile;
    }
}
