package org.ldfi.cli.report;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.store.StoreJson;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.common.FlowStyle;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;

/** Changes one entry in the text of a valid file of accepted findings, and no other character. */
final class AcceptedFileEditor {
    private final String text;
    private final String newline;
    private final Map<String, String> valuesByKey = new LinkedHashMap<>();

    AcceptedFileEditor(String text, Acceptance acceptance) {
        this.text = text;
        this.newline = text.contains("\r\n") ? "\r\n" : "\n";
        valuesByKey.put("id", acceptance.id());
        valuesByKey.put("reason", acceptance.reason());
        valuesByKey.put("owner", acceptance.owner());
        valuesByKey.put("expires", acceptance.expires().toString());
    }

    /** Returns the text with the entry at {@code index} updated or, if that is negative, with a new first entry. */
    String putEntry(int index) {
        MappingNode root = (MappingNode)
                new Compose(LoadSettings.builder().build()).composeString(text).orElseThrow();
        Node list = root.getValue().stream()
                .filter(tuple -> getKey(tuple).equals("accepted"))
                .map(NodeTuple::getValueNode)
                .findFirst()
                .orElse(null);
        if (list == null) {
            return text.stripTrailing() + newline + "accepted:" + newline + "  " + formatBlockEntry(2) + newline;
        }
        int start = toOffset(list.getStartMark());
        if (!(list instanceof SequenceNode entries)
                || (entries.getValue().isEmpty() && root.getFlowStyle() != FlowStyle.FLOW)) {
            return text.substring(0, start).stripTrailing() + newline + "  " + formatBlockEntry(2)
                    + text.substring(toOffset(list.getEndMark()));
        }
        if (index >= 0) {
            return updateEntry((MappingNode) entries.getValue().get(index));
        }
        if (entries.getFlowStyle() == FlowStyle.FLOW) {
            return text.substring(0, start + 1)
                    + StoreJson.MAPPER.writeValueAsString(valuesByKey)
                    + (entries.getValue().isEmpty() ? "" : ",")
                    + text.substring(start + 1);
        }
        int column = list.getStartMark().orElseThrow().getColumn();
        int lineStart = start - column;
        // The comments above the first entry belong to it.
        String head = text.substring(0, lineStart).replaceFirst("(?m)(?:^ *(?:#.*)?\\R)++\\z", "");
        return head + " ".repeat(column) + formatBlockEntry(column) + newline + text.substring(head.length());
    }

    private String updateEntry(MappingNode entry) {
        StringBuilder edited = new StringBuilder(text);
        for (int index = entry.getValue().size() - 1; index >= 0; index--) {
            NodeTuple tuple = entry.getValue().get(index);
            String value = valuesByKey.get(getKey(tuple));
            if (tuple.getValueNode() instanceof ScalarNode node
                    && !node.getValue().strip().equals(value)) {
                // A block scalar ends after its last line break.
                int end = text.substring(0, toOffset(node.getEndMark()))
                        .stripTrailing()
                        .length();
                edited.replace(toOffset(node.getStartMark()), end, StoreJson.MAPPER.writeValueAsString(value));
            }
        }
        return edited.toString();
    }

    private String formatBlockEntry(int column) {
        return valuesByKey.entrySet().stream()
                .map(field -> field.getKey() + ": " + StoreJson.MAPPER.writeValueAsString(field.getValue()))
                .collect(Collectors.joining(newline + " ".repeat(column + 2), "- ", ""));
    }

    private static String getKey(NodeTuple tuple) {
        return ((ScalarNode) tuple.getKeyNode()).getValue();
    }

    private int toOffset(Optional<Mark> mark) {
        return text.offsetByCodePoints(0, mark.orElseThrow().getIndex());
    }
}
