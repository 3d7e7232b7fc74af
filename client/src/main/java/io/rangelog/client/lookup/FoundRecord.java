package io.rangelog.client.lookup;

import io.rangelog.client.common.EncodedRecord;
import io.rangelog.protocol.RecordView;

/** The record of a lookup, which has an array of its own. */
final class FoundRecord extends EncodedRecord {
  private final String topicName;

  FoundRecord(String topicName, long position, RecordView view) {
    super(position, view);
    this.topicName = topicName;
  }

  @Override
  public String getTopic() {
    return topicName;
  }
}
