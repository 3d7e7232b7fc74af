package io.rangelog.bench.proxy;

import io.rangelog.bench.scenario.SealStep;
import java.util.List;

/**
 * A step of one stream.
 *
 * @param replicaIndexes the stream's brokers, the leader first
 */
public record StepOccurrence(SealStep step, long streamId, List<Integer> replicaIndexes) {}
