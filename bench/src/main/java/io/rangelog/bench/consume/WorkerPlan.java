package io.rangelog.bench.consume;

import io.rangelog.bench.check.Violations;
import io.rangelog.bench.driver.Driver;
import io.rangelog.bench.driver.KeySlice;
import io.rangelog.bench.scenario.ConsumerClass;
import io.rangelog.bench.scenario.Scenario;
import io.rangelog.protocol.IntervalSet;
import java.util.ArrayList;
import java.util.List;

/**
 * One worker of one service on one topic.
 *
 * @param checkerIndex identifies the worker, or the group whose workers are checked together
 * @param keyHashes what the worker, or its group, must receive
 */
public record WorkerPlan(
    String name,
    int checkerIndex,
    ConsumerClass consumerClass,
    int topicIndex,
    KeySlice slice,
    IntervalSet keyHashes) {

  /** Lists all workers, and checks that each class's slices partition the hash space. */
  public static List<WorkerPlan> planWorkers(
      Scenario scenario, List<Driver.Topic> topics, Violations violations) {
    List<WorkerPlan> plans = new ArrayList<>();
    int checkerIndex = -1;
    for (ConsumerClass spec : scenario.consumers().classes()) {
      for (int topicIndex : spec.topicIndexes()) {
        List<KeySlice> slices = listSlices(spec);
        List<IntervalSet> keyHashes =
            slices.stream().map(topics.get(topicIndex)::getKeyHashes).toList();
        if (!isPartition(keyHashes)) {
          violations.add(
              Violations.Kind.INVALID_SLICES,
              () -> "the slices of class " + spec.name() + " overlap or have gaps: " + keyHashes);
        }
        String topicName = scenario.topics().get(topicIndex).name();
        for (int service = 0; service < spec.serviceCount(); service++) {
          for (int worker = 0; worker < spec.workerCount(); worker++) {
            int index =
                spec.group() == null
                    ? (service % spec.sliceCount()) * spec.workerCount() + worker
                    : 0;
            if (spec.group() == null || worker == 0) {
              checkerIndex++;
            }
            String name = spec.name() + "[" + service + "] worker " + worker + " on " + topicName;
            KeySlice slice = slices.get(index);
            if (spec.filterCount() > 0) {
              slice =
                  slice.withFilter(
                      scenario
                          .topics()
                          .get(topicIndex)
                          .header()
                          .listFilterValues(service % spec.filterCount(), spec.filterValueCount()));
            }
            plans.add(
                new WorkerPlan(name, checkerIndex, spec, topicIndex, slice, keyHashes.get(index)));
          }
        }
      }
    }
    return plans;
  }

  private static List<KeySlice> listSlices(ConsumerClass spec) {
    if (spec.group() != null) {
      return List.of(new KeySlice(0, 1, 0, 1));
    }
    List<KeySlice> slices = new ArrayList<>();
    for (int slice = 0; slice < spec.sliceCount(); slice++) {
      for (int worker = 0; worker < spec.workerCount(); worker++) {
        slices.add(new KeySlice(slice, spec.sliceCount(), worker, spec.workerCount()));
      }
    }
    return slices;
  }

  private static boolean isPartition(List<IntervalSet> slices) {
    IntervalSet union = IntervalSet.EMPTY;
    for (IntervalSet slice : slices) {
      if (!union.intersect(slice).isEmpty()) {
        return false;
      }
      union = union.union(slice);
    }
    return union.equals(IntervalSet.ALL);
  }
}
