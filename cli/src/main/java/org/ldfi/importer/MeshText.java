package org.ldfi.importer;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.json.JsonMapper;

/** Formats a drafted mesh as YAML, with the source of each value as a comment. */
final class MeshText {
    private static final Pattern PLAIN_SCALAR = Pattern.compile("\\w[\\w.-]*");

    private final StringBuilder text = new StringBuilder();

    private MeshText() {}

    static String formatMesh(Map<String, Object> mesh) {
        MeshText writer = new MeshText();
        writer.appendEntries(mesh, "", "");
        return writer.text.toString();
    }

    private void appendEntries(Map<?, ?> entries, String firstIndent, String indent) {
        String prefix = firstIndent;
        for (Map.Entry<?, ?> entry : entries.entrySet()) {
            text.append(prefix).append(formatInline(entry.getKey())).append(':');
            prefix = indent;
            if (entry.getValue() instanceof Map<?, ?> map && !map.isEmpty()) {
                text.append('\n');
                appendEntries(map, indent + "  ", indent + "  ");
            } else if (entry.getValue() instanceof List<?> items
                    && items.stream().anyMatch(item -> !(item instanceof String))) {
                text.append('\n');
                items.forEach(item -> appendItem(item, indent + "  "));
            } else {
                appendLine(entry.getValue());
            }
        }
    }

    private void appendItem(Object item, String indent) {
        if (item instanceof Map<?, ?> map && !map.isEmpty()) {
            appendEntries(map, indent + "- ", indent + "  ");
        } else {
            text.append(indent).append('-');
            appendLine(item);
        }
    }

    private void appendLine(Object value) {
        text.append(' ')
                .append(formatInline(value))
                .append(value instanceof SourcedValue sourced ? "  # " + sourced.source() : "")
                .append('\n');
    }

    static String formatInline(Object value) {
        if (value instanceof SourcedValue sourced) {
            return formatInline(sourced.value());
        } else if (value instanceof Map<?, ?> map) {
            return map.entrySet().stream()
                    .map(entry -> formatInline(entry.getKey()) + ": " + formatInline(entry.getValue()))
                    .collect(Collectors.joining(", ", "{", "}"));
        } else if (value instanceof List<?> items) {
            return items.stream().map(MeshText::formatInline).collect(Collectors.joining(", ", "[", "]"));
        }
        return PLAIN_SCALAR.matcher(value.toString()).matches()
                ? value.toString()
                : JsonMapper.shared().writeValueAsString(value.toString());
    }
}
