package io.rangelog.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireReader;
import io.rangelog.runtime.ObjectStore;
import io.rangelog.runtime.file.DirectoryObjectStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the query of the manual. */
class DuckDbQueryTest {
  private static final ArchiveSizes SIZES = new ArchiveSizes(8 << 10, 100 << 10, 50 << 10);

  private final ArchiveFixture fixture = new ArchiveFixture();
  private final List<Block> blocks = ParcelBlocks.buildBlocks(5_000, 500);

  @Test
  void returnsEachRecordOnceDespiteAnAbandonedUpload(@TempDir Path directory) throws Exception {
    fixture.uploadBlocks("cluster/0/topics/parcels/01/07-a", blocks, SIZES);
    fixture.uploadBlocks("cluster/0/topics/parcels/01/07-b", blocks.subList(0, 20), SIZES);
    Block marker = new BlockBuilder(ParcelBlocks.STREAM_ID).buildMarkerBlock(1, List.of());
    fixture.uploadBlocks("cluster/0/topics/parcels/01/08-a", List.of(marker), SIZES);

    assertThat(runQuery(directory, Long.MAX_VALUE, "07-a", "08-a"))
        .isEqualTo(formatRecords(blocks))
        .hasSize(5_000);
  }

  @Test
  void omitsTheRecordsOfADrillAndOfADeletedTopic(@TempDir Path directory) throws Exception {
    fixture.uploadBlocks("cluster/0/topics/parcels/01/07-a", blocks.subList(0, 5), SIZES);
    fixture.uploadBlocks("cluster/0/topics/parcels/02/06-a", blocks, SIZES);
    fixture.uploadBlocks("drill/0/topics/parcels/01/08-a", blocks, SIZES);

    assertThat(runQuery(directory, Long.MAX_VALUE, "07-a"))
        .isEqualTo(formatRecords(blocks.subList(0, 5)));
  }

  @Test
  void omitsTheRecordsThatARestoreHasLost(@TempDir Path directory) throws Exception {
    fixture.uploadBlocks("source/0/topics/parcels/01/06-a", blocks, SIZES);

    assertThat(runQuery(directory, blocks.get(10).getRecordPosition(0) - 1, "06-a"))
        .isEqualTo(formatRecords(blocks.subList(0, 10)));
  }

  /**
   * The second upload replaces the first, whose damaged objects a restore point keeps for a day.
   */
  @Test
  void omitsTheRecordsThatAnAcceptedLossHasGivenUp(@TempDir Path directory) throws Exception {
    fixture.store.putObject("cluster/0/topics/parcels/01/07-a/00000.parquet", new byte[1]);
    fixture.uploadBlocks("cluster/0/topics/parcels/01/07-b", blocks.subList(0, 5), SIZES);

    assertThat(runQuery(directory, Long.MAX_VALUE, "07-b"))
        .isEqualTo(formatRecords(blocks.subList(0, 5)));
  }

  /** Stream 08 followed the backup, and the restore has started generation 1. */
  @Test
  void omitsTheRecordsThatARestoreOfDataDirectoriesHasGivenUp(@TempDir Path directory)
      throws Exception {
    fixture.uploadBlocks("cluster/0/topics/parcels/01/08-a", blocks, SIZES);
    fixture.uploadBlocks("cluster/1/topics/parcels/01/07-b", blocks.subList(0, 5), SIZES);

    assertThat(runQuery(directory, Long.MAX_VALUE, "07-b"))
        .isEqualTo(formatRecords(blocks.subList(0, 5)));
  }

  @Test
  void escapesAValueThatIsNotUtf8(@TempDir Path directory) throws Exception {
    BlockBuilder builder = new BlockBuilder(ParcelBlocks.STREAM_ID);
    ParcelBlocks.addRecord(builder, new byte[] {'k'}, new byte[] {'Z', (byte) 0xFC}, new byte[0]);
    Block block = builder.buildRecordBlock(1_000, List.of());
    fixture.uploadBlocks("cluster/0/topics/parcels/01/07-a", List.of(block), SIZES);

    assertThat(runQuery(directory, Long.MAX_VALUE, "07-a"))
        .singleElement()
        .asString()
        .endsWith("kZ\\xFC");
  }

  private List<String> runQuery(Path directory, long endNanos, String... uploads) throws Exception {
    StringBuilder list = new StringBuilder("upload,end_time_nanos\n");
    List.of(uploads).forEach(upload -> list.append(upload + "," + endNanos + "\n"));
    Path listFile = Files.writeString(directory.resolve("uploads.csv"), list);
    ObjectStore files = new DirectoryObjectStore(directory);
    for (String prefix : List.of("cluster/", "drill/", "source/")) {
      for (String key : fixture.store.listKeys(prefix)) {
        files.putObject(key, fixture.store.getObject(key));
      }
    }
    String query =
        Pattern.compile("```sql\n(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(Path.of("../docs/operate/archive.md")))
            .results()
            .toList()
            .get(0)
            .group(1)
            .replace("/mnt/archive", directory.toString())
            .replace("uploads.csv", listFile.toString());
    List<String> actual = new ArrayList<>();
    try (java.sql.Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("SET autoinstall_known_extensions = false; SET threads = 2");
      try (ResultSet rows = statement.executeQuery(query)) {
        while (rows.next()) {
          actual.add(
              rows.getLong("append_time_nanos") + rows.getString("key") + rows.getString("value"));
        }
      }
    }
    return actual;
  }

  private static List<String> formatRecords(List<Block> blocks) {
    List<String> records = new ArrayList<>();
    RecordView record = new RecordView();
    for (Block block : blocks) {
      for (int i = 0; i < block.getRecordCount(); i++) {
        int offset = block.getRecordOffset(i);
        record.read(
            new WireReader(block.getArray(), offset, block.getRecordOffset(i + 1) - offset));
        int length = record.getKeyLength() + record.getValueLength();
        records.add(
            block.getRecordPosition(i)
                + new String(block.getArray(), record.getKeyOffset(), length, UTF_8));
      }
    }
    return records;
  }
}
