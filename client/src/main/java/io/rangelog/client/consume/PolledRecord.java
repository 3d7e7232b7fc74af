package io.rangelog.client.consume;

import io.rangelog.client.common.EncodedRecord;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.RecordView;

/** A record inside the DELIVERY payload that carried it. */
final class PolledRecord extends EncodedRecord {
  /**
   * What the records of one delivery in one batch share. A delivery holds every record of its
   * intervals in position order, so advancing them to a record's position gives the cursor after
   * it.
   *
   * @param batchToken is shared with the batch, and with nothing else
   */
  record Origin(
      String topic, Object batchToken, CursorHistory cursorBefore, IntervalSet intervals) {}

  private final Origin origin;

  PolledRecord(Origin origin, long position, RecordView view) {
    super(position, view);
    this.origin = origin;
  }

  Origin getOrigin() {
    return origin;
  }

  @Override
  public String getTopic() {
    return origin.topic();
  }
}
