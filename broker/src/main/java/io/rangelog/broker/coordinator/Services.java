package io.rangelog.broker.coordinator;

import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.runtime.EventLoop;

/** What all parts of one coordinator share. */
record Services(
    CoordinatorConfig config,
    EventLoop loop,
    ShardMetadata metadata,
    RangeBudget rangeBudget,
    ChangeProposer proposer,
    BrokerDirectory brokers,
    CommandSender sender) {
  /** Returns the shard's accumulated monotonic time, the clock of all timeouts and ages. */
  long getElapsedNanos() {
    return proposer.getElapsedNanos();
  }
}
