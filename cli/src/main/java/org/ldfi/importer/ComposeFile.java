package org.ldfi.importer;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The parts of a Compose file that matter to a services file, with variables substituted.
 *
 * @param isPartial whether {@code include}, {@code extends} or {@code env_file} refers to definitions that were not read
 */
record ComposeFile(List<Service> services, boolean isPartial) {

    /**
     * @param image without its tag; empty if the file names none
     * @param isBuilt whether the image is built from source
     * @param hostNames the names under which other containers reach it
     * @param healthCheck the command of its health check, or the empty string
     * @param hasProfile whether it starts only with a profile
     * @param networkMode its {@code network_mode}, or the empty string
     * @param sourceText its environment and health check as the file has them, before variables are substituted
     */
    record Service(
            String name,
            String image,
            boolean isBuilt,
            Set<String> hostNames,
            List<Port> ports,
            Map<String, String> environment,
            Set<String> dependencies,
            Map<String, String> linkedServicesByAlias,
            String healthCheck,
            int replicaCount,
            boolean hasProfile,
            boolean hasVolumes,
            String networkMode,
            String sourceText) {
        /** Returns whether a draft may hold the URL path {@code path}. A part that a variable supplies, or a long id, may be a token. */
        boolean mayCopyPath(String path) {
            return path.equals("/") || (sourceText.contains(path) && !UrlPaths.mayHoldToken(path));
        }

        boolean usesHostNetwork() {
            return networkMode.equals("host");
        }

        /** The modes are {@code service:NAME} and {@code container:NAME}. */
        boolean usesContainerNetwork() {
            return networkMode.contains(":");
        }
    }

    /**
     * A TCP port of a container.
     *
     * @param hostPort 0 unless the port is published on a fixed port of the host
     * @param hostAddress the address on which it is published; empty if loopback reaches it
     */
    record Port(int containerPort, int hostPort, String hostAddress) {}
}
