package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

class DocumentationTest {
    private static final String ALL_PAGES = "org.ldfi.cli.ManualPages#listPages";

    private final CommandLine root = LdfiCommand.createCommandLine();

    @ParameterizedTest
    @MethodSource(ALL_PAGES)
    @ValueSource(
            strings = {
                "CHANGELOG.md",
                "benchmarks/README.md",
                "examples/deploy/README.md",
                "examples/molly/README.md",
                "fault-tests/README.md"
            })
    void everyRelativeLinkLeadsToAFileAndItsHeading(Path page) throws IOException {
        for (String link : ManualPages.findMatches(page, "]\\((?!https?:)([^)\\s]+)")) {
            String[] pathAndAnchor = link.split("#", 2);
            Path linkedFile = pathAndAnchor[0].isEmpty() ? page : page.resolveSibling(pathAndAnchor[0]);

            assertThat(linkedFile).exists();
            if (pathAndAnchor.length > 1) {
                assertThat(ManualPages.listAnchors(linkedFile)).as(link).contains(pathAndAnchor[1]);
            }
        }
    }

    @ParameterizedTest
    @MethodSource(ALL_PAGES)
    void everyRelativeLinkLeadsToAFileOfTheReleaseArchive(Path page) throws IOException {
        List<String> archivedPaths = ManualPages.findMatches(Path.of("packaging/assembly.xml"), "<include>([^/<]+)");

        for (String link : ManualPages.findMatches(page, "]\\((?!https?:)([^)\\s#]+)")) {
            assertThat(page.resolveSibling(link).normalize().getName(0).toString())
                    .as(link)
                    .isIn(archivedPaths);
        }
    }

    @ParameterizedTest
    @MethodSource(ALL_PAGES)
    void everyQuotedCommandAndOptionExists(Path page) throws IOException {
        for (String line : ManualPages.findMatches(page, "(?m)(?:^\\./|^|`\\./|`|\\$\\()ldfi ([a-z][^`#|;&\\n]*)")) {
            CommandLine command = root;
            for (String word : line.replaceAll("'[^']*'?|\"[^\"]*\"?", "QUOTED").split("[ \\[\\]]+")) {
                command = command.getSubcommands().getOrDefault(word, command);
                if (word.startsWith("--")) {
                    assertThat(command.getCommandSpec().optionsMap())
                            .as("ldfi %s", line)
                            .containsKey(word.split("=")[0]);
                }
            }
            // Prose can start a line with the product's name; a command line has an option.
            assertThat(command != root || !line.contains(" --"))
                    .as("ldfi %s", line)
                    .isTrue();
        }
    }

    @Test
    void everyCommandAndOptionIsDocumented() throws IOException {
        StringBuilder manual = new StringBuilder("--help --version");
        for (Path page : ManualPages.listPages()) {
            manual.append(Files.readString(page));
        }

        assertThat(listNames(root).distinct())
                .filteredOn(name -> manual.indexOf(name) < 0)
                .isEmpty();
    }

    private static Stream<String> listNames(CommandLine command) {
        if (command.getCommandSpec().usageMessage().hidden()
                || command.getCommandSpec().helpCommand()) {
            return Stream.empty();
        }
        return Stream.of(
                        Stream.of(command.getCommandName()),
                        command.getCommandSpec().options().stream()
                                .filter(option -> !option.hidden())
                                .map(OptionSpec::longestName),
                        command.getSubcommands().values().stream().flatMap(DocumentationTest::listNames))
                .flatMap(names -> names);
    }
}
