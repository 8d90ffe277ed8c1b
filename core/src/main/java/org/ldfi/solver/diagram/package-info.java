/** Stores minimal failing sets as a decision diagram, whose size follows their factors and not their number. */
package org.ldfi.solver.diagram;
