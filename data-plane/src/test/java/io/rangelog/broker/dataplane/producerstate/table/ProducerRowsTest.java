package io.rangelog.broker.dataplane.producerstate.table;

import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.NO_ROW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.ProducerId;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProducerRowsTest {
  /** The insertions and removals are mixed, so that both happen while an index is being built. */
  @ParameterizedTest
  @ValueSource(ints = {3, 30, 300, 3000})
  void findsEachRowWhileTheIndexGrowsAndShrinks(int maxRowCount) {
    SplittableRandom random = new SplittableRandom(maxRowCount);
    ProducerRows rows = new ProducerRows(random.nextLong());
    List<ProducerId> idsByRow = new ArrayList<>(List.of(new ProducerId(0, 0)));
    boolean isGrowing = true;
    for (int step = 0; step < 50_000; step++) {
      int rowCount = rows.getProducerCount();
      isGrowing = rowCount == 0 || (isGrowing && rowCount < maxRowCount);
      if (rowCount == 0 || (random.nextInt(4) > 0) == isGrowing) {
        idsByRow.add(new ProducerId(step % 2, step));
        assertThat(rows.addRow(idsByRow.getLast())).isEqualTo(rowCount + 1);
      } else {
        int row = 1 + random.nextInt(rowCount);
        ProducerId removedId = idsByRow.set(row, idsByRow.getLast());
        idsByRow.removeLast();
        rows.removeRow(row);
        assertThat(rows.findRow(removedId)).isEqualTo(NO_ROW);
      }
      if (step % (1 + maxRowCount / 30) == 0) {
        for (int row = 1; row < idsByRow.size(); row++) {
          assertThat(rows.findRow(idsByRow.get(row)) == row).isTrue();
        }
      }
    }
  }

  /** Among this many IDs, about a hundred pairs have the same 32-bit hash. */
  @Test
  void batchTellsIdsWithTheSameHashApart() {
    ProducerRows rows = new ProducerRows(1);
    int rowCount = 500_000;
    for (int row = 1; row <= rowCount; row++) {
      rows.addRow(new ProducerId(1, row));
    }

    int wrongCount = 0;
    RowBatch batch = new RowBatch(2);
    for (int row = 1; row <= rowCount; row++) {
      batch.clear();
      batch.addId(1, row);
      batch.addId(2, row);
      rows.findRows(batch);
      wrongCount += batch.rows[0] == row && batch.rows[1] == NO_ROW ? 0 : 1;
    }

    assertThat(wrongCount).isZero();
  }
}
