package org.ldfi.targets.build;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.ldfi.targets.external.ShellCommand;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the files that commands name, and the code and configuration that they may load. */
final class CodeFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(CodeFiles.class);

    private static final Pattern CODE_NAME = Pattern.compile(
            "[^.]+|(config|package|appsettings).*\\.json|pom\\.xml|.*\\.(py|[cm]?js|ts|[jw]ar"
                    + "|class|java|kt|scala|go|rs|rb|php|pl|cs|dll|so|c|cc|cpp|h|exs?|beam|lua|sh|sql|conf|ya?ml|toml|ini|properties|env)");
    private static final Pattern SKIPPED_NAME =
            Pattern.compile("\\.(?!env).*|node_modules|__pycache__|(services|accepted).*\\.yaml");
    private static final Pattern SHELL_WORD =
            Pattern.compile("(?:'[^']*+'|\"[^\"]*+\"|\\\\.|[^\\s'\"\\\\;&|<>()]++)++");
    private static final Pattern OUTPUT_REDIRECTION = Pattern.compile(">\\s*" + SHELL_WORD);

    /** Splits a word such as {@code --config=a.json}, a class path, or a nested command. */
    private static final Pattern PATH_SEPARATOR = Pattern.compile("[\\p{ASCII}&&[^\\w./+@-]]+");

    private static final int MAX_DEPTH = 16;
    private static final int MAX_ENTRY_COUNT = 100_000;

    private final NavigableSet<Path> paths = new TreeSet<>();
    private final Set<String> visitedDirectories = new HashSet<>();

    private int entryCount;

    private CodeFiles() {}

    /** Returns the existing files and directories that {@code commands} name, by that name, without logs and redirected output. */
    static SortedMap<String, Path> findNamedPaths(List<ShellCommand> commands) {
        SortedMap<String, Path> pathsByName = new TreeMap<>();
        for (ShellCommand command : commands) {
            for (String name : listWords(command.text())) {
                // Unlike Path, File accepts a word that the locale cannot encode.
                File file = name.startsWith("/")
                        ? new File(name)
                        : new File(command.workingDirectory().toFile(), name);
                if (!name.isEmpty() && !name.endsWith(".log") && file.exists()) {
                    pathsByName.put(name, file.toPath().normalize());
                }
            }
        }
        return pathsByName;
    }

    private static List<String> listWords(String command) {
        String text = OUTPUT_REDIRECTION.matcher(command).replaceAll(" ").replaceAll("\\$\\{?PWD}?", ".");
        List<String> words = new ArrayList<>(List.of(PATH_SEPARATOR.split(text)));
        SHELL_WORD.matcher(text).results().map(MatchResult::group).forEach(quoted -> {
            String word = quoted.replaceAll("'([^']*)'|\"([^\"]*)\"|\\\\(.)", "$1$2$3");
            words.add(word);
            words.add(word.substring(word.indexOf('=') + 1));
        });
        return words;
    }

    /** Returns the code in the directories of {@code roots}, and the code that their files may load. */
    static NavigableSet<Path> findCode(List<Path> roots) {
        CodeFiles files = new CodeFiles();
        roots.forEach(files::addRoot);
        if (files.entryCount > MAX_ENTRY_COUNT) {
            LOGGER.warn("only the first {} files near {} are checked for changes", MAX_ENTRY_COUNT, roots);
        }
        return files.paths;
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
        boolean isSharedDirectory = List.of("/", System.getProperty("user.home"), System.getProperty("java.io.tmpdir"))
                .contains(directory.toString());
        File[] entries = Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0]);
        // Past the limit, every search must leave out the same files.
        Arrays.sort(entries);
        for (File entry : entries) {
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

    static boolean isCode(File entry) {
        return entry.isFile()
                && CODE_NAME.matcher(entry.getName()).matches()
                && (entry.getName().contains(".") || entry.canExecute());
    }
}
