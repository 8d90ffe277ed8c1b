package org.ldfi.solver;

import com.google.protobuf.ByteString;

/**
 * The failing sets of one solver job, compressed as its worker sent them.
 *
 * @param minSize the size of the smallest set
 */
record DerivedDiagram(ByteString bytes, int nodeCount, int minSize) {}
