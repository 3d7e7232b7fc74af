package io.rangelog.broker.consumergroup;

import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import java.util.function.Consumer;

/** Lets a group's coordinator ask the coordinator of its topic. Used on the control loop. */
@FunctionalInterface
public interface RequestSender {
  /** Calls {@code responder} exactly once, on the control loop and possibly inline. */
  void sendRequest(ControlRequest request, Consumer<ControlResponse> responder);
}
