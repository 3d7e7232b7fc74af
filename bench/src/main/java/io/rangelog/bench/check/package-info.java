/**
 * The delivery checker. It is exact, and keeps no per-key state on the consumer side.
 *
 * <p>A <em>cell</em> is a part of a topic's key hash space that no worker's slice divides. A
 * <em>lane</em> is the records that one generator thread sends into one cell, numbered densely from
 * 0. Each record's stamp carries its lane, its sequence and the sequence of its
 * <em>predecessor</em>, the lane's previous record with the same key. A worker holds one bit per
 * sequence, in chunks that are dropped once complete: a set bit is a duplicate, a record that
 * arrives after one that follows it in its key is out of order, and a clear bit after the drain is
 * a loss. Only the verdicts that depend on a send's outcome consult the ledger, off the hot path.
 */
package io.rangelog.bench.check;
