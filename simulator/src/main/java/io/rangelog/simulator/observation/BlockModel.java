package io.rangelog.simulator.observation;

import io.rangelog.protocol.proto.Marker;
import java.util.List;

/**
 * A decoded block.
 *
 * @param appendNanos when its leader appended it
 * @param contentHash of the encoded block
 */
public record BlockModel(
    long previousPosition,
    long lastPosition,
    long appendNanos,
    long contentHash,
    List<Occurrence> occurrences,
    List<Marker> markers) {}
