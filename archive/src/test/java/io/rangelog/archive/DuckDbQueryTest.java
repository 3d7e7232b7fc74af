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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the query of the manual. */
class DuckDbQueryTest {
  @Test
  void returnsEachRecordOnceDespiteAnAbandonedUpload(@TempDir Path directory) throws Exception {
    ArchiveFixture fixture = new ArchiveFixture();
    List<Block> blocks = ParcelBlocks.buildBlocks(5_000, 500);
    ArchiveSizes sizes = new ArchiveSizes(8 << 10, 100 << 10, 50 << 10);
    fixture.uploadBlocks("cluster/0/topics/parcels/01/07-a", blocks, sizes);
    fixture.uploadBlocks("cluster/0/topics/parcels/01/07-b", blocks.subList(0, 20), sizes);
    Block marker = new BlockBuilder(ParcelBlocks.STREAM_ID).buildMarkerBlock(1, List.of());
    fixture.uploadBlocks("cluster/0/topics/parcels/01/08-a", List.of(marker), sizes);
    ObjectStore files = new DirectoryObjectStore(directory);
    for (String key : fixture.store.listKeys("cluster/")) {
      files.putObject(key, fixture.store.getObject(key));
    }
    String manual = Files.readString(Path.of("../docs/operate/archive.md"));
    Matcher query = Pattern.compile("```sql\n(.*?)```", Pattern.DOTALL).matcher(manual);
    assertThat(query.find()).isTrue();

    List<String> actual = new ArrayList<>();
    try (java.sql.Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("SET autoinstall_known_extensions = false; SET threads = 2");
      try (ResultSet rows =
          statement.executeQuery(query.group(1).replace("/mnt/archive", directory.toString()))) {
        while (rows.next()) {
          actual.add(
              rows.getLong("append_time_nanos") + rows.getString("key") + rows.getString("value"));
        }
      }
    }

    List<String> expected = new ArrayList<>();
    RecordView record = new RecordView();
    for (Block block : blocks) {
      for (int i = 0; i < block.getRecordCount(); i++) {
        int offset = block.getRecordOffset(i);
        record.read(
            new WireReader(block.getArray(), offset, block.getRecordOffset(i + 1) - offset));
        int length = record.getKeyLength() + record.getValueLength();
        expected.add(
            block.getRecordPosition(i)
                + new String(block.getArray(), record.getKeyOffset(), length, UTF_8));
      }
    }
    assertThat(actual).isEqualTo(expected).hasSize(5_000);
  }
}
