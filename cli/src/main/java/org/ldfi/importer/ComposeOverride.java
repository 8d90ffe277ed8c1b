package org.ldfi.importer;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.common.FlowStyle;

/** A Compose override file that connects the containers to their proxies, so that the user's own file stays unchanged. */
final class ComposeOverride {
    /** The name under which containers reach the host, and so the proxies. */
    static final String HOST_NAME = "host.docker.internal";

    /** What Docker Engine resolves {@code host-gateway} to by default: the host's address on the default bridge. */
    static final String HOST_ADDRESS = "172.17.0.1";

    private final Map<String, Map<String, Object>> keysByService = new LinkedHashMap<>();
    private final Map<String, Map<String, String>> variablesByService = new HashMap<>();

    void publishPort(String service, int hostPort, int containerPort) {
        getKeys(service).put("ports", List.of("127.0.0.1:" + hostPort + ":" + containerPort));
    }

    void addHostName(String service) {
        getKeys(service).put("extra_hosts", List.of(HOST_NAME + ":host-gateway"));
    }

    void setVariable(String service, String name, String value) {
        Map<String, String> variables = variablesByService.computeIfAbsent(service, key -> new TreeMap<>());
        variables.put(name, value);
        getKeys(service).put("environment", variables);
    }

    /** Returns the names of the services of which a variable is redirected. */
    SortedSet<String> getRedirectedCallers() {
        return new TreeSet<>(variablesByService.keySet());
    }

    String formatFile() {
        return "# A Compose override file that publishes ports for ldfi's proxies, and holds the addresses that are redirected to them.\n"
                + new Dump(DumpSettings.builder()
                                .setDefaultFlowStyle(FlowStyle.BLOCK)
                                .build())
                        .dumpToString(Map.of("services", keysByService));
    }

    private Map<String, Object> getKeys(String service) {
        return keysByService.computeIfAbsent(service, key -> new LinkedHashMap<>());
    }
}
