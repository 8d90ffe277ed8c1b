package org.ldfi.importer;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.commons.text.WordUtils;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.common.FlowStyle;

/** Writes a {@link Draft} as YAML, with each task as a comment beside the key that it concerns. */
final class DraftWriter {
    private static final int COMMENT_WIDTH = 110;
    /** The characters that would end a comment, that YAML forbids, or that a terminal would interpret. */
    private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{C}\\p{Zl}\\p{Zp}]");

    private final Dump dump = new Dump(DumpSettings.builder()
            .setDefaultFlowStyle(FlowStyle.FLOW)
            .setSplitLines(false)
            .build());
    private final List<String> lines = new ArrayList<>();
    private final List<String> tasks = new ArrayList<>();

    private DraftWriter() {}

    static Importer.Result writeDraft(Draft draft, String origin) {
        DraftWriter writer = new DraftWriter();
        writer.addComment("", "A services file for ldfi, drafted from " + origin + ". Work through each TODO.");
        draft.notes().forEach(note -> writer.addComment("", note));
        draft.tasks().forEach(task -> writer.addTask("", "", task));
        writer.addTask(
                "", "", "Have every service copy the trace context to the calls that it makes, as OpenTelemetry does.");
        writer.addKey("", "version", 1);
        draft.commands().forEach((key, command) -> writer.addKey("", key, command));
        writer.lines.addAll(List.of("", "services:"));
        draft.services().forEach(writer::addService);
        writer.addRequest(draft.request());
        return new Importer.Result(
                String.join("\n", writer.lines) + "\n",
                draft.services().size(),
                draft.notes().stream()
                        .map(note -> UNPRINTABLE.matcher(note).replaceAll(" "))
                        .toList(),
                writer.tasks,
                draft.extraFiles());
    }

    private void addService(Draft.Service service) {
        lines.add("  " + service.name() + ":");
        service.notes().forEach(note -> addComment("    ", note));
        service.tasks().forEach(task -> addTask("    ", service.name() + ": ", task));
        service.settings().forEach((key, value) -> addKey("    ", key, value));
    }

    private void addRequest(Draft.Request request) {
        lines.addAll(List.of(
                "",
                "# The client's request. In the path, headers and body, ${run_id} is a new UUID in each run.",
                "request:"));
        addTask("  ", "request: ", request.task());
        addKey("  ", "service", request.service());
        addKey("  ", "method", request.method());
        addKey("  ", "path", request.path());
        lines.add("");
        addTask(
                "",
                "",
                "Say what success means under 'expect'. By default it is any 2xx status, so a double charge passes.");
        lines.addAll(List.of(
                "# expect:",
                "#   status: 200",
                "#   command: ./check.sh   # exit code 1 reports a violation",
                "",
                "# How long ldfi waits for calls that follow a response, such as retries in the background. If your services",
                "# make none, a shorter time than the default of 35000 can save minutes.",
                "# late_window_ms: 1000"));
    }

    /** Lets the library quote the value, by writing a mapping of one key and removing its braces. */
    private void addKey(String indent, String key, Object value) {
        String mapping = dump.dumpToString(Map.of(key, value)).strip();
        lines.add(indent + mapping.substring(1, mapping.length() - 1));
    }

    private void addTask(String indent, String subject, String task) {
        addComment(indent, "TODO: " + task);
        tasks.add(UNPRINTABLE.matcher(subject + task).replaceAll(" "));
    }

    private void addComment(String indent, String text) {
        String prefix = indent + "# ";
        lines.add(prefix
                + WordUtils.wrap(UNPRINTABLE.matcher(text).replaceAll(" "), COMMENT_WIDTH, "\n" + prefix, false));
    }
}
