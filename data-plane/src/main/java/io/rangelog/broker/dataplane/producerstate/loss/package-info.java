/** Reconstructs producer state after an accepted loss, from surviving tables and records. */
package io.rangelog.broker.dataplane.producerstate.loss;
