package io.rangelog.flink;

import io.rangelog.client.Cursor;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.flink.core.fs.FSDataOutputStream;
import org.apache.flink.core.fs.FileSystem;
import org.apache.flink.core.fs.Path;
import org.apache.flink.core.io.SimpleVersionedSerialization;
import org.jspecify.annotations.Nullable;

/**
 * The start and end of a source at its job's first start. Until the first checkpoint, Flink creates
 * a new enumerator without any state at each global restart, so the JobManager's process keeps
 * them. With high availability, a job outlives that process, so a file has them too.
 *
 * @param end is null unless the source is bounded
 */
record InitialCursors(Cursor start, @Nullable Cursor end) {
  /** Flink does not tell an enumerator whether its job has ended, so the oldest entries go. */
  private static final int MAX_SOURCE_COUNT = 4096;

  private static final Map<SourceId, InitialCursors> CURSORS_BY_SOURCE = new LinkedHashMap<>();

  record SourceId(String jobId, String operatorId, UUID instanceId) {}

  /** Returns the result of the first successful {@code resolveCursors} for {@code source}. */
  static InitialCursors getOrResolve(SourceId source, Supplier<InitialCursors> resolveCursors) {
    synchronized (CURSORS_BY_SOURCE) {
      InitialCursors cursors = CURSORS_BY_SOURCE.get(source);
      if (cursors != null) {
        return cursors;
      }
    }
    InitialCursors resolved = resolveCursors.get();
    synchronized (CURSORS_BY_SOURCE) {
      if (CURSORS_BY_SOURCE.size() >= MAX_SOURCE_COUNT) {
        CURSORS_BY_SOURCE.remove(CURSORS_BY_SOURCE.keySet().iterator().next());
      }
      return CURSORS_BY_SOURCE.computeIfAbsent(source, unused -> resolved);
    }
  }

  /**
   * Returns the cursors that an earlier JobManager has stored for {@code source}, or else stores
   * and returns these. Flink deletes the directory of a job's blobs when the job ends.
   */
  InitialCursors readOrWriteFile(SourceId source, String storageDirectory) throws IOException {
    Path path =
        new Path(
            storageDirectory,
            String.format(
                "blob/job_%s/rangelog-%s-%s",
                source.jobId(), source.operatorId(), source.instanceId()));
    FileSystem fileSystem = path.getFileSystem();
    if (fileSystem.exists(path)) {
      try (InputStream input = fileSystem.open(path)) {
        CursorSplit split =
            SimpleVersionedSerialization.readVersionAndDeSerialize(
                SplitSerializers.SPLIT, input.readAllBytes());
        return new InitialCursors(split.cursor(), split.end());
      }
    }
    Path temporaryPath = path.suffix("." + UUID.randomUUID());
    try (FSDataOutputStream output =
        fileSystem.create(temporaryPath, FileSystem.WriteMode.NO_OVERWRITE)) {
      output.write(
          SimpleVersionedSerialization.writeVersionAndSerialize(
              SplitSerializers.SPLIT, new CursorSplit(/* splitId= */ "", start, end)));
      output.sync();
    }
    if (!fileSystem.rename(temporaryPath, path)) {
      throw new IOException("cannot rename " + temporaryPath + " to " + path);
    }
    return this;
  }
}
