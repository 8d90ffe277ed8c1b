package org.ldfi.targets.build;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.ldfi.targets.external.ShellCommand;

/** Finds the paths that shell commands name, without running them. */
final class NamedPaths {
    private static final Pattern SHELL_WORD =
            Pattern.compile("(?:'[^']*+'|\"[^\"]*+\"|\\\\.|[^\\s'\"\\\\;&|<>()]++)++");
    private static final Pattern OUTPUT_REDIRECTION = Pattern.compile(">\\s*" + SHELL_WORD);
    private static final Pattern VARIABLE = Pattern.compile("\\$(\\w+)|\\$\\{(\\w+)}");

    /** Splits a word such as {@code --config=a.json}, a class path, or a nested command. */
    private static final Pattern PATH_SEPARATOR = Pattern.compile("[\\p{ASCII}&&[^\\w./+@-]]+");

    /** These files change by themselves, and link to the directories and output streams of every process. */
    private static final Pattern KERNEL_PATH = Pattern.compile("/(proc|sys|dev/(fd|std(in|out|err)))(/.*)?");

    private NamedPaths() {}

    /** Returns the existing files and directories that {@code commands} name, by that name, without logs and redirected output. */
    static SortedMap<String, Path> findPaths(List<ShellCommand> commands) {
        SortedMap<String, Path> pathsByName = new TreeMap<>();
        for (ShellCommand command : commands) {
            for (String name : listNames(command.text())) {
                // Unlike Path, File accepts a word that the locale cannot encode.
                File file = new File(resolveName(command.workingDirectory().toString(), name));
                if (isPossibleInput(name, file)) {
                    pathsByName.put(name, normalizePath(file.toPath()));
                }
            }
        }
        return pathsByName;
    }

    /** Keeps a {@code ..} after a symbolic link. No link is resolved, since a deployment may change it. */
    private static Path normalizePath(Path path) {
        return resolveLinks(path).equals(resolveLinks(path.normalize())) ? path.normalize() : path;
    }

    /** Returns the real path of {@code path}, or {@code path} itself if it does not exist. */
    static Path resolveLinks(Path path) {
        try {
            return path.toRealPath();
        } catch (IOException e) {
            return path;
        }
    }

    static boolean isPossibleInput(String name, File file) {
        return !name.endsWith(".log") && !KERNEL_PATH.matcher(name).matches() && file.exists();
    }

    /** A {@code cd} may be in a subshell, so a word is resolved against every earlier directory. */
    private static List<String> listNames(String command) {
        Map<String, String> variables = new HashMap<>(System.getenv());
        variables.put("PWD", ".");
        List<String> directories = new ArrayList<>(List.of(""));
        List<String> names = new ArrayList<>();
        String previousWord = "";
        String text = OUTPUT_REDIRECTION.matcher(command).replaceAll(" ");
        for (MatchResult match : SHELL_WORD.matcher(text).results().toList()) {
            String word = expandWord(match.group(), variables);
            String[] assignment = word.split("=", 2);
            List<String> parts = new ArrayList<>(List.of(word, assignment[assignment.length - 1]));
            PATH_SEPARATOR.splitAsStream(word).forEach(parts::add);
            parts.removeIf(String::isEmpty);
            directories.forEach(directory -> parts.forEach(part -> names.add(resolveName(directory, part))));
            if (previousWord.equals("cd")) {
                directories.add(resolveName(directories.get(directories.size() - 1), word));
            } else if (assignment.length == 2) {
                variables.put(assignment[0], assignment[1]);
            }
            previousWord = word;
        }
        return names;
    }

    private static String expandWord(String word, Map<String, String> variables) {
        String unquoted =
                word.replaceFirst("(^|=)~/", "$1\\$HOME/").replaceAll("'([^']*)'|\"([^\"]*)\"|\\\\(.)", "$1$2$3");
        return VARIABLE.matcher(unquoted).replaceAll(variable -> {
            String name = Objects.requireNonNullElse(variable.group(1), variable.group(2));
            // A word such as PATH=bin:$PATH names only what it adds.
            return unquoted.startsWith(name + "=")
                    ? ""
                    : Matcher.quoteReplacement(variables.getOrDefault(name, variable.group()));
        });
    }

    private static String resolveName(String directory, String name) {
        return directory.isEmpty() || name.startsWith("/") ? name : directory + "/" + name;
    }
}
