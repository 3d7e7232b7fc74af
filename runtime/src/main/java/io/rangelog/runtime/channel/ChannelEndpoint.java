package io.rangelog.runtime.channel;

import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.runtime.Connection;

/** The client's or the leader's end of a channel. It numbers the frames, and checks the numbers. */
public abstract class ChannelEndpoint implements Connection, ChannelHandler {
  private final Link link;
  private final long channelId;
  private long sentFrameCount;
  private long receivedFrameCount;

  protected ChannelEndpoint(Link link, long channelId) {
    this.link = link;
    this.channelId = channelId;
  }

  /** Handles the current frame of {@code batch}, which is the channel's next one. */
  protected abstract void handleFrame(ChannelBatch batch);

  public final Link getLink() {
    return link;
  }

  public final long getChannelId() {
    return channelId;
  }

  @Override
  public final boolean isChannel() {
    return true;
  }

  @Override
  public void send(FrameType type, byte[] array, int offset, int length) {
    link.sendFrame(channelId, sentFrameCount++, type, array, offset, length);
  }

  /** The link's owner bounds the link's queue, of which no part is attributed to a channel. */
  @Override
  public long getQueuedBytes() {
    return 0;
  }

  @Override
  public void close() {
    link.closeChannel(channelId, Link.createFailure("the channel was closed by the peer"));
  }

  @Override
  public final void onChannelFrame(ChannelBatch batch) {
    // Record serial numbers are implicit, so after a gap an acknowledgement would name a record
    // that was never received.
    if (batch.getFrameNumber() != receivedFrameCount) {
      throw new MalformedDataException(
          "expected frame number " + receivedFrameCount + ", found " + batch.getFrameNumber());
    }
    receivedFrameCount++;
    handleFrame(batch);
  }
}
