package org.ldfi.targets.build;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the code and configuration that programs may load. */
final class CodeFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(CodeFiles.class);

    private static final Pattern CODE_NAME = Pattern.compile(
            "[^.]+|(config|package|appsettings).*\\.json|pom\\.xml|.*\\.(py|[cm]?js|ts|[jw]ar"
                    + "|class|java|kt|scala|go|rs|rb|php|pl|cs|dll|so|c|cc|cpp|h|exs?|beam|lua|sh|sql|conf|ya?ml|toml|ini|properties|env)");
    /** A coordinator rewrites its {@code raft-meta.conf} in each term. */
    private static final Pattern SKIPPED_NAME =
            Pattern.compile("\\.(?!env).*|node_modules|__pycache__|raft-meta\\.conf|(services|accepted).*\\.ya?ml");

    private static final Pattern CONFIGURATION_NAME =
            Pattern.compile(".*\\.(json|csv|conf|ya?ml|toml|ini|properties|env)");

    private static final int MAX_DEPTH = 16;
    private static final int MAX_ENTRY_COUNT = 100_000;

    private final NavigableSet<Path> paths = new TreeSet<>();
    private final Set<String> visitedDirectories = new HashSet<>();

    private int entryCount;

    private CodeFiles() {}

    /** Returns the code in the directories of {@code roots}, and the code that their files may load. */
    static NavigableSet<Path> findCode(List<Path> roots) {
        CodeFiles files = new CodeFiles();
        roots.forEach(files::addRoot);
        if (files.entryCount > MAX_ENTRY_COUNT) {
            LOGGER.warn("only the first {} files near {} are checked for changes", MAX_ENTRY_COUNT, roots);
        }
        return files.paths;
    }

    /** Returns the configuration files beside {@code path}, if that is a program. */
    static Stream<Path> findConfiguration(Path path) {
        File[] entries = isCode(path.toFile()) && !isSharedDirectory(path.resolveSibling(""))
                ? path.resolveSibling("").toFile().listFiles()
                : null;
        return Stream.ofNullable(entries)
                .flatMap(Arrays::stream)
                .filter(entry -> CONFIGURATION_NAME.matcher(entry.getName()).matches()
                        && !SKIPPED_NAME.matcher(entry.getName()).matches())
                .map(File::toPath);
    }

    static boolean isSharedDirectory(Path directory) {
        return List.of("/", System.getProperty("user.home"), System.getProperty("java.io.tmpdir"))
                .contains(directory.toString());
    }

    /** A script may load the files of its type below its directory; a jar loads only those beside it or in its manifest. */
    private void addRoot(Path path) {
        String name = path.toFile().getName();
        if (isCode(path.toFile())) {
            paths.add(path);
        }
        if (Files.isDirectory(path)) {
            addDirectory(path, "", MAX_DEPTH);
        } else if (name.endsWith(".jar")) {
            addDirectory(path.resolveSibling(""), ".jar", 1);
            readClassPath(path).stream()
                    .map(path::resolveSibling)
                    .filter(Files::isRegularFile)
                    .forEach(paths::add);
        } else if (isCode(path.toFile()) && name.contains(".")) {
            addDirectory(path.resolveSibling(""), name.substring(name.lastIndexOf('.')), MAX_DEPTH);
        }
    }

    private static List<String> readClassPath(Path jar) {
        try (JarFile file = new JarFile(jar.toFile())) {
            Manifest manifest = file.getManifest();
            String classPath =
                    manifest == null ? null : manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
            return classPath == null ? List.of() : List.of(classPath.split(" +"));
        } catch (IOException e) {
            // The JVM loads nothing through an unreadable jar either.
            return List.of();
        }
    }

    private void addDirectory(Path directory, String suffix, int depth) {
        if (depth == 0
                || Files.exists(directory.resolve("campaign.json"))
                || !visitedDirectories.add(directory + "/*" + suffix)) {
            return;
        }
        File[] entries = Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0]);
        // Past the limit, every search must leave out the same files.
        Arrays.sort(entries);
        for (File entry : entries) {
            if (++entryCount > MAX_ENTRY_COUNT
                    || SKIPPED_NAME.matcher(entry.getName()).matches()) {
                continue;
            }
            if (entry.isDirectory()) {
                addDirectory(entry.toPath(), suffix, isSharedDirectory(directory) ? 0 : depth - 1);
            } else if (entry.getName().endsWith(suffix) && isCode(entry)) {
                paths.add(entry.toPath());
            }
        }
    }

    static boolean isCode(File entry) {
        return entry.isFile()
                && CODE_NAME.matcher(entry.getName()).matches()
                && (entry.getName().contains(".") || entry.canExecute());
    }
}
