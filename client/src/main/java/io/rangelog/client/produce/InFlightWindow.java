package io.rangelog.client.produce;

import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.SpanSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The transmitted and unanswered records of one connection, by serial number. */
final class InFlightWindow {
  /** The records of one PRODUCE frame; an answered record leaves a null. */
  private static final class Request {
    final long firstSerial;
    final @Nullable PendingRecord[] records;
    final LeaderQueue queue;
    final long sendNanos;
    int remainingCount;

    Request(long firstSerial, List<PendingRecord> records, LeaderQueue queue, long sendNanos) {
      this.queue = queue;
      this.firstSerial = firstSerial;
      this.sendNanos = sendNanos;
      this.records = records.toArray(new PendingRecord[0]);
      this.remainingCount = records.size();
    }

    long getLastSerial() {
      return firstSerial + records.length - 1;
    }
  }

  private final TreeMap<Long, Request> requestsByLastSerial = new TreeMap<>();
  private long nextSerial;
  private long lastAnsweredSendNanos;

  /** Assigns the serial numbers of {@code records}. */
  void addRequest(LeaderQueue queue, List<PendingRecord> records, long nowNanos) {
    Request request = new Request(nextSerial, records, queue, nowNanos);
    requestsByLastSerial.put(request.getLastSerial(), request);
    long sizeBytes = 0;
    for (PendingRecord record : records) {
      record.serial = nextSerial++;
      sizeBytes += record.encodedLength;
    }
    queue.addInFlightBytes(sizeBytes);
  }

  /** Returns when the record that {@link #removeSerials} removed last was transmitted. */
  long getLastAnsweredSendNanos() {
    return lastAnsweredSendNanos;
  }

  /** Removes the records with the given serial numbers, ignoring those already removed. */
  void removeSerials(SpanSet serials, Consumer<PendingRecord> action) {
    if (!serials.isEmpty() && serials.getLast(serials.getSpanCount() - 1) >= nextSerial) {
      throw new MalformedDataException(
          "acknowledged serials " + serials + " exceed the " + nextSerial + " records sent");
    }
    Request request = null;
    for (int span = 0; span < serials.getSpanCount(); span++) {
      long serial = serials.getFirst(span);
      while (serial <= serials.getLast(span)) {
        if (request == null || serial > request.getLastSerial()) {
          Map.Entry<Long, Request> entry = requestsByLastSerial.ceilingEntry(serial);
          if (entry == null) {
            return;
          }
          request = entry.getValue();
        }
        if (serial < request.firstSerial) {
          serial = request.firstSerial;
          continue;
        }
        PendingRecord record = request.records[(int) (serial++ - request.firstSerial)];
        if (record != null) {
          removeRecord(request, record);
          lastAnsweredSendNanos = request.sendNanos;
          action.accept(record);
        }
      }
    }
  }

  /** Removes a record of this window, whose answer is then ignored. */
  void removeRecord(PendingRecord record) {
    removeRecord(requestsByLastSerial.ceilingEntry(record.serial).getValue(), record);
  }

  private void removeRecord(Request request, PendingRecord record) {
    request.records[(int) (record.serial - request.firstSerial)] = null;
    request.queue.addInFlightBytes(-record.encodedLength);
    if (--request.remainingCount == 0) {
      requestsByLastSerial.remove(request.getLastSerial());
    }
  }
}
