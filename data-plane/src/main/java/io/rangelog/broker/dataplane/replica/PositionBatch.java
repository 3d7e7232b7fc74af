package io.rangelog.broker.dataplane.replica;

import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.StreamPositions;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.Connection;

/** Sends the acknowledgements, or the commits, of one connection and loop pass as one frame. */
public final class PositionBatch {
  private static final int MAX_PAYLOAD_BYTES = 16 << 10;

  private final Connection connection;
  private final FrameType type;
  private final WireWriter entries = new WireWriter();
  private final CoalescedTask flushTask;

  public PositionBatch(DataContext context, Connection connection, FrameType type) {
    this.connection = connection;
    this.type = type;
    this.flushTask = new CoalescedTask(context.loop(), this::flushPositions);
  }

  public void addPosition(long streamId, long position) {
    StreamPositions.writeEntry(entries, streamId, position);
    if (entries.getSize() >= MAX_PAYLOAD_BYTES) {
      flushPositions();
    } else {
      flushTask.request();
    }
  }

  /** Must precede a notice, which would otherwise overtake the positions of a stream that ends. */
  public void flushPositions() {
    if (entries.getSize() > 0) {
      connection.send(type, entries);
      entries.clear();
    }
  }
}
