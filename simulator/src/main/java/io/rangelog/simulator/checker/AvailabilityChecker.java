package io.rangelog.simulator.checker;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.Marker;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.Impairment;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Read;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.BlockModel;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.observation.Occurrence;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Promise 5, second half: keys keep flowing unless their own replicas are impaired. It judges the
 * records of a probe: a long-lived client that sends a few keys and reads them without delay.
 */
public final class AvailabilityChecker {
  /** Bounds the delay of a key whose stream is untouched, whatever happens elsewhere. */
  static final long UNTOUCHED_DEADLINE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Bounds the delay of every key while at most one broker of three or more is impaired. */
  static final long FAILOVER_DEADLINE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The time that the cluster gets to recover from earlier faults before a failover is due. */
  static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final ClusterModel model;
  private final String probeHost;
  private final boolean replicated;
  private final List<Impairment> unverifiedPeriods;
  private int checkedDuringFaultCount;

  /**
   * Creates a checker.
   *
   * @param replicated whether streams and shards have three or more replicas
   */
  public AvailabilityChecker(ClusterModel model, String probeHost, boolean replicated) {
    this.model = model;
    this.probeHost = probeHost;
    this.replicated = replicated;
    this.unverifiedPeriods =
        model.getHistory().getReboots().stream().map(this::computeUnverifiedPeriod).toList();
  }

  /** Returns how many records had a deadline although some fault was active. */
  public int getCheckedDuringFaultCount() {
    return checkedDuringFaultCount;
  }

  /** Checks {@code records}, in send order, which {@code read} consumed. */
  public void checkProbe(List<SentRecord> records, Read read) {
    Map<SentRecord, Long> readNanos = new HashMap<>();
    read.getSteps().forEach(step -> readNanos.putIfAbsent(step.record(), step.nanos()));
    ToLongFunction<SentRecord> completionNanos =
        record ->
            Math.max(record.getAcknowledgedNanos(), readNanos.getOrDefault(record, History.NEVER));
    Map<String, SentRecord> previousByKey = new HashMap<>();
    for (SentRecord record : records) {
      long sendNanos = record.getFirstSendNanos();
      SentRecord previous = previousByKey.put(record.getKey(), record);
      if (isRefusedBehindOutage(record, records)) {
        continue;
      }
      long limitNanos;
      if (previous != null
          && completionNanos.applyAsLong(previous) < sendNanos
          && isStreamUntouched(previous, sendNanos + UNTOUCHED_DEADLINE_NANOS)) {
        limitNanos = UNTOUCHED_DEADLINE_NANOS;
      } else if (isFailoverDue(record, previous)) {
        limitNanos = FAILOVER_DEADLINE_NANOS;
      } else {
        continue;
      }
      long deadlineNanos = sendNanos + limitNanos;
      if (completionNanos.applyAsLong(record) > deadlineNanos
          && deadlineNanos < Math.min(read.getExpiredNanos(), model.getNowNanos())) {
        throw new Violation(
            Property.P5,
            "%s was not acknowledged and read within %d ms (read at %s); impairments: %s",
            record,
            TimeUnit.NANOSECONDS.toMillis(limitNanos),
            readNanos.getOrDefault(record, History.NEVER),
            findImpairments(sendNanos - RECOVERY_NANOS, deadlineNanos));
      }
      checkedDuringFaultCount += findImpairments(sendNanos, sendNanos).isEmpty() ? 0 : 1;
    }
  }

  /**
   * Each send that waits for an unavailable key leaves a gap in the producer's sequences, and an
   * exhausted span budget then refuses its other keys. The waiting send is checked like any other.
   */
  private static boolean isRefusedBehindOutage(SentRecord record, List<SentRecord> records) {
    long sendNanos = record.getFirstSendNanos();
    return record.isRefusedForSpans()
        && record.getSends().getFirst().endNanos() <= sendNanos + FAILOVER_DEADLINE_NANOS
        && records.stream()
            .filter(other -> !other.getKey().equals(record.getKey()))
            .flatMap(other -> other.getSends().stream())
            .anyMatch(
                send ->
                    send.startNanos() < sendNanos - UNTOUCHED_DEADLINE_NANOS
                        && send.endNanos() > sendNanos);
  }

  /** Returns whether the stream of {@code previous} stays healthy and keeps the key. */
  private boolean isStreamUntouched(SentRecord previous, long deadlineNanos) {
    Occurrence occurrence = model.findValidOccurrence(previous);
    if (occurrence == null || occurrence.stream().getFirstFenceNanos() <= deadlineNanos) {
      return false;
    }
    List<String> hosts = new ArrayList<>(List.of(probeHost));
    occurrence.stream().getInitialBrokerIds().forEach(id -> hosts.add(Hosts.formatBrokerHost(id)));
    return findImpairments(previous.getFirstSendNanos(), deadlineNanos).stream()
            .noneMatch(impairment -> impairment.affects(hosts))
        && !isEnded(occurrence, deadlineNanos);
  }

  private static boolean isEnded(Occurrence occurrence, long deadlineNanos) {
    for (BlockModel block : occurrence.stream().getBlocksAfter(occurrence.position())) {
      if (block.appendNanos() > deadlineNanos) {
        break;
      }
      for (Marker marker : block.markers()) {
        if (marker.getKind() == Marker.Kind.END
            && HashInterval.fromProto(marker.getInterval())
                .contains(occurrence.record().getKeyHash())) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isFailoverDue(SentRecord record, @Nullable SentRecord previous) {
    long sendNanos = record.getFirstSendNanos();
    Set<String> brokerHosts = new HashSet<>();
    for (Impairment impairment :
        findImpairments(sendNanos - RECOVERY_NANOS, sendNanos + FAILOVER_DEADLINE_NANOS)) {
      // Faulty links that all have one end at the same host are a fault of that host.
      List<String> hosts = impairment.hosts();
      if (impairment.peerHosts().size() == 1 && (hosts.size() > 1 || hosts.contains(probeHost))) {
        hosts = impairment.peerHosts();
      }
      if ((!impairment.peerHosts().isEmpty() && hosts.size() > 1) || hosts.contains(probeHost)) {
        return false;
      }
      hosts.stream().filter(Hosts::isBrokerHost).forEach(brokerHosts::add);
    }
    unverifiedPeriods.stream()
        .filter(period -> period.overlaps(sendNanos, sendNanos + FAILOVER_DEADLINE_NANOS))
        .map(period -> period.hosts().getFirst())
        .filter(host -> holdsLogOfKey(Hosts.parseBrokerId(host), record, previous))
        .forEach(brokerHosts::add);
    return brokerHosts.size() <= (replicated ? 1 : 0);
  }

  /**
   * Returns whether the broker has held metadata, or a stream that owned the key of {@code record}
   * at or after the position of {@code previous}. Its other unverified copies delay nothing.
   */
  private boolean holdsLogOfKey(int brokerId, SentRecord record, @Nullable SentRecord previous) {
    if (model.getRaftLogs().wasMember(brokerId)) {
      return true;
    }
    Occurrence last = previous == null ? null : model.findValidOccurrence(previous);
    long minPosition = last == null ? 0 : last.position();
    return model.getStreams().stream()
        .filter(stream -> stream.getInitialBrokerIds().contains(brokerId))
        .filter(
            stream -> model.getTopic(stream.getTopicId()).name().equals(record.getTopic().name()))
        .flatMap(stream -> stream.getMetadata().tiles().stream())
        .anyMatch(
            tile ->
                tile.endPosition() >= minPosition && tile.interval().contains(record.getKeyHash()));
  }

  /**
   * A rebooted broker's logs are only lower bounds (I8) until it has run for {@link
   * #RECOVERY_NANOS} with all the others. If one of them is missing meanwhile, a destroyed broker's
   * disk may be needed too.
   */
  private Impairment computeUnverifiedPeriod(History.Reboot reboot) {
    List<String> hosts = List.of(reboot.host());
    long endNanos = reboot.nanos();
    while (endNanos != History.NEVER) {
      long recoveredNanos = endNanos + RECOVERY_NANOS;
      List<Impairment> faults = new ArrayList<>(findImpairments(reboot.nanos(), recoveredNanos));
      faults.removeIf(fault -> fault.hosts().stream().noneMatch(Hosts::isBrokerHost));
      if (faults.stream().anyMatch(fault -> !fault.hosts().equals(hosts))) {
        model.getHistory().getUndeclaredLosses().stream()
            .filter(loss -> loss.overlaps(reboot.nanos(), recoveredNanos))
            .forEach(faults::add);
      }
      long lastEndNanos = faults.stream().mapToLong(Impairment::endNanos).max().orElse(endNanos);
      if (lastEndNanos <= endNanos) {
        break;
      }
      endNanos = lastEndNanos;
    }
    return new Impairment("UNVERIFIED", hosts, List.of(), reboot.nanos(), endNanos);
  }

  private List<Impairment> findImpairments(long fromNanos, long toNanos) {
    return model.getHistory().getImpairments().stream()
        .filter(impairment -> impairment.overlaps(fromNanos, toNanos))
        .toList();
  }
}
