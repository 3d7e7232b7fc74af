package io.rangelog.simulator.history;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The complete client-side history of one run. Times are virtual nanoseconds. */
public final class History {
  /** The time of an event that has not happened. */
  public static final long NEVER = Long.MAX_VALUE;

  private final List<SentRecord> records = new ArrayList<>();
  private final List<Read> reads = new ArrayList<>();
  private final List<GroupHistory> groups = new ArrayList<>();
  private final List<Impairment> impairments = new ArrayList<>();
  private final List<Impairment> witnessWaits = new ArrayList<>();

  private final Set<String> deletedTopicNames = new HashSet<>();

  /** Creates a record with the next ID. Records of one producer must be created in send order. */
  public SentRecord createRecord(Topic topic, String producerName, String key, int valueBytes) {
    SentRecord record = new SentRecord(records.size(), topic, producerName, key, valueBytes);
    records.add(record);
    return record;
  }

  public Read createRead(Topic topic, String name, Read.Start start, long nowNanos) {
    Read read = new Read(topic, name, start, nowNanos);
    reads.add(read);
    return read;
  }

  public GroupHistory createGroup(
      Topic topic, String name, boolean usesStore, Read.Start start, long nowNanos) {
    groups.add(new GroupHistory(topic, name, usesStore, start, nowNanos));
    return groups.getLast();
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

  /** Logs that a restarted broker does not serve, because it waits for one that is down (I8). */
  public void addWitnessWait(Impairment wait) {
    witnessWaits.add(wait);
  }

  public List<Impairment> getWitnessWaits() {
    return witnessWaits;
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
