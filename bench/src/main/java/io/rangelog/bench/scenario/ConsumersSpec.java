package io.rangelog.bench.scenario;

import java.time.Duration;
import java.util.List;

/** The consumer classes, and the threads and clients that their workers share. */
public record ConsumersSpec(
    int threadCount, int clientCount, boolean compression, List<ConsumerClass> classes) {

  static ConsumersSpec parse(JsonFields fields, List<TopicSpec> topics, Duration runDuration) {
    List<ConsumerClass> classes =
        fields.readObjects(
            "classes", null, entry -> ConsumerClass.parse(entry, topics, runDuration));
    fields.check(
        classes.stream().map(ConsumerClass::name).distinct().count() == classes.size(),
        "classes",
        "names must be unique");
    int threadCount = fields.readInt("threads", 1, 1, 256);
    return new ConsumersSpec(
        threadCount,
        fields.readInt("clients", threadCount, 1, 10_000),
        fields.readBoolean("compression", false),
        classes);
  }
}
