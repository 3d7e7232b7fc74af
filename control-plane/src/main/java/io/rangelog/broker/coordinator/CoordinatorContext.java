package io.rangelog.broker.coordinator;

import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.metadata.Effects;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.runtime.EventLoop;
import java.util.function.Consumer;

/** What all parts of one coordinator share. */
public record CoordinatorContext(
    CoordinatorConfig config,
    EventLoop loop,
    ShardMetadata metadata,
    RangeBudget rangeBudget,
    ChangeProposer proposer,
    BrokerTracker brokers,
    CommandSender sender) {
  public static CoordinatorContext createServices(
      ShardContext<Effects> context,
      CoordinatorConfig config,
      EventLoop loop,
      ShardMetadata metadata,
      RangeBudget rangeBudget,
      Consumer<Effects> effectsListener) {
    BrokerTracker brokers = new BrokerTracker(loop, config);
    ChangeProposer proposer =
        new ChangeProposer(context, loop, metadata.getElapsedNanos(), effectsListener);
    return new CoordinatorContext(
        config,
        loop,
        metadata,
        rangeBudget,
        proposer,
        brokers,
        new CommandSender(context, loop, metadata, brokers, proposer::getElapsedNanos));
  }

  /** Returns the shard's accumulated monotonic time, the clock of all timeouts and ages. */
  public long getElapsedNanos() {
    return proposer.getElapsedNanos();
  }
}
