package io.rangelog.bench.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Counts every violation, and describes the first few of each kind. Thread-safe. */
public final class Violations {
  private static final int MAX_DESCRIPTIONS_PER_KIND = 10;

  /** The ways in which a run fails. */
  public enum Kind {
    LOST,
    DUPLICATE,
    OUT_OF_ORDER,
    CORRUPT,
    OUTSIDE_SLICE,
    INVALID_SLICES,
    BEFORE_START,
    REFUSED_RECORD_DELIVERED,
    SERVICES_DISAGREE,
    SEND_FAILED,
    NOT_DRAINED,
    BROKER_EXITED,
    OPERATION_FAILED,
    FAULT_NOT_INJECTED
  }

  /** The violations of one generator process. Each description starts with its kind. */
  public record Snapshot(Map<Kind, Long> counts, List<String> descriptions) {}

  private final Consumer<String> listener;
  private final Map<Kind, Long> counts = new TreeMap<>();
  private final Map<Kind, Integer> descriptionCounts = new TreeMap<>();
  private final List<String> descriptions = new ArrayList<>();

  /** Creates an empty collection that passes each description that it keeps to the listener. */
  public Violations(Consumer<String> listener) {
    this.listener = listener;
  }

  public void add(Kind kind, Supplier<String> description) {
    add(kind, 1, description);
  }

  /** Adds an exception that ended {@code operation}. */
  public void addFailure(String operation, Throwable failure) {
    StackTraceElement[] frames = failure.getStackTrace();
    String location = frames.length == 0 ? "" : " at " + frames[0];
    add(Kind.OPERATION_FAILED, () -> operation + ": " + failure + location);
  }

  public synchronized void add(Kind kind, long count, Supplier<String> description) {
    counts.merge(kind, count, Long::sum);
    addDescription(kind, description);
  }

  public synchronized Snapshot takeSnapshot() {
    return new Snapshot(getCounts(), getDescriptions());
  }

  /** Adds the violations of another process, which {@code source} names. */
  public synchronized void addSnapshot(String source, Snapshot snapshot) {
    snapshot.counts().forEach((kind, count) -> counts.merge(kind, count, Long::sum));
    for (String description : snapshot.descriptions()) {
      String[] parts = description.split(": ", 2);
      addDescription(Kind.valueOf(parts[0]), () -> source + ": " + parts[1]);
    }
  }

  public synchronized long getTotalCount() {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  public synchronized Map<Kind, Long> getCounts() {
    return new TreeMap<>(counts);
  }

  public synchronized List<String> getDescriptions() {
    return List.copyOf(descriptions);
  }

  private void addDescription(Kind kind, Supplier<String> description) {
    if (descriptionCounts.getOrDefault(kind, 0) < MAX_DESCRIPTIONS_PER_KIND) {
      descriptionCounts.merge(kind, 1, Integer::sum);
      descriptions.add(kind + ": " + description.get());
      listener.accept(descriptions.getLast());
    }
  }
}
