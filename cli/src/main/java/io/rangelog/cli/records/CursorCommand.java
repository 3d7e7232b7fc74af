package io.rangelog.cli.records;

import io.rangelog.cli.common.StandardStreams;
import io.rangelog.client.Cursor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rangelog cursor}. */
@Command(name = "cursor", description = "Splits and merges cursor files. Needs no cluster.")
public final class CursorCommand {
  private final StandardStreams streams;

  public CursorCommand(StandardStreams streams) {
    this.streams = streams;
  }

  @Command(name = "split", description = "Prints cursors for disjoint key slices, one per line.")
  void splitCursor(
      @Parameters(paramLabel = "FILE") Path file,
      @Option(names = "--count", required = true, paramLabel = "N", description = "Slice count.")
          int sliceCount,
      @Option(
              names = "--output-prefix",
              paramLabel = "PREFIX",
              description = "Write the files PREFIX0, PREFIX1, ... instead of printing.")
          @Nullable String outputPrefix)
      throws IOException {
    List<Cursor> slices = CursorFiles.readCursor(file).split(sliceCount);
    for (int i = 0; i < slices.size(); i++) {
      emitCursor(slices.get(i), outputPrefix == null ? null : Path.of(outputPrefix + i));
    }
  }

  @Command(
      name = "merge",
      description = "Prints a cursor that is, for each key, the latest of the given ones.")
  void mergeCursors(
      @Parameters(paramLabel = "FILE", arity = "1..*") List<Path> files,
      @Option(
              names = "--output",
              paramLabel = "FILE",
              description = "Write this file instead of printing.")
          @Nullable Path outputFile)
      throws IOException {
    Cursor merged = CursorFiles.readCursor(files.getFirst());
    for (Path file : files.subList(1, files.size())) {
      merged = merged.merge(CursorFiles.readCursor(file));
    }
    emitCursor(merged, outputFile);
  }

  private void emitCursor(Cursor cursor, @Nullable Path file) throws IOException {
    if (file == null) {
      streams.printLine(cursor.encode());
    } else {
      CursorFiles.writeCursor(file, cursor);
    }
  }
}
