package io.rangelog.broker.cluster;

import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import java.util.function.Consumer;

/** The leader role of one shard, for one term. Used on the control loop. */
public interface ShardCoordinator {
  /**
   * Handles an unvalidated client request. The caller sets the response's request ID, and answers
   * UNAVAILABLE itself if the coordinator stops first.
   */
  void onRequest(ControlRequest request, Consumer<ControlResponse> responder);

  void onReports(StreamReports reports);

  /**
   * The liveness, incarnation or disk of a broker changed, or a broker registered. A reset or
   * refused connection counts as loss of liveness at once.
   */
  void onBrokersChanged();

  /** Leadership has ended. The coordinator cancels its timers and is never called again. */
  void stop();
}
