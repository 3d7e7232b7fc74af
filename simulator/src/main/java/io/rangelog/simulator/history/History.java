package io.rangelog.simulator.history;

import io.rangelog.client.DataLostException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The complete client-side history of one run. Times are virtual nanoseconds. */
public final class History {
  /** The time of an event that has not happened. */
  public static final long NEVER = Long.MAX_VALUE;

  /** A power loss of a broker's machine. */
  public record Reboot(String host, long nanos) {}

  private final List<SentRecord> records = new ArrayList<>();
  private final List<Read> reads = new ArrayList<>();
  private final List<Lookup> lookups = new ArrayList<>();
  private final List<GroupHistory> groups = new ArrayList<>();
  private final PipelineRecords pipelineRecords = new PipelineRecords();
  private final List<Impairment> impairments = new ArrayList<>();
  private final List<Reboot> reboots = new ArrayList<>();
  private final Map<String, Impairment> undeclaredLossesByHost = new LinkedHashMap<>();

  private final Set<String> deletedTopicNames = new HashSet<>();

  private final Set<String> declaredHosts = new HashSet<>();
  private boolean lossAccepted;
  private long maxClockLeadNanos;
  private long clockStepEndNanos = Long.MIN_VALUE;
  private int maxSpanCount = Integer.MAX_VALUE;

  /** Creates a record with the next ID. Records of one producer must be created in send order. */
  public SentRecord createRecord(
      HistoryTopic topic, String producerName, String key, int valueBytes) {
    SentRecord record = new SentRecord(records.size(), topic, producerName, key, valueBytes);
    records.add(record);
    return record;
  }

  public Read createRead(HistoryTopic topic, String name, Read.Start start, long nowNanos) {
    Read read = new Read(topic, name, start, nowNanos);
    reads.add(read);
    return read;
  }

  public GroupHistory createGroup(
      HistoryTopic topic, String name, boolean usesStore, Read.Start start, long nowNanos) {
    groups.add(new GroupHistory(topic, name, usesStore, start, nowNanos));
    return groups.getLast();
  }

  public void addLookup(Lookup lookup) {
    lookups.add(lookup);
  }

  public List<Lookup> getLookups() {
    return lookups;
  }

  public PipelineRecords getPipelineRecords() {
    return pipelineRecords;
  }

  public List<GroupHistory> getGroups() {
    return groups;
  }

  public void addImpairment(Impairment impairment) {
    impairments.add(impairment);
  }

  /** Moves the end of a logged fault to {@code endNanos}, and returns the new log entry. */
  public Impairment extendImpairment(Impairment impairment, long endNanos) {
    Impairment extended =
        new Impairment(
            impairment.description(),
            impairment.hosts(),
            impairment.peerHosts(),
            impairment.startNanos(),
            Math.max(endNanos, impairment.endNanos()));
    impairments.set(impairments.indexOf(impairment), extended);
    return extended;
  }

  public void addReboot(String host, long nowNanos) {
    reboots.add(new Reboot(host, nowNanos));
  }

  public List<Reboot> getReboots() {
    return reboots;
  }

  /** Logs that a broker will never return. */
  public void addDestruction(String host, long nowNanos) {
    undeclaredLossesByHost.put(
        host, new Impairment("UNDECLARED_LOSS", List.of(host), List.of(), nowNanos, NEVER));
  }

  /** Logs that an operator has declared a destroyed broker lost, or has replaced its machine. */
  public void endDestruction(String host, long nowNanos) {
    undeclaredLossesByHost.computeIfPresent(
        host,
        (_, loss) ->
            new Impairment(
                loss.description(), loss.hosts(), List.of(), loss.startNanos(), nowNanos));
  }

  /**
   * Returns the periods from the destruction of each broker to its last declaration or replacement.
   */
  public Collection<Impairment> getUndeclaredLosses() {
    return undeclaredLossesByHost.values();
  }

  public void addDeclarationRequest(String host, boolean acceptDataLoss) {
    declaredHosts.add(host);
    lossAccepted |= acceptDataLoss;
  }

  public void addRestoreRequest() {
    lossAccepted = true;
  }

  /** Returns the brokers' span budget, beyond which no deduplication window is promised. */
  public int getMaxSpanCount() {
    return maxSpanCount;
  }

  public void setMaxSpanCount(int spanCount) {
    maxSpanCount = spanCount;
  }

  public void addClockStep(long stepNanos, long endNanos) {
    clockStepEndNanos = Math.max(clockStepEndNanos, endNanos);
    // After a step back, earlier append times are ahead too.
    maxClockLeadNanos += Math.abs(stepNanos);
  }

  /** Returns an upper bound of the lead that clock steps may have given to append times. */
  public long getMaxClockLeadNanos() {
    return maxClockLeadNanos;
  }

  /** Returns whether any broker's clock has been wrong at or after {@code nanos}. */
  public boolean hasClockStepSince(long nanos) {
    return clockStepEndNanos >= nanos;
  }

  public boolean isLossAccepted() {
    return lossAccepted;
  }

  public boolean hasDeclarationRequest(String host) {
    return declaredHosts.contains(host);
  }

  /** A consumer may be told of a data loss only after an operator has accepted one. */
  public void requireAcceptedLoss(DataLostException failure) {
    if (!lossAccepted) {
      throw new Violation(Property.P5, "no loss was accepted, but a consumer got %s", failure);
    }
  }

  public void addDeletionRequest(String topicName) {
    deletedTopicNames.add(topicName);
  }

  public boolean hasDeletionRequest(String topicName) {
    return deletedTopicNames.contains(topicName);
  }

  /** Returns the record whose value starts at {@code offset}. */
  public SentRecord getRecordByValue(byte[] array, int offset, int length) {
    int id = SentRecord.parseId(array, offset, length);
    if (id < 0 || id >= records.size()) {
      throw new Violation(Property.P5, "a value of %d bytes with ID %d was never sent", length, id);
    }
    return records.get(id);
  }

  public List<SentRecord> getRecords() {
    return records;
  }

  public List<Read> getReads() {
    return reads;
  }

  public List<Impairment> getImpairments() {
    return impairments;
  }
}
