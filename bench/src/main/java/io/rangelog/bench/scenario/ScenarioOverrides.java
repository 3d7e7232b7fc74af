package io.rangelog.bench.scenario;

import io.rangelog.runtime.Durations;
import io.rangelog.runtime.file.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/**
 * Changes to a scenario's JSON, made before it is validated. The assignments come first.
 *
 * @param assignments each is {@code path=value}, such as {@code topics[0].ranges=48}
 * @param timeScale multiplies the run's length, its windows and the time of everything in it
 * @param rateScale multiplies each point of the rate curve
 */
public record ScenarioOverrides(List<String> assignments, double timeScale, double rateScale) {
  private static final Pattern PATH = Pattern.compile("[\\w-]+(\\.[\\w-]+|\\[(\\d{1,6}|\\*)])*");
  private static final Pattern STEP = Pattern.compile("[\\w-]+|\\[(\\d+|\\*)]");
  private static final Set<String> TIME_FIELDS =
      Set.of("duration", "warmUp", "window", "at", "every", "joinAt", "startTime", "spread");

  public ScenarioOverrides {
    if (!(timeScale > 0 && rateScale > 0)) {
      throw new IllegalArgumentException(
          "time scale " + timeScale + " and rate scale " + rateScale + " must be above 0");
    }
    assignments = List.copyOf(assignments);
  }

  /** Returns the JSON of {@code file} with the changes. */
  public JsonNode readScenario(Path file) throws IOException {
    if (!Files.isReadable(file) || Files.isDirectory(file)) {
      throw new IllegalArgumentException("scenario " + file + " is not a readable file");
    }
    JsonNode root =
        ScenarioMapper.readTree(TextFiles.readText(file, "scenario " + file), file.toString());
    for (String assignment : assignments) {
      String[] parts = assignment.split("=", 2);
      if (parts.length != 2 || !PATH.matcher(parts[0]).matches()) {
        throw new IllegalArgumentException(
            "override \""
                + assignment
                + "\" must have the form path=value, as in topics[0].ranges=48");
      }
      List<String> steps = STEP.matcher(parts[0]).results().map(MatchResult::group).toList();
      assignValue(root, steps, parseValue(parts[1]), assignment);
    }
    scaleFields(root);
    return root;
  }

  /** Text that is not JSON, such as {@code 10ms}, is a string. */
  private static JsonNode parseValue(String text) {
    try {
      return text.isBlank() ? StringNode.valueOf(text) : JsonMapper.shared().readTree(text);
    } catch (JacksonException e) {
      return StringNode.valueOf(text);
    }
  }

  /** Creates missing objects along the path. A JSON null removes a field. */
  private static void assignValue(
      JsonNode node, List<String> steps, JsonNode value, String assignment) {
    String step = steps.getFirst();
    List<String> remainingSteps = steps.subList(1, steps.size());
    if (node instanceof ArrayNode array && step.startsWith("[")) {
      for (int index : selectIndexes(array, step, assignment)) {
        if (remainingSteps.isEmpty()) {
          array.set(index, value.deepCopy());
        } else {
          assignValue(array.get(index), remainingSteps, value, assignment);
        }
      }
    } else if (node instanceof ObjectNode object && !step.startsWith("[")) {
      if (!remainingSteps.isEmpty()) {
        JsonNode child = object.has(step) ? object.get(step) : object.putObject(step);
        assignValue(child, remainingSteps, value, assignment);
      } else if (value.isNull()) {
        object.remove(step);
      } else {
        object.set(step, value.deepCopy());
      }
    } else {
      throw new IllegalArgumentException(
          String.format(
              "override \"%s\": the value before %s is not an %s",
              assignment, step, step.startsWith("[") ? "array" : "object"));
    }
  }

  private static int[] selectIndexes(ArrayNode array, String step, String assignment) {
    if (step.equals("[*]")) {
      return IntStream.range(0, array.size()).toArray();
    }
    int index = Integer.parseInt(step.substring(1, step.length() - 1));
    if (index >= array.size()) {
      throw new IllegalArgumentException(
          "override \""
              + assignment
              + "\": index "
              + index
              + " is outside an array of size "
              + array.size());
    }
    return new int[] {index};
  }

  private void scaleFields(JsonNode node) {
    if (node instanceof ObjectNode object) {
      for (String name : List.copyOf(object.propertyNames())) {
        JsonNode value = object.get(name);
        if (timeScale != 1 && TIME_FIELDS.contains(name) && value.isString()) {
          long nanos = Durations.parseDuration(value.stringValue()).toNanos();
          object.put(name, Math.round(nanos * timeScale / 1000) + "us");
        } else if (rateScale != 1 && name.equals("recordsPerSecond") && value.isNumber()) {
          object.put(name, value.doubleValue() * rateScale);
        }
      }
    }
    node.forEach(this::scaleFields);
  }
}
