/**
 * The family search: it evaluates many fault sets for many request classes at once, and divides them only where their
 * outcomes may differ. docs/solver-internals.md maps the method to these classes.
 */
package org.ldfi.solver.guarded.family;
