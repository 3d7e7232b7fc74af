package io.rangelog.broker.dataplane.leader;

import io.rangelog.protocol.Block;

/** What a leader needs of a block at its commit. It does not keep the block's bytes on the heap. */
final class UncommittedBlock {
  final long lastPosition;
  final int recordCount;

  /** Backpressure counts these bytes, because admission counts those of the requests. */
  final int plainBytes;

  final CommitActions actions;
  final long cutNanos;

  /** 0 until the block has passed the {@link CompressionStage}. */
  int storedBytes;

  UncommittedBlock(Block plain, CommitActions actions, long cutNanos) {
    this.lastPosition = plain.getLastPosition();
    this.recordCount = plain.getRecordCount();
    this.plainBytes = plain.getSizeBytes();
    this.actions = actions;
    this.cutNanos = cutNanos;
  }
}
