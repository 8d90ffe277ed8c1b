/** The daemon threads of coordinators and workers. */
package org.ldfi.cluster.thread;
