/**
 * Turns frames, storage calls and applied metadata into {@link
 * io.rangelog.simulator.observation.ClusterListener} events, and keeps a global model of all
 * streams for the invariant checkers. Observation never changes what the brokers do.
 */
package io.rangelog.simulator.observation;
