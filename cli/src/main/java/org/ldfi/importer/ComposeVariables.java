package org.ldfi.importer;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.ldfi.meshfile.TextFile;

/** The variables of a Compose file, and their substitution as the Compose specification defines it. */
final class ComposeVariables {
    /** Ports, hosts and images are shorter. The limit also stops variables that double in size on each line. */
    static final int MAX_VALUE_LENGTH = 1_000;

    private static final Pattern ASSIGNMENT = Pattern.compile(
            "\\s*+(?:export\\s++)?(\\w++)\\s*+[=:]\\s*+(?:'([^']*+)'.*|\"([^\"]*+)\".*|(.*?)(?:\\s#.*)?)");
    /** An operand may hold one more level of references. */
    private static final Pattern REFERENCE =
            Pattern.compile("\\$(?:\\$|((?!\\d)\\w++)|\\{(\\w++)(?:(:?)([-+?])((?:[^{}]++|\\{[^{}]*+})*+))?})");

    private final Map<String, String> values;

    private ComposeVariables(Map<String, String> environment) {
        values = new HashMap<>(environment);
    }

    /** Returns {@code environment}, completed from the {@code .env} file beside {@code composeFile}. */
    static ComposeVariables load(Path composeFile, Map<String, String> environment) {
        ComposeVariables variables = new ComposeVariables(environment);
        Path file = composeFile.resolveSibling(".env");
        for (String line : Files.isRegularFile(file) ? TextFile.read(file).split("\\R") : new String[0]) {
            Matcher matcher = ASSIGNMENT.matcher(StringUtils.truncate(line, MAX_VALUE_LENGTH));
            if (matcher.matches() && !environment.containsKey(matcher.group(1))) {
                String value = matcher.group(2) != null
                        ? matcher.group(2)
                        : variables.expandText(Objects.requireNonNullElse(matcher.group(3), matcher.group(4))
                                .strip());
                variables.values.put(matcher.group(1), value);
            }
        }
        return variables;
    }

    String getValue(String name) {
        return values.getOrDefault(name, "");
    }

    String expandText(String text) {
        String expanded = REFERENCE
                .matcher(StringUtils.truncate(text, MAX_VALUE_LENGTH))
                .replaceAll(reference -> {
                    String name = reference.group(1) == null ? reference.group(2) : reference.group(1);
                    if (name == null) {
                        return "\\$";
                    }
                    boolean isSet =
                            ":".equals(reference.group(3)) ? !getValue(name).isEmpty() : values.containsKey(name);
                    return Matcher.quoteReplacement(
                            switch (Objects.toString(reference.group(4), "")) {
                                case "-" -> isSet ? getValue(name) : expandText(reference.group(5));
                                case "+" -> isSet ? expandText(reference.group(5)) : "";
                                default -> getValue(name);
                            });
                });
        return StringUtils.truncate(expanded, MAX_VALUE_LENGTH);
    }
}
