package io.rangelog.bench.scenario;

import io.rangelog.client.RelayMode;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The consumer classes, and the threads and clients that their workers share. */
public record ConsumersSpec(
    int threadCount,
    int clientCount,
    boolean compression,
    RelayMode relay,
    String rack,
    List<ConsumerClass> classes) {

  static final class Json {
    int threads = 1;
    @Nullable Integer clients;
    boolean compression = true;
    RelayMode relay = RelayMode.NEVER;
    String rack = "";
    List<ConsumerClass.Json> classes = List.of();

    ConsumersSpec createSpec(FieldChecker fields, List<TopicSpec> topics, Duration runDuration) {
      List<ConsumerClass> specs =
          fields.requireElements(
              "classes", classes, (json, entry) -> json.createClass(entry, topics, runDuration));
      fields.check(
          specs.stream().map(ConsumerClass::name).distinct().count() == specs.size(),
          "classes",
          "names must be unique");
      return new ConsumersSpec(
          fields.requireInteger("threads", threads, 1, 256),
          clients == null ? threads : fields.requireInteger("clients", clients, 1, 10_000),
          compression,
          relay,
          rack,
          specs);
    }
  }
}
