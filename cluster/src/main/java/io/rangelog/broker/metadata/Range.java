package io.rangelog.broker.metadata;

import io.rangelog.protocol.HashInterval;
import java.util.List;

/**
 * A live range and its active segment.
 *
 * @param parents the ranges whose split or merge gave this one
 * @param segmentStartPosition the active segment holds the positions above it
 */
public record Range(HashInterval interval, List<HashInterval> parents, long segmentStartPosition) {}
