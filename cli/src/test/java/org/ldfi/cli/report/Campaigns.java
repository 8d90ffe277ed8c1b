package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.ldfi.cli.CommandResult;
import org.ldfi.cli.ExitCode;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.problem.ProblemFile;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.text.Formats;
import tools.jackson.databind.JsonNode;

/** Runs commands in this process, with their files in one temporary directory. */
record Campaigns(Path root) {
    record Run(Path path, CommandResult invocation) {
        CampaignResult readResult() {
            return CampaignDirectory.open(path).readResult();
        }

        List<Problem> readProblems() {
            return ProblemFile.read(CampaignDirectory.open(path)).orElseThrow().problems();
        }

        FindingRecord findBySubject(String subject) {
            List<FindingRecord> matches = readResult().findings().stream()
                    .filter(finding -> finding.cause().subject().equals(subject))
                    .toList();
            assertThat(matches).as(invocation.out()).hasSize(1);
            return matches.get(0);
        }

        String showFinding(String subject) {
            return execute("show", path, findBySubject(subject).id()).out();
        }

        /** Returns the data that report.html embeds. */
        JsonNode readPageData() {
            String page = readText(path.resolve("report.html"));
            String start = "type=\"application/json\">";
            String rest = page.substring(page.indexOf(start) + start.length());
            return StoreJson.MAPPER.readTree(rest.substring(0, rest.indexOf("</script>")));
        }
    }

    static CommandResult execute(Object... arguments) {
        CommandResult result = CommandResult.runLdfi(arguments);
        assertThat(result.exitCode()).as(result.err()).isNotEqualTo(ExitCode.INTERNAL_ERROR);
        return result;
    }

    Run run(String name, Object... arguments) {
        Path path = root.resolve(name);
        Stream<Object> command = Stream.of("run", "--output", path, "--workers", 2);
        return new Run(
                path, execute(Stream.concat(command, Arrays.stream(arguments)).toArray()));
    }

    Run runMesh(String name, String meshText, Object... arguments) {
        Stream<Object> mesh = Stream.of(writeFile(name + ".yaml", meshText));
        return run(name, Stream.concat(mesh, Arrays.stream(arguments)).toArray());
    }

    /** Runs the target whose text holds markup. It logs its experiments to {@link #getTargetLog}. */
    Run runMarkupTarget(String name) {
        String command = "python3 cli/src/test/resources/targets/markup_target.py " + Formats.quotePath(getTargetLog());
        Path requests = writeFile("requests.jsonl", "{\"<i>device</i>\": \"<svg onload=console.error(1)>\"}\n");
        return run(name, "--target-command", command, "--fault-kinds", "crash", "--requests", requests);
    }

    Path getTargetLog() {
        return root.resolve("target.log");
    }

    Path writeFile(String name, String text) {
        try {
            return Files.writeString(root.resolve(name), text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static String readText(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static String replaceOnce(String text, String target, String replacement) {
        assertThat(text).containsOnlyOnce(target);
        return text.replace(target, replacement);
    }
}
