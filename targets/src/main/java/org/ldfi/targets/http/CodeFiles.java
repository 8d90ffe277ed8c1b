package org.ldfi.targets.http;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Finds the code and configuration of the services: in the services file's directory, and at the paths in its commands. */
public final class CodeFiles {
    private static final Pattern CODE_NAME = Pattern.compile(
            "[^.]+|(config|package|appsettings).*\\.json|pom\\.xml|.*\\.(py|[cm]?js|ts|[jw]ar"
                    + "|class|java|kt|scala|go|rs|rb|php|pl|cs|dll|so|c|cc|cpp|h|exs?|beam|lua|sh|sql|conf|ya?ml|toml|ini|properties|env)");
    private static final Pattern SKIPPED_NAME =
            Pattern.compile("\\.(?!env).*|node_modules|__pycache__|(services|accepted).*\\.yaml");
    private static final Pattern WORD_SEPARATOR = Pattern.compile("[^\\w./+@-]+");
    private static final int MAX_DEPTH = 16;
    private static final int MAX_ENTRY_COUNT = 100_000;

    private final SortedSet<Path> paths = new TreeSet<>();
    private final Set<String> visitedDirectories = new HashSet<>();

    private int entryCount;

    CodeFiles(ServicesFile file) {

        addDirectory(file.directory(), "", MAX_DEPTH);
        file.listStartCommands().forEach(command -> addNamedPaths(file.directory(), command.text()));
    }

    private CodeFiles() {}

    /** Returns the code at the paths in {@code command}, which runs in {@code directory}. */
    public static CodeFiles ofCommand(Path directory, String command) {
        CodeFiles files = new CodeFiles();
        files.addNamedPaths(directory, command);
        return files;
    }

    /** Returns a text that changes with the content of any of the files. */
    public String computeChecksum() {
        return paths.stream()
                .map(path -> Long.toHexString(CodePin.computeChecksum(path)))
                .collect(Collectors.joining(" "));
    }

    private void addNamedPaths(Path directory, String command) {
        WORD_SEPARATOR
                .splitAsStream(command.replaceAll("\\$\\{?PWD}?", "."))
                .distinct()
                .forEach(word -> addNamedPath(directory.resolve(word).normalize()));
    }

    SortedSet<Path> getPaths() {
        return paths;
    }

    /** A script or a jar may load the files of its type beside it. */
    private void addNamedPath(Path path) {
        String name = path.toFile().getName();
        if (Files.isDirectory(path)) {
            addDirectory(path, "", MAX_DEPTH);
        } else if (isCode(path.toFile())) {
            paths.add(path);
            if (name.contains(".")) {
                addDirectory(path.resolveSibling(""), name.substring(name.lastIndexOf('.')), MAX_DEPTH);
            }
        }
    }

    private void addDirectory(Path directory, String suffix, int depth) {
        if (depth == 0
                || Files.exists(directory.resolve("campaign.json"))
                || !visitedDirectories.add(directory + "/*" + suffix)) {
            return;
        }
        boolean isSharedDirectory = List.of("/", System.getProperty("user.home"), System.getProperty("java.io.tmpdir"))
                .contains(directory.toString());
        for (File entry : Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0])) {
            if (++entryCount > MAX_ENTRY_COUNT
                    || SKIPPED_NAME.matcher(entry.getName()).matches()) {
                continue;
            }
            if (entry.isDirectory()) {
                addDirectory(entry.toPath(), suffix, isSharedDirectory ? 0 : depth - 1);
            } else if (entry.getName().endsWith(suffix) && isCode(entry)) {
                paths.add(entry.toPath());
            }
        }
    }

    private static boolean isCode(File entry) {
        return entry.isFile()
                && CODE_NAME.matcher(entry.getName()).matches()
                && (entry.getName().contains(".") || entry.canExecute());
    }
}
