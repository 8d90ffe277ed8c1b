package org.ldfi.importer;

/** An endpoint of a mesh. */
record EndpointId(String service, String name) implements Comparable<EndpointId> {
    @Override
    public int compareTo(EndpointId other) {
        int order = service.compareTo(other.service);
        return order != 0 ? order : name.compareTo(other.name);
    }

    @Override
    public String toString() {
        return service + "." + name;
    }
}
