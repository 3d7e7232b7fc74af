package io.rangelog.runtime.channel;

import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.proto.Failure;

/** Receives the events of one channel on one {@link Link}. */
public interface ChannelHandler {
  /**
   * Handles the current frame of {@code batch}. A {@link
   * io.rangelog.protocol.MalformedDataException} closes only this channel.
   */
  void onChannelFrame(ChannelBatch batch);

  /** The forwarder asks for a new channel in place of this one. */
  default void onReopenRequest() {}

  /** The channel or its link has failed. Never called after {@link Link#closeChannel}. */
  void onChannelClose(Failure failure);
}
