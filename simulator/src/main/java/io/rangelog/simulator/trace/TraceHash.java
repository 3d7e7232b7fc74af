package io.rangelog.simulator.trace;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.FrameObserver;
import io.rangelog.simulated.Scheduler;

/** Hashes the time, connection and content of every frame. Equal hashes mean an exact replay. */
public final class TraceHash implements FrameObserver {
  private final Scheduler scheduler;
  private final HashStream64 stream = Hashing.xxh3_64().hashStream();

  public TraceHash(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public void onSend(Frame frame) {
    stream
        .putLong(scheduler.getNowNanos())
        .putLong(frame.connection().id())
        .putInt(frame.type().getCode())
        .putByteArray(frame.payload());
  }

  public long getHash() {
    return stream.getAsLong();
  }
}
