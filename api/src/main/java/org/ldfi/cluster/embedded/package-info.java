/**
 * The embedded mode, which runs a coordinator and a worker in one process on a synced local log and opens no port, and
 * the threads and files that cluster nodes share with it.
 */
package org.ldfi.cluster.embedded;
