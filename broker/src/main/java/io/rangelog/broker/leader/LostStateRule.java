package io.rangelog.broker.leader;

import io.rangelog.broker.producerstate.LostHistory;
import io.rangelog.broker.producerstate.ProducerState;
import io.rangelog.broker.producerstate.ProducerTable;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SendTimes;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides whether a record that the producer table lacks may be the retry of one that retention had
 * deleted when all producer state of its key was lost. Sequences may decrease, so the surviving
 * sequences of a producer never prove that another one is new. See
 * journal/bug-lost-producer-state-stores-retry-twice.md.
 *
 * @param clock returns the current position
 */
record LostStateRule(ProducerState state, LongSupplier clock) {
  /** {@code section} is that of {@code record} in the scope of its key. */
  boolean mayBeStored(IncomingRecord record, ProducerSummary section) {
    LostHistory.Loss loss = state.getLoss(record.keyHash);
    if (loss == null) {
      return false;
    }
    long lostPosition = loss.position();
    long deletedAgeNanos = clock.getAsLong() - lostPosition;
    if (section.producerId().isAutomatic()) {
      SendTimes sendTimes = section.sendTimes();
      long retrySeconds = sendTimes.maxSeconds() - sendTimes.minSeconds();
      return retrySeconds > 0 && retrySeconds >= TimeUnit.NANOSECONDS.toSeconds(deletedAgeNanos);
    }
    if (record.firstUseSeconds > TimeUnit.NANOSECONDS.toSeconds(lostPosition)) {
      return false;
    }
    // After the idle timeout, only a producer that has stayed active must still be remembered.
    ProducerTable table = state.getTable();
    return deletedAgeNanos <= loss.idleTimeoutNanos()
        || record.sequence < table.getSequenceEnd(section.producerId(), lostPosition)
        || record.sequence < table.getSequenceEnd(record.getProducerId(), lostPosition);
  }
}
