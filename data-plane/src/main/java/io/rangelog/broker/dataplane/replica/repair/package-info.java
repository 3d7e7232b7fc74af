/** Replaces the damaged blocks of a local copy with those of other replicas, within a byte rate. */
package io.rangelog.broker.dataplane.replica.repair;
