package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.report.Campaigns.execute;
import static org.ldfi.cli.report.Campaigns.readText;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.ldfi.cli.CommandResult;
import org.ldfi.cli.ExitCode;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.report.text.Formats;

/** Runs a series of campaigns that share one file of accepted findings. */
final class Nights {
    private final Campaigns campaigns;
    private final Path acceptedFile;
    private int nightCount;

    Nights(Path root) {
        campaigns = new Campaigns(root);
        acceptedFile = campaigns.writeFile("accepted.yaml", "version: 1\naccepted: []\n");
    }

    Path getAcceptedFile() {
        return acceptedFile;
    }

    String readLockFile() {
        return readText(LockFile.getPath(acceptedFile));
    }

    /** @param requests JSON objects, in which single quotes stand for double ones */
    String createRequestsOption(String... requests) {
        return "--requests="
                + campaigns.writeFile(
                        "requests-" + nightCount++ + ".jsonl",
                        String.join("\n", requests).replace('\'', '"'));
    }

    Campaigns.Run runMesh(String mesh, Object... options) {
        return runNight(campaigns.writeFile("mesh-" + nightCount++ + ".yaml", mesh), options);
    }

    Campaigns.Run runProgram(String program, Object... options) {
        Path file = campaigns.writeFile("target-" + nightCount++ + ".py", program);
        return runNight("--target-command=PYTHONPATH=examples/targets python3 -B " + Formats.quotePath(file), options);
    }

    /** Checks that no night that calls a finding worse exits with 0. */
    private Campaigns.Run runNight(Object target, Object... options) {
        Path path = campaigns.root().resolve("night-" + nightCount++);
        boolean hasWorkers =
                Stream.of(options).anyMatch(option -> option.toString().startsWith("--workers"));
        CommandResult result = execute(Stream.of(
                        Stream.of("run", target, "--output", path, "--accepted", acceptedFile),
                        Stream.<Object>of("--workers=2").filter(option -> !hasWorkers),
                        Stream.of(options))
                .flatMap(arguments -> arguments)
                .toArray());
        if (result.exitCode() == ExitCode.OK) {
            assertThat(result.out()).doesNotContainPattern("\\d worse");
        }
        return new Campaigns.Run(path, result);
    }

    static List<CampaignDirectory> listParts(Path path) {
        return PartsDirectory.listCampaigns(path);
    }

    void acceptFindings(Path path) {
        listParts(path).stream()
                .flatMap(part -> part.readResult().findings().stream())
                .map(FindingRecord::id)
                .distinct()
                .forEach(id -> acceptId(path, id).assertExitCode(ExitCode.OK));
    }

    CommandResult acceptId(Path path, String id) {
        return execute(
                "accept",
                path,
                id,
                "--accepted",
                acceptedFile,
                "--reason=known",
                "--owner=shop",
                "--expires=2999-01-01");
    }

    static void assertNight(Campaigns.Run night, int exitCode, String... texts) {
        String output = night.invocation().assertExitCode(exitCode).out();
        Stream.of(texts).forEach(text -> assertThat(output).containsIgnoringWhitespaces(text));
    }
}
