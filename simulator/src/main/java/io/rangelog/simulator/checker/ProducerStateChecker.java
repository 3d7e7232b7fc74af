package io.rangelog.simulator.checker;

import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.BlockModel;
import io.rangelog.simulator.observation.ClusterListener;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.Occurrence;
import io.rangelog.simulator.observation.StreamModel;
import java.util.List;

/**
 * I5: a leader never accepts a record that its own stream or a predecessor already stores. A stale
 * leader may repeat a record of its successor, but that block never becomes part of the topic.
 */
final class ProducerStateChecker implements ClusterListener {
  private final ClusterModel model;

  ProducerStateChecker(ClusterModel model) {
    this.model = model;
  }

  @Override
  public void onNewBlock(int brokerId, StreamModel stream, BlockModel block) {
    for (Occurrence occurrence : block.occurrences()) {
      checkRecord(occurrence.record());
    }
  }

  void checkOccurrences() {
    model.getHistory().getRecords().forEach(this::checkRecord);
  }

  private void checkRecord(SentRecord record) {
    List<Occurrence> occurrences = model.getOccurrences(record);
    if (occurrences.size() > 1 && occurrences.stream().filter(Occurrence::isValid).count() > 1) {
      throw new Violation(Property.I5, "%s was accepted twice: %s", record, occurrences);
    }
  }
}
