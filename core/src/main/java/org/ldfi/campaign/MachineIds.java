package org.ldfi.campaign;

/** The id of a worker's machine: its host name, and its kernel's boot id, because cloned machines share a host name. */
public final class MachineIds {
    private static final String SEPARATOR = "/";

    /** The machine id of the worker of an embedded campaign. No host name has parentheses. */
    public static final String EMBEDDED = "(embedded)";

    private MachineIds() {}

    /** Returns the id. {@code hostName} and {@code bootId} are empty if they are unknown. */
    public static String formatId(String hostName, String bootId) {
        return hostName + SEPARATOR + bootId;
    }

    /** Returns the part of {@code machineId} that a reboot does not change. */
    public static String getHostName(String machineId) {
        return machineId.split(SEPARATOR, 2)[0];
    }
}
