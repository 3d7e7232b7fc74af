package io.rangelog.broker.dataplane.producerstate.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.proto.TransferRequest.FetchProducerState;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SequenceWatermarksTest {
  private static final ProducerId PRODUCER_ID = ProducerId.fromName("outbox");
  private static final long HOUR_NANOS = TimeUnit.HOURS.toNanos(1);

  @Test
  void boundsHoldForAnyOrderOfBlocksAndImportsWithUnequalRetentions() {
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      List<ProducerTable> tables =
          List.of(createTable(random.nextInt(20)), createTable(random.nextInt(20)));
      Map<Long, Long> positionsBySequence = new HashMap<>();
      for (int step = 0; step < 12; step++) {
        long sequence = step + random.nextLong(6);
        long position = (step + random.nextInt(6)) * HOUR_NANOS;
        int index = random.nextInt(2);
        addSequence(tables.get(index), sequence, position);
        positionsBySequence.merge(sequence, position, Math::min);
        if (random.nextInt(4) == 0) {
          copyTable(tables.get(index), tables.get(1 - index));
        }
      }
      copyTable(tables.getLast(), tables.getFirst());

      assertThat(positionsBySequence.entrySet())
          .allMatch(
              entry ->
                  tables
                      .getFirst()
                      .mayBeStoredThrough(PRODUCER_ID, entry.getKey(), entry.getValue()));
    }
  }

  @Test
  void recordsOfTheLastQuarterOfTheRetentionAreKnownNotToHaveExpired() {
    int retentionHours = 168;
    ProducerTable table = createTable(retentionHours);
    for (int hour = 0; hour < 10 * retentionHours; hour++) {
      addSequence(table, hour, hour * HOUR_NANOS);
      if (hour >= retentionHours) {
        long expiredPosition = (hour - retentionHours) * HOUR_NANOS;
        assertThat(
                table.mayBeStoredThrough(PRODUCER_ID, hour - retentionHours / 4, expiredPosition))
            .isFalse();
      }
    }
  }

  private static ProducerTable createTable(int retentionHours) {
    ProducerTable table =
        new ProducerTable(new ProducerBudget(DataPlaneConfig.createDefault()), 1, 1);
    table.setRetentionNanos(retentionHours * HOUR_NANOS);
    return table;
  }

  private static void addSequence(ProducerTable table, long sequence, long position) {
    SpanSet sequences = new SpanSet();
    sequences.add(sequence);
    table.addSummary(new ProducerSummary(PRODUCER_ID, 0, sequences), position, 0);
  }

  private static void copyTable(ProducerTable source, ProducerTable target) {
    WireWriter entries = new WireWriter();
    source.writeEntries(FetchProducerState.getDefaultInstance(), entries, Integer.MAX_VALUE, 0);
    target.readEntries(
        new WireReader(entries.toByteArray()), ProducerState.FORMAT_VERSION, null, 0);
  }
}
