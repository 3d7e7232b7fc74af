package io.rangelog.runtime;

import java.util.Locale;

/** A part of a record's latency that one process can measure on its own clock. */
public enum LatencyStage {
  /** In a client, from {@code send} until the record is transmitted. */
  CLIENT_QUEUE,

  /** In a forwarding broker, from a frame's arrival until it is passed on. */
  FORWARDING,

  /** In a leader, from the arrival of a block's first record until the block is cut. */
  LEADER_QUEUE,

  /** In a leader, from the cut of a block until a majority has made it durable. */
  COMMIT,

  /** In a replica, from the publication of a commit until a delivery loop serves it. */
  DELIVERY,

  /** In a relay, from the arrival of a delivery until it is passed on. */
  RELAY,

  /** On any event loop, the time by which a timer runs late. */
  LOOP_DELAY;

  /** Returns the name in metrics and reports. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
