/** Runs Java handlers on a virtual clock, injects faults into their calls, and records structured evidence. */
package org.ldfi.simulation;
