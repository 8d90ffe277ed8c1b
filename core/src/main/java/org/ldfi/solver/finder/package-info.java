/**
 * The finder, which looks for failing sets of any size up to k long before the whole-run search reaches that size. It
 * injects many faults at once, follows the retries and fallbacks that they cause, and shrinks the sets that fail. Its
 * reading of a trace only proposes sets: real runs decide each finding, and it never completes a size.
 */
package org.ldfi.solver.finder;
