package io.rangelog.client.consume;

import com.google.protobuf.ByteString;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.protocol.cursor.Timeline;

/**
 * Ends a consumer with {@link ResolvedStart#stopsAtFork}, so that its owner can rebase its other
 * positions too. Applications never get it.
 */
public final class TimelineForkedException extends RangelogException {
  private static final long serialVersionUID = 1;

  private final ByteString encodedTimeline;

  TimelineForkedException(Timeline timeline) {
    super(ErrorCode.INTERNAL, "the topic continues in timeline " + timeline);
    this.encodedTimeline = timeline.toBytes();
  }

  public Timeline getTimeline() {
    return Timeline.fromBytes(encodedTimeline);
  }
}
