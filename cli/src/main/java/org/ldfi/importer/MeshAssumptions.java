package org.ldfi.importer;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.Result;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.FaultSelector;
import org.ldfi.model.SpanKind;
import org.ldfi.report.trace.RunNode;

/** Finds the assumed values of an imported mesh that decide how a run handles its failures. Thread-safe. */
public final class MeshAssumptions {
    private static final List<String> FAILURE_LABELS =
            Result.FAILURES.stream().map(Result::getLabel).toList();

    private final String meshText;
    private @Nullable MeshComments comments;

    public MeshAssumptions(String meshText) {
        this.meshText = meshText;
    }

    /** Describes each such value with its line, from the innermost call to the client. A mesh that no import wrote has none. */
    public List<String> listAssumptions(RunNode root) {
        Map<Integer, String> descriptionsByLine = new LinkedHashMap<>();
        if (MeshFile.findImportLimit(meshText).isPresent()) {
            visitChildren(root, MeshComments.CLIENT, descriptionsByLine);
        }
        return List.copyOf(descriptionsByLine.values());
    }

    /** Returns the comments to append to the text of {@code part}, which is one flow of this mesh, so that it has the same assumptions. */
    public String formatComments(Mesh part) {
        if (MeshFile.findImportLimit(meshText).isEmpty()) {
            return "";
        }
        Set<String> owners = new HashSet<>(Set.of(MeshComments.CLIENT));
        for (Mesh.Service service : part.services()) {
            owners.add(service.name());
            service.endpoints().forEach(endpoint -> owners.add(service.name() + "." + endpoint.name()));
        }
        return "\n" + MeshFile.IMPORT_MARKER + "\n"
                + getComments()
                        .formatCopy(line -> owners.contains(StringUtils.substringBefore(line.subject(), ':'))
                                && FAILURE_LABELS.stream()
                                        .anyMatch(result -> SourcedValue.isAssumedFor(line.comment(), result)));
    }

    private void visitChildren(RunNode parent, String endpoint, Map<Integer, String> descriptionsByLine) {
        for (RunNode node : parent.children()) {
            visitChildren(
                    node,
                    node.span().getKind() instanceof SpanKind.Rpc rpc ? Objects.toString(rpc.endpoint()) : endpoint,
                    descriptionsByLine);
            if (!hasFailed(node)) {
                continue;
            }
            String result = node.span().getResult();
            if (!node.isCall()) {
                String subject =
                        MeshComments.formatSubject(endpoint, node.span().getName());
                addValues(subject, List.of("map", "min_success", "rules"), result, descriptionsByLine);
                continue;
            }
            addValues(node.site().toService(), listPlacementKeys(node), result, descriptionsByLine);
            addValues(
                    MeshComments.formatSubject(endpoint, node.site().toCallName()),
                    listCallKeys(parent, node),
                    result,
                    descriptionsByLine);
        }
    }

    private static List<String> listPlacementKeys(RunNode attempt) {
        List<FaultSelector> selectors = attempt.faults().stream()
                .map(fault -> fault.kind().getSelector())
                .toList();
        return selectors.contains(FaultSelector.ZONE)
                ? List.of("replicas", "zones")
                : selectors.contains(FaultSelector.INSTANCE) ? List.of("replicas") : List.of();
    }

    private static List<String> listCallKeys(RunNode call, RunNode attempt) {
        List<String> keys = new ArrayList<>();
        if (attempt.span().getResult().equals(Result.TIMEOUT.getLabel())) {
            keys.add("timeout_ms");
        }
        List<RunNode> attempts =
                call.children().stream().filter(RunNode::isCall).toList();
        if (attempts.stream().allMatch(MeshAssumptions::hasFailed)
                && attempts.indexOf(attempt) == attempts.size() - 1) {
            keys.addAll(List.of("attempts", "retry_on", "fallback_on"));
            if (attempts.size() > 1) {
                keys.add("failover");
            }
        }
        return keys;
    }

    private void addValues(String subject, List<String> keys, String result, Map<Integer, String> descriptionsByLine) {
        keys.stream()
                .flatMap(key -> getComments().listLines(subject, key).stream())
                .filter(line -> SourcedValue.isAssumedFor(line.comment(), result))
                .forEach(line -> descriptionsByLine.putIfAbsent(
                        line.number(),
                        "line " + line.number() + ", " + subject + ": '" + line.text() + "'"
                                + (line.comment().equals(SourcedValue.ASSUMED) ? "" : " (" + line.comment() + ")")));
    }

    private static boolean hasFailed(RunNode node) {
        return FAILURE_LABELS.contains(node.span().getResult());
    }

    private synchronized MeshComments getComments() {
        if (comments == null) {
            comments = new MeshComments(meshText);
        }
        return comments;
    }
}
