/**
 * Detects a disk that was restored to an earlier state (I8). Every broker is a witness: it
 * remembers, gossips and persists the highest sync counter of each disk that it hears from. A
 * restarted broker writes nothing until its witnesses have confirmed its own counter. See
 * journal/old-disk-detection.md.
 */
package io.rangelog.broker.cluster.witness;
