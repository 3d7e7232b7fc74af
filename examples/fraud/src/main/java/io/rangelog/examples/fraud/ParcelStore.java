package io.rangelog.examples.fraud;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.rangelog.client.AssignmentListener;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Cursor;
import io.rangelog.client.DataLostException;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupDescription;
import io.rangelog.client.KeySet;
import io.rangelog.client.Outputs;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RangelogException;
import io.rangelog.client.StartPosition;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the parcels of one worker's keys in memory, and each of their changes in the changelog.
 * Only the worker's thread uses it.
 */
final class ParcelStore implements AssignmentListener {
  /** The cluster has not answered. The listener is then called again. */
  static final class UnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnavailableException(RangelogException cause) {
      super(cause);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(ParcelStore.class);

  private record Entry(Parcel parcel, Instant writeTime) {}

  private final RangelogClient client;
  private final Duration rewriteAge;
  private final boolean acceptsLostState;
  private final Map<String, Entry> entriesByKey = new HashMap<>();
  private Instant nextRewriteTime = Instant.MIN;

  /** The changelog's retention must exceed twice {@code rewriteAge} plus the longest downtime. */
  ParcelStore(RangelogClient client, Duration rewriteAge, boolean acceptsLostState) {
    this.client = client;
    this.rewriteAge = rewriteAge;
    this.acceptsLostState = acceptsLostState;
  }

  Parcel get(byte[] key) {
    Entry entry = entriesByKey.get(toText(key));
    return entry == null ? Parcel.UNKNOWN : entry.parcel();
  }

  void put(byte[] key, Parcel parcel, Outputs outputs) {
    if (!parcel.equals(get(key))) {
      outputs.add(FraudWorker.CHANGELOG, key, parcel.encode());
      setEntry(key, parcel, Instant.now());
    }
  }

  /** Must precede each commit. Retention would otherwise delete the state of an idle parcel. */
  void rewriteOldParcels(Outputs outputs) {
    Instant now = Instant.now();
    if (now.isBefore(nextRewriteTime)) {
      return;
    }
    nextRewriteTime = now.plus(rewriteAge.dividedBy(4));
    entriesByKey.replaceAll(
        (key, entry) -> {
          if (entry.writeTime().plus(rewriteAge).isAfter(now)) {
            return entry;
          }
          outputs.add(FraudWorker.CHANGELOG, key.getBytes(ISO_8859_1), entry.parcel().encode());
          return new Entry(entry.parcel(), now);
        });
  }

  @Override
  public void onAssigned(KeySet keys) {
    nextRewriteTime = Instant.MIN;
    try {
      loadParcels(keys, StartPosition.at(findOldestWriteTime()));
    } catch (RangelogException e) {
      throw e.getCode() == ErrorCode.TIMEOUT ? new UnavailableException(e) : e;
    }
  }

  @Override
  public void onRevoked(KeySet keys) {
    entriesByKey.keySet().removeIf(key -> keys.contains(key.getBytes(ISO_8859_1)));
  }

  /**
   * Each key was committed at or after the time of either cursor, and all parcels then had a recent
   * record. A start at a time, unlike one at earliest, fails if retention may have deleted a
   * record.
   */
  private Instant findOldestWriteTime() {
    GroupDescription group =
        client.getGroupAdmin().describeGroup(FraudWorker.ROUTES, FraudWorker.GROUP);
    return Stream.concat(
            Stream.of(group.cursor()),
            group.furtherInputs().stream().map(GroupDescription.Input::cursor))
        .map(Cursor::getConsumedTime)
        .max(Comparator.naturalOrder())
        .orElseThrow()
        .minus(rewriteAge.multipliedBy(2));
  }

  private void loadParcels(KeySet keys, StartPosition start) {
    ConsumerOptions options = ConsumerOptions.createDefault().withKeys(keys).withStopAtEnd(true);
    try (Consumer consumer = client.createConsumer(FraudWorker.CHANGELOG, start, options)) {
      while (!consumer.isAtEnd()) {
        for (ConsumerRecord record : consumer.poll(Duration.ofSeconds(1))) {
          setEntry(record.getKey(), Parcel.decode(record.getValue()), record.getAppendTime());
        }
      }
    } catch (DataLostException e) {
      checkLossIsAccepted(e);
      loadParcels(keys, StartPosition.after(e.getResumeCursor()));
    } catch (RangelogException e) {
      if (e.getCode() != ErrorCode.CURSOR_EXPIRED) {
        throw e;
      }
      checkLossIsAccepted(e);
      loadParcels(keys, StartPosition.earliest());
    }
  }

  private void checkLossIsAccepted(RangelogException loss) {
    if (!acceptsLostState) {
      throw new IllegalStateException(
          "the changelog may lack some parcels; --accept-lost-state continues without them", loss);
    }
    LOG.error("Continuing without some parcels: {}", loss.getMessage());
  }

  private void setEntry(byte[] key, Parcel parcel, Instant writeTime) {
    if (parcel.equals(Parcel.UNKNOWN)) {
      entriesByKey.remove(toText(key));
    } else {
      entriesByKey.put(toText(key), new Entry(parcel, writeTime));
    }
  }

  /** This encoding preserves any bytes. */
  private static String toText(byte[] key) {
    return new String(key, ISO_8859_1);
  }
}
