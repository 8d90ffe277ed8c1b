package org.ldfi.cli.report;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.ldfi.meshfile.TextFile;
import org.ldfi.meshfile.YamlNode;
import org.ldfi.meshfile.YamlTreeBuilder;
import org.ldfi.model.InputException;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.problem.Problem;

/** Reads and edits the YAML or JSON file of accepted findings. */
final class AcceptedFindingsFile {
    private static final int FORMAT_VERSION = 1;
    private static final Pattern ID = Pattern.compile("([0-9a-f]{2}|" + Problem.ID_PREFIX + ")[0-9a-f]{10}");

    private AcceptedFindingsFile() {}

    static List<Acceptance> read(Path file) {
        return parseEntries(TextFile.read(file), file);
    }

    /** Returns the text of {@code file} with {@code acceptance} added or updated. Comments and the other entries stay as they are. */
    static String formatWithEntry(Path file, Acceptance acceptance) {
        String text = Files.exists(file) ? TextFile.read(file) : "version: " + FORMAT_VERSION + "\naccepted: []\n";
        List<Acceptance> expected = new ArrayList<>(parseEntries(text, file));
        int index = expected.stream().map(Acceptance::id).toList().indexOf(acceptance.id());
        if (index < 0) {
            expected.add(0, acceptance);
        } else {
            expected.set(index, acceptance);
        }
        String edited = new AcceptedFileEditor(text, acceptance).putEntry(index);
        String message = file + ": cannot edit the entry " + acceptance.id()
                + " in this layout; write it by hand, and repeat the command without --reason, --owner and --expires";
        List<Acceptance> actual;
        try {
            actual = parseEntries(edited, file);
        } catch (InputException e) {
            throw new InputException(message, e);
        }
        if (!actual.equals(expected)) {
            throw new InputException(message);
        }
        return edited;
    }

    private static List<Acceptance> parseEntries(String text, Path file) {
        YamlNode root = YamlTreeBuilder.parse(text, file.toString());
        root.checkKeys("version", "accepted");
        root.getValue("version").asInteger(FORMAT_VERSION, FORMAT_VERSION);
        Map<String, Acceptance> acceptancesById = new LinkedHashMap<>();
        for (YamlNode item : root.readList("accepted")) {
            item.checkKeys("id", "reason", "owner", "expires");
            Acceptance acceptance = new Acceptance(
                    readId(item.getValue("id")),
                    readText(item.getValue("reason")),
                    readText(item.getValue("owner")),
                    readDate(item.getValue("expires")));
            if (acceptancesById.put(acceptance.id(), acceptance) != null) {
                throw item.createError("finding " + acceptance.id() + " is listed twice");
            }
        }
        return List.copyOf(acceptancesById.values());
    }

    private static String readId(YamlNode node) {
        String id = readText(node).toLowerCase(Locale.ROOT);
        if (!ID.matcher(id).matches()) {
            throw node.createError(
                    "id must be a finding's 12 hexadecimal digits, or a problem's p- and 10, but is '" + id + "'");
        }
        return id;
    }

    private static LocalDate readDate(YamlNode node) {
        try {
            return LocalDate.parse(readText(node));
        } catch (DateTimeParseException e) {
            throw node.createError("expires must be a date as YYYY-MM-DD, but is '" + e.getParsedString() + "'");
        }
    }

    private static String readText(YamlNode node) {
        if (node.asString().isBlank()) {
            throw node.createError(node.label() + " must not be empty");
        }
        return node.asString().strip();
    }
}
