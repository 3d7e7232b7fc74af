/**
 * Deduplication state: per topic, the sequences known to be stored, and the coverage that says
 * which records those include.
 *
 * <p>Every table entry is a global fact, taken from a committed or sealed block or from another
 * table. Coverage may lag behind the table, but never runs ahead of it, in memory, on disk or on
 * the wire (I5).
 */
package io.rangelog.broker.dataplane.producerstate;
