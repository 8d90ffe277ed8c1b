package org.ldfi.importer;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.meshfile.YamlNode;

/** Merges the user's corrections into a drafted mesh. They have the form of a mesh file, except that {@code steps} may be a mapping by step name. */
final class MeshOverrides {
    private static final Set<String> NULL_TEXTS = Set.of("null", "~");

    private MeshOverrides() {}

    /** The default zone follows from the corrected zones, and the other corrections may change its scope. */
    static void applyToMesh(Map<String, Object> mesh, @Nullable YamlNode overrides) {
        Map<String, YamlNode.Entry> placement =
                new LinkedHashMap<>(overrides == null ? Map.of() : overrides.asMapping());
        Map<String, YamlNode.Entry> others = new LinkedHashMap<>(placement);
        placement
                .entrySet()
                .removeIf(entry -> !entry.getKey().equals("services")
                        && !(entry.getKey().equals("zones")
                                && entry.getValue().value().items() != null));
        others.keySet().removeAll(placement.keySet());
        applyOverrides(mesh, placement);
        ZonePlacement.addDefaultZone(mesh);
        applyOverrides(mesh, others);
    }

    @SuppressWarnings("unchecked")
    private static void applyOverrides(Map<String, Object> target, Map<String, YamlNode.Entry> overrides) {
        overrides.forEach((key, entry) -> {
            YamlNode value = entry.value();
            Object current = target.get(key);
            if (value.text() != null && NULL_TEXTS.contains(value.text())) {
                if (target.remove(key) == null) {
                    throw entry.key().createUnknownError("key", target.keySet());
                }
            } else if (value.entries() != null && key.equals("steps")) {
                Map<String, Map<String, Object>> stepsByName = new LinkedHashMap<>();
                collectSteps(target.getOrDefault(key, List.of()), stepsByName);
                value.asMapping().forEach((name, stepEntry) -> {
                    Map<String, Object> step = stepsByName.get(name);
                    if (step == null) {
                        throw stepEntry.key().createUnknownError("step", stepsByName.keySet());
                    }
                    applyOverrides(step, stepEntry.value().asMapping());
                });
            } else if (value.entries() != null && current instanceof Map<?, ?> map) {
                applyOverrides((Map<String, Object>) map, value.asMapping());
            } else if (value.entries() != null && isMisspeltName(target, value)) {
                throw entry.key().createUnknownError("name", target.keySet());
            } else {
                target.put(key, new SourcedValue(convertNode(value), SourcedValue.OVERRIDE));
            }
        });
    }

    /** A new service needs its endpoints, a new flow its entry, and steps by name need an endpoint that exists. */
    private static boolean isMisspeltName(Map<String, Object> target, YamlNode value) {
        return List.of("endpoints", "entry").stream()
                        .anyMatch(key -> value.findValue(key) == null
                                && target.values().stream()
                                        .anyMatch(sibling -> sibling instanceof Map<?, ?> map && map.containsKey(key)))
                || value.readOrDefault("steps", steps -> steps.entries() != null, false);
    }

    /** Adds the named steps of {@code node}, which is a step or a list of them, with their branches and fallbacks. */
    @SuppressWarnings("unchecked")
    static void collectSteps(Object node, Map<String, Map<String, Object>> stepsByName) {
        if (node instanceof List<?> steps) {
            steps.forEach(step -> collectSteps(step, stepsByName));
        } else if (node instanceof Map<?, ?> map) {
            Map<String, Object> step = (Map<String, Object>) map;
            if (step.getOrDefault("name", step.get("call")) instanceof String name) {
                stepsByName.put(name, step);
            }
            List.of("parallel", "fallback")
                    .forEach(key -> collectSteps(step.getOrDefault(key, List.of()), stepsByName));
        }
    }

    private static Object convertNode(YamlNode node) {
        if (node.items() != null) {
            return new ArrayList<>(
                    node.asList().stream().map(MeshOverrides::convertNode).toList());
        }
        if (node.entries() == null) {
            return node.asString();
        }
        Map<String, Object> entries = new LinkedHashMap<>();
        node.asMapping().forEach((key, entry) -> entries.put(key, convertNode(entry.value())));
        return entries;
    }
}
