/** The clock, waits and timers of runs on real services, which a simulation replaces with virtual time. */
package org.ldfi.targets.time;
