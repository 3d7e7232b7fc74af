/**
 * Applications that use the public client API on simulated client hosts, and write what they see to
 * the history. An application's own fields stand for its database: they survive a client crash.
 */
package io.rangelog.simulator.workload;
