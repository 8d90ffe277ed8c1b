package org.ldfi.importer;

import static java.util.stream.Collectors.joining;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.ldfi.report.text.Formats;

/**
 * The {@code docker compose} commands of a draft, and the files that they name.
 *
 * @param source the user's Compose file
 * @param output the services file, in whose directory the commands run
 */
record ComposeCommands(Path source, Path output) {
    private static final Pattern DEFAULT_NAME = Pattern.compile("(docker-)?compose\\.ya?ml");
    /** Compose applies the first of these that exists, whichever of the default names the main file has. */
    private static final List<String> DEFAULT_OVERRIDE_NAMES = List.of(
            "compose.override.yml",
            "compose.override.yaml",
            "docker-compose.override.yml",
            "docker-compose.override.yaml");

    /** Returns the path of the draft's {@link ComposeOverride}. */
    Path getOverridePath() {
        return replaceExtension(output, ".compose.yaml");
    }

    /** Returns the override file that a plain {@code docker compose up} would apply, and that {@code -f} would omit. */
    Optional<Path> findUserOverride() {
        Stream<Path> defaultOverrides =
                DEFAULT_NAME.matcher(String.valueOf(source.getFileName())).matches()
                        ? DEFAULT_OVERRIDE_NAMES.stream().map(source::resolveSibling)
                        : Stream.empty();
        return Stream.concat(
                        defaultOverrides,
                        Stream.of(".override.yaml", ".override.yml")
                                .map(extension -> replaceExtension(source, extension)))
                .filter(Files::isRegularFile)
                .findFirst();
    }

    /** The commands use a project of their own, so that {@code down} removes none of the user's containers. */
    Map<String, String> formatCommands(boolean needsBuild) {
        String directoryName = Objects.toString(
                source.toAbsolutePath().resolveSibling(".").normalize().getFileName(), "");
        String prefix = "docker compose -p ldfi-"
                + directoryName.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9_-]", "")
                + Stream.of(Optional.of(source), findUserOverride(), Optional.of(getOverridePath()))
                        .flatMap(Optional::stream)
                        .map(path -> " -f " + Formats.quotePath(toRelativePath(path)))
                        .collect(joining());
        Map<String, String> commands = new LinkedHashMap<>();
        if (needsBuild) {
            // "up" alone would reuse the image of an earlier version of the code.
            commands.put("prepare", prefix + " build");
        }
        commands.put("start", prefix + " up");
        commands.put("stop", prefix + " down --timeout 1");
        return commands;
    }

    private Path toRelativePath(Path path) {
        return output.toAbsolutePath()
                .resolveSibling(".")
                .normalize()
                .relativize(path.toAbsolutePath().normalize());
    }

    private static Path replaceExtension(Path path, String extension) {
        return path.resolveSibling(
                StringUtils.substringBeforeLast(String.valueOf(path.getFileName()), ".") + extension);
    }
}
