package org.ldfi.mesh.service;

import java.util.List;

/** A service with its index in the mesh and the names of its replicas. */
public record CompiledService(int index, String name, List<String> instanceNames) {}
