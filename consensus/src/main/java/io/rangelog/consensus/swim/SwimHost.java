package io.rangelog.consensus.swim;

import io.rangelog.consensus.proto.SwimMessage;

/** The environment of one {@link SwimNode}. Its methods may call only the node's getters. */
public interface SwimHost {
  /** Sends to another broker. The message may be lost, duplicated or reordered. */
  void send(int brokerId, SwimMessage message);

  /** Returns how much longer than configured a probe waits for its ack. */
  default long getTimeoutExtensionNanos() {
    return 0;
  }

  /**
   * The state or the payload of another member has changed.
   *
   * @param urgent false if only the payload changed, and only by routine updates
   */
  void onMemberChanged(SwimMember member, boolean urgent);
}
