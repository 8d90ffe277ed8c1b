/**
 * Drafts a services file from what users already have: a Docker Compose file, or traces in OTLP, Jaeger or Zipkin JSON.
 * {@link org.ldfi.importer.Importer} is the entry point. {@link org.ldfi.importer.MeshImporter} builds a mesh from traces.
 * Nothing here starts a process or opens a connection.
 */
package org.ldfi.importer;
