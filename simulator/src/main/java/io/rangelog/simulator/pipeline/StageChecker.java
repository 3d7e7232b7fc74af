package io.rangelog.simulator.pipeline;

import io.rangelog.simulator.history.PipelineRecords;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Violation;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Compares the stored outputs of one stage with its stored inputs. An input is <i>exact</i> if all
 * outputs of one attempt are stored once, and none of another.
 */
final class StageChecker {
  private record OrderKey(String inputTopic, String inputKey, String topic, String key) {}

  private final Stage stage;
  private final PipelineRecords records;
  private final boolean mayLoseData;
  private final Map<String, TopicScan> scansByTopic;
  private final Map<PipelineRecords.Entry, Integer> copyCounts = new HashMap<>();

  /** Of the exact inputs outside the reported losses, in the order of their topics. */
  private final Map<PipelineRecords.Entry, Integer> inputIndexes = new HashMap<>();

  /** A loss may have changed the state of these keys. */
  private final Set<String> damagedKeys = new HashSet<>();

  StageChecker(
      Stage stage,
      PipelineRecords records,
      Map<String, TopicScan> scansByTopic,
      boolean mayLoseData) {
    this.mayLoseData = mayLoseData;
    this.stage = stage;
    this.records = records;
    this.scansByTopic = scansByTopic;
  }

  /** Returns the count of inputs for which no reported loss allows an inexact result. */
  int checkStage() {
    List<PipelineRecords.Entry> outputs =
        listEntries(List.of(stage.changelogTopic, stage.outputTopic));
    outputs.forEach(output -> copyCounts.merge(output, 1, Integer::sum));
    Set<PipelineRecords.Entry> storedInputs = new LinkedHashSet<>(listEntries(stage.inputTopics));
    storedInputs.forEach(this::checkInput);
    for (PipelineRecords.Entry input : stage.attemptsByInput.keySet()) {
      if (!storedInputs.contains(input)) {
        damagedKeys.add(input.key());
        if (!isReported(input) && !isLost(input)) {
          throw createViolation("%s was processed, but is not stored", input);
        }
      }
    }
    checkOrder(outputs);
    checkState();
    return inputIndexes.size();
  }

  private void checkInput(PipelineRecords.Entry input) {
    if (isReported(input)) {
      damagedKeys.add(input.key());
      return;
    }
    List<Stage.Attempt> attempts = stage.attemptsByInput.getOrDefault(input, List.of());
    List<Stage.Attempt> effective =
        attempts.stream()
            .filter(
                attempt ->
                    stage.confirmedAttempts.contains(attempt)
                        || attempt.outputs().stream().anyMatch(copyCounts::containsKey))
            .toList();
    if (effective.size() > 1) {
      throw createViolation("%s has several committed attempts: %s", input, effective);
    }
    Stage.Attempt attempt =
        (effective.isEmpty() ? attempts : effective)
            .stream()
                .filter(
                    each ->
                        each.outputs().stream()
                            .allMatch(
                                output ->
                                    countCopies(output) == 1
                                        || (countCopies(output) == 0 && isLost(output))))
                .findFirst()
                .orElseThrow(
                    () ->
                        createViolation(
                            "%s at %s has no attempt whose outputs are stored once: %s",
                            input,
                            records.getAppendPositions(input),
                            attempts.stream().map(this::describeAttempt).toList()));
    if (attempt.outputs().stream().anyMatch(this::isLost)) {
      damagedKeys.add(input.key());
    } else {
      inputIndexes.put(input, inputIndexes.size());
    }
  }

  /** Within an attempt, the IDs rise. */
  private void checkOrder(List<PipelineRecords.Entry> outputs) {
    Map<OrderKey, PipelineRecords.Entry> lastOutputs = new HashMap<>();
    Comparator<PipelineRecords.Entry> order =
        Comparator.<PipelineRecords.Entry>comparingInt(
                output -> inputIndexes.getOrDefault(stage.getAttempt(output).input(), -1))
            .thenComparingInt(PipelineRecords.Entry::id);
    for (PipelineRecords.Entry output : outputs) {
      PipelineRecords.Entry input = stage.getAttempt(output).input();
      if (inputIndexes.containsKey(input)) {
        PipelineRecords.Entry last =
            lastOutputs.put(
                new OrderKey(input.topic(), input.key(), output.topic(), output.key()), output);
        if (last != null && order.compare(last, output) > 0) {
          throw createViolation("%s is stored after %s", output, last);
        }
      }
    }
  }

  private void checkState() {
    Map<String, Integer> countsByKey = new HashMap<>();
    for (PipelineRecords.Entry change : listEntries(List.of(stage.changelogTopic))) {
      int expectedCount = countsByKey.merge(change.key(), 1, Integer::sum);
      if (!damagedKeys.contains(change.key())
          && stage.getAttempt(change).recordCount() != expectedCount) {
        throw createViolation(
            "record %d of its key was processed with stale state: %s",
            expectedCount, stage.getAttempt(change));
      }
    }
  }

  /** Returns whether a worker was told of a loss that covers {@code input}. */
  private boolean isReported(PipelineRecords.Entry input) {
    return mayLoseData
        && LossSpan.coversAny(stage.reportedLosses, records.getAppendPositions(input));
  }

  /** Returns whether the readers of its topic are told of a loss that covers {@code entry}. */
  private boolean isLost(PipelineRecords.Entry entry) {
    return mayLoseData
        && LossSpan.coversAny(
            getScan(entry.topic()).getLosses(), records.getAppendPositions(entry));
  }

  private int countCopies(PipelineRecords.Entry output) {
    return copyCounts.getOrDefault(output, 0);
  }

  private String describeAttempt(Stage.Attempt attempt) {
    return (stage.confirmedAttempts.contains(attempt) ? "confirmed " : "")
        + attempt.outputs().stream()
            .map(
                output ->
                    "%d x %s at %s"
                        .formatted(countCopies(output), output, records.getAppendPositions(output)))
            .toList();
  }

  private List<PipelineRecords.Entry> listEntries(List<String> topics) {
    return topics.stream().flatMap(topic -> getScan(topic).getEntries().stream()).toList();
  }

  private TopicScan getScan(String topic) {
    return Objects.requireNonNull(scansByTopic.get(topic));
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private Violation createViolation(String format, Object... arguments) {
    return new Violation(
        Property.PIPELINE,
        "in %s, %s; its reported losses are %s",
        stage.group,
        format.formatted(arguments),
        stage.reportedLosses);
  }
}
