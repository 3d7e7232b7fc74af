/**
 * Runs a cluster of broker processes on this machine.
 *
 * <p>The cluster directory is the only state, so any process can take over a cluster that another
 * one started. A process is signalled only if its command line names the broker's directory,
 * because a PID file can outlive its process.
 */
package io.rangelog.localcluster;
