package io.rangelog.simulator.pipeline;

import io.rangelog.simulator.history.PipelineRecords;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** One group of a pipeline, and all that its workers have done and been told. */
final class Stage {
  /**
   * One processing of {@code input}.
   *
   * @param outputs the changelog's record, which has the input's key, and then the others
   * @param recordCount the worker's state: the records of that key so far
   */
  record Attempt(
      PipelineRecords.Entry input, List<PipelineRecords.Entry> outputs, int recordCount) {}

  final String group;
  final List<String> inputTopics;
  final String outputTopic;
  final String changelogTopic;
  final Map<PipelineRecords.Entry, List<Attempt>> attemptsByInput = new LinkedHashMap<>();
  final Map<PipelineRecords.Entry, Attempt> attemptsByOutput = new HashMap<>();

  /** Their commits have returned true. */
  final Set<Attempt> confirmedAttempts = new HashSet<>();

  /** In the append times of the input. */
  final List<LossSpan> reportedLosses = new ArrayList<>();

  Stage(int index, List<String> inputTopics) {
    this.group = "group-stage" + index;
    this.inputTopics = inputTopics;
    this.outputTopic = "pipeline-output" + index;
    this.changelogTopic = "pipeline-changelog" + index;
  }

  void addAttempt(Attempt attempt) {
    attemptsByInput.computeIfAbsent(attempt.input(), _ -> new ArrayList<>()).add(attempt);
    attempt.outputs().forEach(output -> attemptsByOutput.put(output, attempt));
  }

  Attempt getAttempt(PipelineRecords.Entry output) {
    return Objects.requireNonNull(attemptsByOutput.get(output));
  }
}
