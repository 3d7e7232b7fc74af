package io.rangelog.bench.driver;

/** One worker's share of one service's slice of a topic's keys. */
public record KeySlice(int sliceIndex, int sliceCount, int workerIndex, int workerCount) {}
