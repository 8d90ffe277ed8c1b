package org.ldfi.report.diagnosis;

import java.util.ArrayList;
import java.util.List;
import org.ldfi.model.Fault;
import org.ldfi.report.diagnosis.Diagnosis.Kind;
import org.ldfi.report.diagnosis.Diagnosis.Node;
import org.ldfi.report.diagnosis.Diagnosis.Observation;

/** Renders a diagnosis as a text tree. The lines hold the target's text unescaped. */
public final class DiagnosisTree {
    private static final int MAX_LABEL_WIDTH = 72;

    private record Row(String label, String description) {}

    private final boolean hasPassingRun;
    private final List<Row> rows = new ArrayList<>();

    private DiagnosisTree(boolean hasPassingRun) {
        this.hasPassingRun = hasPassingRun;
    }

    public static List<String> renderLines(Diagnosis diagnosis) {
        List<String> lines = new ArrayList<>();
        for (Diagnosis.ClientStep step : diagnosis.clientSteps()) {
            lines.addAll(List.of("The client sent  " + step.request(), "        and got  " + step.response(), ""));
        }
        Node root = diagnosis.root();
        if (root != null) {
            DiagnosisTree tree = new DiagnosisTree(diagnosis.passingExperiment() != null);
            tree.addRows(root, "", "", true);
            int width = tree.rows.stream()
                    .filter(row -> !row.description().isEmpty())
                    .mapToInt(row -> Math.min(row.label().length(), MAX_LABEL_WIDTH))
                    .max()
                    .orElse(1);
            tree.rows.forEach(row -> lines.add(String.format("%-" + width + "s  %s", row.label(), row.description())
                    .stripTrailing()));
        }
        if (!diagnosis.limitation().isEmpty()) {
            lines.add(diagnosis.limitation());
        }
        if (!diagnosis.assumptions().isEmpty()) {
            lines.addAll(List.of("", "This failure rests on values that the import assumed:"));
            diagnosis.assumptions().forEach(assumption -> lines.add("  " + assumption));
        }
        return lines;
    }

    private void addRows(Node node, String prefix, String childPrefix, boolean isParentInBothRuns) {
        String callee = node.instance().isEmpty() ? "" : " → " + node.instance();
        rows.add(new Row(prefix + node.label() + callee, describeNode(node, isParentInBothRuns)));
        if (!node.request().isEmpty()) {
            rows.add(new Row(childPrefix + (node.children().isEmpty() ? "  " : "│ ") + node.describeRequest(), ""));
        }
        for (int index = 0; index < node.children().size(); index++) {
            boolean isLast = index == node.children().size() - 1;
            addRows(
                    node.children().get(index),
                    childPrefix + (isLast ? "└─ " : "├─ "),
                    childPrefix + (isLast ? "   " : "│  "),
                    node.failing() != null && node.passing() != null);
        }
    }

    private String describeNode(Node node, boolean isParentInBothRuns) {
        List<String> parts = new ArrayList<>();
        Observation failing = node.failing();
        Observation passing = node.passing();
        if (failing == null) {
            parts.add("(only in the passing run)");
        } else {
            parts.add(node.kind() == Kind.COUNTER ? "at " + failing.startMs() + " ms" : failing.result());
            if (passing != null && !passing.result().equals(failing.result())) {
                parts.add("(was " + passing.result() + ")");
            } else if (passing != null && getDurationMs(failing) > getDurationMs(passing)) {
                parts.add("(+" + (getDurationMs(failing) - getDurationMs(passing)) + " ms)");
            } else if (passing == null && hasPassingRun && isParentInBothRuns) {
                parts.add("(extra)");
            }
        }
        node.faults().forEach(id -> parts.add("✗ " + Fault.parse(id).kind().getLabel()));
        if (!node.note().isEmpty()) {
            parts.add("[" + node.note() + "]");
        }
        if (node.origin()) {
            parts.add("◀ cause");
        }
        return String.join(" ", parts);
    }

    private static long getDurationMs(Observation observation) {
        return observation.endMs() - observation.startMs();
    }
}
