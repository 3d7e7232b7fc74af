package io.rangelog.storage.engine;

import io.rangelog.runtime.Disk;
import java.io.IOException;

/**
 * Empty files, each of which tells that a data file has a gap: bytes that are not its blocks. A
 * marker is durable before the gap exists, and stays until the stream's metadata records the gap.
 */
final class GapMarkers {
  private GapMarkers() {}

  static void createMarker(Disk disk, String dataFileName) throws IOException {
    disk.open(dataFileName.replace(".data", ".gap"), Disk.OpenMode.CREATE).close();
    disk.syncDirectory();
  }

  /** Deletes all markers in the background. One that a crash keeps only repeats a verification. */
  static void submitDeletion(Disk disk) {
    disk.createQueue("gap-markers").submit(() -> deleteMarkers(disk), () -> {});
  }

  private static void deleteMarkers(Disk disk) throws IOException {
    for (String name : disk.listFiles()) {
      if (FileNames.STREAM_GAP.matcher(name).matches()) {
        disk.delete(name);
      }
    }
  }
}
