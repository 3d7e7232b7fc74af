package io.rangelog.gateway.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.rangelog.gateway.http.Response;
import io.rangelog.gateway.json.Reports;
import io.rangelog.protocol.proto.TopicState;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Writes a topic with its ranges in chunks. As one tree, the report can exceed the heap. */
final class RangeReportStream implements Response.ChunkSource {
  private static final int TARGET_CHUNK_BYTES = 256 << 10;

  private final ByteBuf output = Unpooled.buffer();
  private final JsonGenerator generator =
      JsonMapper.shared().createGenerator((OutputStream) new ByteBufOutputStream(output));
  private final ArrayDeque<Map.Entry<String, Iterator<ObjectNode>>> tables = new ArrayDeque<>();
  private final Runnable onClose;

  RangeReportStream(TopicState topic, Runnable onClose) {
    this.onClose = onClose;
    Reports.describeRangeTables(topic)
        .forEach((name, rows) -> tables.add(Map.entry(name, rows.iterator())));
    generator.writeStartObject();
    Reports.describeTopic(topic, /* includeRanges= */ false)
        .properties()
        .forEach(field -> generator.writeName(field.getKey()).writeTree(field.getValue()));
    startNextTable();
  }

  @Override
  public @Nullable ByteBuf readChunk() {
    while (!tables.isEmpty() && output.readableBytes() < TARGET_CHUNK_BYTES) {
      Iterator<ObjectNode> rows = tables.getFirst().getValue();
      if (rows.hasNext()) {
        generator.writeTree(rows.next());
      } else {
        generator.writeEndArray();
        tables.removeFirst();
        startNextTable();
      }
    }
    generator.flush();
    ByteBuf chunk = output.copy();
    output.clear();
    return chunk.isReadable() ? chunk : null;
  }

  @Override
  public void close() {
    onClose.run();
  }

  private void startNextTable() {
    if (tables.isEmpty()) {
      generator.writeEndObject().writeRaw('\n');
    } else {
      generator.writeArrayPropertyStart(tables.getFirst().getKey());
    }
  }
}
