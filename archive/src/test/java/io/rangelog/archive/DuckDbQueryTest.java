package io.rangelog.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireReader;
import io.rangelog.runtime.ObjectStore;
import io.rangelog.runtime.file.DirectoryObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    assertThat(runQuery(0, directory)).isEqualTo(formatRecords(blocks)).hasSize(5_000);
  }

  @Test
  void omitsTheRecordsOfADrillAndOfADeletedTopic(@TempDir Path directory) throws Exception {
    fixture.uploadBlocks("cluster/0/topics/parcels/01/07-a", blocks.subList(0, 5), SIZES);
    fixture.uploadBlocks("cluster/0/topics/parcels/02/06-a", blocks, SIZES);
    fixture.uploadBlocks("drill/0/topics/parcels/01/08-a", blocks, SIZES);

    assertThat(runQuery(0, directory)).isEqualTo(formatRecords(blocks.subList(0, 5)));
  }

  @Test
  void omitsTheRecordsThatARestoreHasLost(@TempDir Path directory) throws Exception {
    fixture.uploadBlocks("cluster/0/topics/parcels/01/07-a", blocks.subList(0, 5), SIZES);
    fixture.uploadBlocks("source/0/topics/parcels/01/06-a", blocks, SIZES);

    assertThat(runQuery(1, directory)).isEqualTo(formatRecords(blocks.subList(0, 10)));
  }

  /** The second upload replaces the first, whose objects a restore point keeps for a day. */
  @Test
  void omitsTheRecordsThatAnAcceptedLossHasGivenUp(@TempDir Path directory) throws Exception {
    fixture.uploadBlocks("cluster/0/topics/parcels/01/07-a", blocks, SIZES);
    fixture.uploadBlocks("cluster/0/topics/parcels/01/07-b", blocks.subList(0, 5), SIZES);
    writeManifests(directory, "0/manifests/00/07-a", "0/manifests/00/07-b");

    assertThat(runQuery(0, directory)).isEqualTo(formatRecords(blocks.subList(0, 5)));
  }

  /** A drill on copies of the data directories uploads to a generation of its own. */
  @Test
  void uploadOfAnotherStreamOrGenerationReplacesNone(@TempDir Path directory) throws Exception {
    fixture.uploadBlocks("cluster/0/topics/parcels/01/07-a", blocks, SIZES);
    writeManifests(directory, "0/manifests/00/07-a", "0/manifests/00/08-b", "1/manifests/00/07-c");

    assertThat(runQuery(0, directory)).isEqualTo(formatRecords(blocks));
  }

  /** Stream 08 followed the backup, and the restore has started generation 1. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/duckdb-query-returns-foreign-records.md",
      withExceptions = AssertionError.class)
  void omitsTheRecordsThatARestoreOfDataDirectoriesHasGivenUp(@TempDir Path directory)
      throws Exception {
    fixture.uploadBlocks("cluster/0/topics/parcels/01/08-a", blocks, SIZES);
    fixture.uploadBlocks("cluster/1/topics/parcels/01/07-b", blocks.subList(0, 5), SIZES);
    writeManifests(directory, "0/manifests/00/08-a", "1/manifests/00/07-b");

    assertThat(runQuery(0, directory)).isEqualTo(formatRecords(blocks.subList(0, 5)));
  }

  @Test
  void escapesAValueThatIsNotUtf8(@TempDir Path directory) throws Exception {
    BlockBuilder builder = new BlockBuilder(ParcelBlocks.STREAM_ID);
    ParcelBlocks.addRecord(builder, new byte[] {'k'}, new byte[] {'Z', (byte) 0xFC}, new byte[0]);
    Block block = builder.buildRecordBlock(1_000, List.of());
    fixture.uploadBlocks("cluster/0/topics/parcels/01/07-a", List.of(block), SIZES);

    assertThat(runQuery(0, directory)).singleElement().asString().endsWith("kZ\\xFC");
  }

  /** The query reads only their names and their times, which rise by a minute each. */
  private static void writeManifests(Path directory, String... names) throws IOException {
    for (int index = 0; index < names.length; index++) {
      Path file = directory.resolve("cluster").resolve(names[index]);
      Files.createDirectories(file.getParent());
      Files.write(file, new byte[1]);
      Files.setLastModifiedTime(file, FileTime.from(Instant.EPOCH.plusSeconds(60L * index)));
    }
  }

  /** The restore's time is that of the first record of block 10. */
  private List<String> runQuery(int queryIndex, Path directory) throws Exception {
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
            .get(queryIndex)
            .group(1)
            .replace("/mnt/archive", directory.toString())
            .replace("CLUSTER_ID", "cluster")
            .replace("SOURCE_ID", "source")
            .replace("TOPIC_ID", "01")
            .replace(
                "RESTORE_TIME",
                Instant.EPOCH.plusNanos(blocks.get(10).getRecordPosition(0)).toString());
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
