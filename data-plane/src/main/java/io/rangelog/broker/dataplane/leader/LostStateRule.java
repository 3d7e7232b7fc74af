package io.rangelog.broker.dataplane.leader;

import io.rangelog.broker.dataplane.producerstate.table.LostHistory;
import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.broker.dataplane.producerstate.table.ProducerTable;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SendTimes;
import io.rangelog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides whether a record that the producer table lacks may be the retry of one that retention had
 * deleted when all producer state of its key was lost. Sequences may decrease, so the surviving
 * sequences of a producer never prove that another one is new. See
 * journal/bugs/lost-producer-state-stores-retry-twice.md.
 *
 * <p>Only an operator's acknowledgement ends the refusal of named producers. A loss from before
 * feature version 0.3 has no operation ID, and is also judged by the wall clock, as in release
 * 0.2.0.
 */
final class LostStateRule {
  private final ProducerState state;
  private final EventLoop loop;
  private final LongSupplier clock;
  private long acknowledgedOperationId;

  /** {@code clock} returns the current position. */
  LostStateRule(ProducerState state, EventLoop loop, LongSupplier clock) {
    this.state = state;
    this.loop = loop;
    this.clock = clock;
  }

  void acknowledgeLosses(long operationId) {
    acknowledgedOperationId = Math.max(acknowledgedOperationId, operationId);
  }

  boolean hasUnacknowledgedLoss(IntervalSet keys) {
    return state.findLastLossOperationId(keys) > acknowledgedOperationId;
  }

  /** {@code section} is that of {@code record} in the scope of its key. */
  boolean mayBeStored(IncomingRecord record, ProducerSummary section) {
    LostHistory.Loss loss = state.getLoss(record.keyHash);
    if (loss == null) {
      return false;
    }
    long lostPosition = loss.position();
    long deletedAgeNanos = clock.getAsLong() - lostPosition;
    if (section.producerId().isAutomatic()) {
      // The age below omits the time for which all replicas were stopped.
      if (record.precedingLossId == loss.getId()) {
        return false;
      }
      SendTimes sendTimes = section.sendTimes();
      long retrySeconds = sendTimes.maxSeconds() - sendTimes.minSeconds();
      // A record that was first transmitted after the loss cannot have been deleted before it.
      long ageNanos =
          loss.operationId() == 0 ? deletedAgeNanos : loop.getMonotonicNanos() - loss.lossNanos();
      return retrySeconds > 0 && retrySeconds >= TimeUnit.NANOSECONDS.toSeconds(ageNanos);
    }
    if (record.firstUseSeconds > TimeUnit.NANOSECONDS.toSeconds(lostPosition)) {
      return false;
    }
    boolean refusesAllSequences =
        loss.operationId() == 0
            ? acknowledgedOperationId == 0 && deletedAgeNanos <= loss.idleTimeoutNanos()
            : loss.operationId() > acknowledgedOperationId;
    // Afterwards, only a producer that has stayed active must still be remembered.
    ProducerTable table = state.getTable();
    return refusesAllSequences
        || record.sequence < table.getSequenceEnd(section.producerId(), lostPosition)
        || record.sequence < table.getSequenceEnd(record.getProducerId(), lostPosition);
  }
}
