package io.rangelog.simulator.observation;

import com.google.protobuf.ByteString;
import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.cluster.ShardCoordinator;
import io.rangelog.broker.cluster.ShardStateMachine;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamCommands;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;

/** Forwards to a coordinator, and publishes its commands, reports and responses. */
record ObservedCoordinator(ClusterModel model, int brokerId, ShardCoordinator delegate)
    implements ShardCoordinator {

  static <R> ShardCoordinator start(
      ClusterModel model, int brokerId, ShardStateMachine<R> shard, ShardContext<R> context) {
    ShardContext<R> observedContext = new ObservedContext<>(model, brokerId, context);
    return new ObservedCoordinator(model, brokerId, shard.startCoordinator(observedContext));
  }

  @Override
  public void onRequest(ControlRequest request, Consumer<ControlResponse> responder) {
    delegate.onRequest(
        request,
        response -> {
          model.publish(listener -> listener.onControlResponse(request, response));
          responder.accept(response);
        });
  }

  @Override
  public void onReports(StreamReports reports) {
    model.publish(listener -> listener.onReports(brokerId, reports));
    delegate.onReports(reports);
  }

  @Override
  public void onBrokersChanged() {
    delegate.onBrokersChanged();
  }

  @Override
  public void stop() {
    delegate.stop();
  }

  private record ObservedContext<R>(ClusterModel model, int coordinatorId, ShardContext<R> delegate)
      implements ShardContext<R> {
    @Override
    public FeatureVersion getFeatureVersion() {
      return delegate.getFeatureVersion();
    }

    @Override
    public long getElectionCount() {
      return delegate.getElectionCount();
    }

    @Override
    public EventLoop getLoop() {
      return delegate.getLoop();
    }

    @Override
    public int getShardCount() {
      return delegate.getShardCount();
    }

    @Override
    public long getRestoreId() {
      return delegate.getRestoreId();
    }

    @Override
    public ByteString exportGroups() {
      return delegate.exportGroups();
    }

    @Override
    public List<BrokerInfo> getBrokers() {
      return delegate.getBrokers();
    }

    @Override
    public void propose(byte[] command, Consumer<R> onApplied) {
      delegate.propose(command, onApplied);
    }

    @Override
    public void confirmLeadership(Runnable callback) {
      delegate.confirmLeadership(callback);
    }

    @Override
    public void sendReports(int targetShard, StreamReports reports) {
      delegate.sendReports(targetShard, reports);
    }

    @Override
    public void sendCommands(int brokerId, StreamCommands commands) {
      for (StreamCommand command : commands.getCommandsList()) {
        if (command.hasStream()) {
          model.recordCommand(coordinatorId, brokerId, command);
        }
      }
      delegate.sendCommands(brokerId, commands);
    }
  }
}
