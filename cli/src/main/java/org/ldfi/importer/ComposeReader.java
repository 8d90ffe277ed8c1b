package org.ldfi.importer;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.math.NumberUtils;
import org.jspecify.annotations.Nullable;
import org.ldfi.importer.ComposeFile.Port;
import org.ldfi.meshfile.YamlNode;

/** Reads the short and long syntaxes of a Compose file, and ignores the keys that a services file has no use for. */
final class ComposeReader {
    /** {@code [[ADDRESS:]HOST_PORT:]CONTAINER_PORT[/PROTOCOL]}. A range stands for its first port. */
    private static final Pattern PORT = Pattern.compile(
            "(?:(?:([\\d.]*|\\[?[\\p{XDigit}:]+]?):)?(\\d{0,5})(?:-\\d+)?:)?(\\d{0,5})(?:-\\d+)?(?:/(\\w+))?");

    private static final int MAX_PORT = 65_535;
    private static final int MAX_VALUE_COUNT = 200_000;

    private final ComposeVariables variables;

    private ComposeReader(ComposeVariables variables) {
        this.variables = variables;
    }

    /** Reads {@code root} with {@code override} on top: a later value replaces an earlier one, and collections are united. */
    static ComposeFile readFile(YamlNode root, @Nullable YamlNode override, ComposeVariables variables) {
        if (root.entries() == null || root.findValue("services") == null) {
            throw root.createError("the file has no 'services' key; " + Importer.EXPECTED_FORMATS
                    + ". For a Compose file that only includes others, import the output of 'docker compose config'");
        }
        List<YamlNode> files =
                Stream.of(root, override).filter(Objects::nonNull).toList();
        Map<String, List<YamlNode>> layersByService = new LinkedHashMap<>();
        for (YamlNode services : findValues(files, "services")) {
            ServiceNames.checkCount(services.asMapping().size(), services.sourceName());
            if (services.expandedSize() > MAX_VALUE_COUNT) {
                throw services.createError(
                        "'services' exceeds the limit of " + MAX_VALUE_COUNT + " values, aliases expanded");
            }
            services.asMapping()
                    .forEach((name, entry) -> layersByService
                            .computeIfAbsent(name, key -> new ArrayList<>())
                            .add(entry.value()));
        }
        ComposeReader reader = new ComposeReader(variables);
        return new ComposeFile(
                layersByService.entrySet().stream()
                        .map(entry -> reader.readService(entry.getKey(), entry.getValue()))
                        .toList(),
                !findValues(files, "include").isEmpty()
                        || layersByService.values().stream()
                                .anyMatch(layers -> !findValues(layers, "extends")
                                                .isEmpty()
                                        || !findValues(layers, "env_file").isEmpty()));
    }

    /** {@code layers} holds the service's definition in each file. */
    private ComposeFile.Service readService(String name, List<YamlNode> layers) {
        Set<String> hostNames = new LinkedHashSet<>(
                List.of(name, readLastText(layers, "container_name"), readLastText(layers, "hostname")));
        List<YamlNode> networks = findValues(layers, "networks").stream()
                .filter(node -> node.entries() != null)
                .flatMap(node -> node.asMapping().values().stream().map(YamlNode.Entry::value))
                .filter(network -> network.entries() != null)
                .toList();
        listItems(networks, "aliases").forEach(alias -> hostNames.add(variables.expandText(alias.asString())));
        hostNames.remove("");
        Set<String> dependencies =
                new LinkedHashSet<>(mergeMappings(layers, "depends_on").keySet());
        Map<String, String> linkedServicesByAlias = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        listItems(layers, "links").stream()
                .map(link -> variables.expandText(link.asString()))
                .forEach(link -> linkedServicesByAlias.put(
                        link.substring(link.indexOf(':') + 1), StringUtils.substringBefore(link, ":")));
        dependencies.addAll(linkedServicesByAlias.values());
        List<Port> ports = new ArrayList<>();
        for (String key : List.of("ports", "expose")) {
            listItems(layers, key).forEach(port -> readPort(port).ifPresent(ports::add));
        }
        String replicas = readLastText(findValues(layers, "deploy"), "replicas");
        return new ComposeFile.Service(
                name,
                readLastText(layers, "image").replaceAll("@.*|:[^/:@]*+(?=@|$)", ""),
                !findValues(layers, "build").isEmpty(),
                hostNames,
                ports,
                mergeMappings(layers, "environment"),
                dependencies,
                linkedServicesByAlias,
                findValues(findValues(layers, "healthcheck"), "test").stream()
                        .map(this::readCommand)
                        .reduce("", (earlier, later) -> later),
                NumberUtils.toInt(replicas.isEmpty() ? readLastText(layers, "scale") : replicas, 1),
                !listItems(layers, "profiles").isEmpty(),
                !listItems(layers, "volumes").isEmpty(),
                readLastText(layers, "network_mode"),
                joinScalars(findValues(layers, "environment")) + " " + joinScalars(findValues(layers, "healthcheck")));
    }

    private static String joinScalars(List<YamlNode> nodes) {
        return nodes.stream()
                .map(node -> {
                    if (node.entries() != null) {
                        return joinScalars(node.asMapping().values().stream()
                                .map(YamlNode.Entry::value)
                                .toList());
                    }
                    return node.items() == null
                            ? StringUtils.truncate(node.asString(), ComposeVariables.MAX_VALUE_LENGTH)
                            : joinScalars(node.asList());
                })
                .collect(Collectors.joining(" "));
    }

    private static List<YamlNode> findValues(List<YamlNode> layers, String key) {
        return layers.stream()
                .map(layer -> layer.findValue(key))
                .filter(Objects::nonNull)
                .toList();
    }

    private static List<YamlNode> listItems(List<YamlNode> layers, String key) {
        return layers.stream().flatMap(layer -> layer.readList(key).stream()).toList();
    }

    private String readLastText(List<YamlNode> layers, String key) {
        return variables.expandText(
                findValues(layers, key).stream().map(YamlNode::asString).reduce("", (earlier, later) -> later));
    }

    private Map<String, String> mergeMappings(List<YamlNode> layers, String key) {
        Map<String, String> values = new TreeMap<>();
        findValues(layers, key).forEach(node -> values.putAll(readMapping(node)));
        return values;
    }

    /** Returns nothing for a port that is not TCP, or whose number is in a variable that is not set. */
    private Optional<Port> readPort(YamlNode node) {
        String text = node.entries() == null
                ? variables.expandText(node.asString()).strip()
                : readText(node, "host_ip") + ":" + readText(node, "published") + ":" + readText(node, "target") + "/"
                        + StringUtils.defaultIfEmpty(readText(node, "protocol"), "tcp");
        Matcher matcher = PORT.matcher(text);
        if (!matcher.matches()
                || Math.max(NumberUtils.toInt(matcher.group(2)), NumberUtils.toInt(matcher.group(3))) > MAX_PORT) {
            throw node.createError("port '" + text
                    + "' must be [[ADDRESS:]HOST_PORT:]CONTAINER_PORT[/PROTOCOL], with ports up to " + MAX_PORT);
        }
        int containerPort = NumberUtils.toInt(matcher.group(3));
        if (containerPort == 0 || !Objects.toString(matcher.group(4), "tcp").equalsIgnoreCase("tcp")) {
            return Optional.empty();
        }
        String address = Objects.toString(matcher.group(1), "").replaceAll("[\\[\\]]", "");
        return Optional.of(new Port(
                containerPort,
                NumberUtils.toInt(matcher.group(2)),
                Set.of("0.0.0.0", "127.0.0.1", "::").contains(address)
                        ? ""
                        : address.contains(":") ? "[" + address + "]" : address));
    }

    /** Reads a mapping, or a list of {@code KEY=VALUE} and {@code KEY}. A key without a value takes the variable's. */
    private Map<String, String> readMapping(YamlNode node) {
        Map<String, String> values = new TreeMap<>();
        if (node.items() == null) {
            node.asMapping().forEach((key, entry) -> {
                String text = Objects.toString(entry.value().text(), "");
                values.put(key, text.isEmpty() ? variables.getValue(key) : variables.expandText(text));
            });
        } else {
            for (YamlNode item : node.asList()) {
                String text = variables.expandText(item.asString());
                values.put(
                        StringUtils.substringBefore(text, "="),
                        text.contains("=") ? StringUtils.substringAfter(text, "=") : variables.getValue(text));
            }
        }
        return values;
    }

    private String readCommand(YamlNode node) {
        return variables.expandText(
                node.items() == null
                        ? node.asString()
                        : node.asList().stream().map(YamlNode::asString).collect(Collectors.joining(" ")));
    }

    private String readText(YamlNode parent, String key) {
        return readLastText(List.of(parent), key);
    }
}
