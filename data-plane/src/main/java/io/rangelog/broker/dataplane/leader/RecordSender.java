package io.rangelog.broker.dataplane.leader;

import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.SpanSet;

/** The connection on which a record arrived, where records are named by serial numbers. */
public interface RecordSender {
  void acknowledge(ProduceOutcome outcome, long serial);

  void acknowledge(ProduceOutcome outcome, SpanSet serials);
}
