package io.rangelog.cli.records;

import io.rangelog.cli.records.ReadAheadLimit.Outcome;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.SendResult;
import io.rangelog.client.produce.KeyAvailability;
import io.rangelog.protocol.IntervalSet;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends the lines of {@code produce} in order per key, within a limit on memory. The lines of
 * unavailable keys that exceed it wait on disk, so they neither fail nor block the other keys.
 * Thread-safe.
 */
final class LineDispatcher implements AutoCloseable {
  private static final long POLL_INTERVAL_NANOS = 1_000_000;

  /** The input runs at most half as fast as spilled lines leave, so that their files end. */
  private static final int DRAIN_FACTOR = 2;

  private final Function<InputLine, CompletableFuture<SendResult>> sender;
  private final KeyAvailability availability;
  private final ProduceProgress progress;
  private final OutstandingBytes outstanding;
  private final SpilledLines spilled;
  private final Duration timeout;

  /** An outage has outlasted the timeout for the lines that were spilled before this time. */
  private volatile long expiryNanos = System.nanoTime();

  private long drainedBytes;

  LineDispatcher(
      Function<InputLine, CompletableFuture<SendResult>> sender,
      KeyAvailability availability,
      ProduceProgress progress,
      OutstandingBytes outstanding,
      SpilledLines spilled,
      Duration timeout) {
    this.sender = sender;
    this.availability = availability;
    this.progress = progress;
    this.outstanding = outstanding;
    this.spilled = spilled;
    this.timeout = timeout;
  }

  /** Blocks until the line is sent or spilled, which the send timeout bounds. */
  void dispatchLine(InputLine line) {
    while (!tryDispatchLine(line)) {
      // The input gets the memory that is freed during the pause, so spilled lines cannot starve
      // it.
      sendSpilledLines();
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }

  /** Returns false if the line must wait in the input. */
  synchronized boolean tryDispatchLine(InputLine line) {
    IntervalSet unavailableKeys = availability.getUnavailableKeys();
    boolean isAvailable = !unavailableKeys.contains(line.keyHash());
    if (!spilled.containsKey(line.keyHash())) {
      if (outstanding.hasSpace(isAvailable ? unavailableKeys : IntervalSet.EMPTY)) {
        sendLine(line);
        return true;
      }
      return !isAvailable && trySpillLine(line, unavailableKeys);
    }
    if (!isAvailable) {
      return trySpillLine(line, unavailableKeys);
    }
    long costBytes = (long) DRAIN_FACTOR * line.getMemoryBytes();
    if (drainedBytes < costBytes || !trySpillLine(line, unavailableKeys)) {
      return false;
    }
    drainedBytes -= costBytes;
    return true;
  }

  /** Must be called often, also while no input arrives. */
  synchronized void sendSpilledLines() {
    IntervalSet unavailableKeys = availability.getUnavailableKeys();
    try {
      spilled.splitQueues(unavailableKeys);
      spilled.removeEntries(entry -> tryResolveEntry(entry, unavailableKeys));
    } catch (IOException e) {
      progress.recordFailures(
          spilled.getLineCount(), "IO_ERROR", "cannot read the temporary file: " + e.getMessage());
      spilled.close();
    }
    if (spilled.getLineCount() == 0) {
      drainedBytes = 0;
    }
  }

  @Override
  public synchronized void close() {
    spilled.close();
  }

  /** While all keys are unavailable, reading on would help no key. */
  private boolean trySpillLine(InputLine line, IntervalSet unavailableKeys) {
    return !unavailableKeys.equals(IntervalSet.ALL)
        && spilled.tryAddEntry(new SpillFile.Entry(line, System.nanoTime()), unavailableKeys);
  }

  private boolean tryResolveEntry(SpillFile.Entry entry, IntervalSet unavailableKeys) {
    InputLine line = entry.line();
    if (!unavailableKeys.contains(line.keyHash())) {
      if (!outstanding.hasSpace(unavailableKeys)) {
        return false;
      }
      sendLine(line);
      drainedBytes += line.getMemoryBytes();
      return true;
    }
    if (entry.spillNanos() - expiryNanos >= 0) {
      return false;
    }
    progress.recordFailure(
        line.lineNumber(),
        ErrorCode.TIMEOUT.name(),
        "the key was unavailable for " + timeout.toMillis() + " ms; the record was not stored");
    return true;
  }

  private void sendLine(InputLine line) {
    CompletableFuture<SendResult> send;
    try {
      send = sender.apply(line);
    } catch (IllegalArgumentException e) {
      progress.recordFailure(
          line.lineNumber(), ErrorCode.INVALID_ARGUMENT.name(), String.valueOf(e.getMessage()));
      return;
    }
    long keyHash = line.keyHash();
    long lineNumber = line.lineNumber();
    int sizeBytes = line.getMemoryBytes();
    outstanding.addSend(keyHash, sizeBytes);
    var _ =
        send.whenComplete(
            (result, failure) -> {
              Outcome outcome = classifyOutcome(failure);
              outstanding.removeSend(keyHash, sizeBytes, outcome);
              if (outcome == Outcome.TIMED_OUT) {
                expiryNanos = System.nanoTime() - timeout.toNanos();
              }
              progress.recordOutcome(lineNumber, result, failure);
            });
  }

  private static Outcome classifyOutcome(@Nullable Throwable failure) {
    if (failure == null) {
      return Outcome.ACKNOWLEDGED;
    }
    return failure instanceof RangelogException e && e.getCode() == ErrorCode.TIMEOUT
        ? Outcome.TIMED_OUT
        : Outcome.REFUSED;
  }
}
