package io.rangelog.bench.driver;

import io.rangelog.bench.scenario.GeneratorShare;
import io.rangelog.bench.scenario.TopicSpec;
import java.util.function.Consumer;

/** A driver for a cluster that outlives the run, and that several generator processes may use. */
public interface SharedClusterDriver extends Driver {
  /** Creates the clients of one generator process. */
  interface Factory {
    /** {@code topicSuffix} keeps the topics of different runs apart. */
    SharedClusterDriver createDriver(GeneratorShare share, String topicSuffix);
  }

  /** Opens a topic that exists, such as one that another generator process has created. */
  Topic openTopic(TopicSpec spec);

  /** Deletes the topics that this driver created. A failure must not discard the run's report. */
  void deleteTopics(Consumer<String> failureListener);
}
