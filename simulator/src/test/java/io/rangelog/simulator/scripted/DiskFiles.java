package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.observation.StreamModel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** Finds, reads and damages the files of a simulated broker. */
final class DiskFiles {
  /** Exceeds the checkpoint interval, after which the write-ahead log no longer repairs a file. */
  static final Duration CHECKPOINT_DELAY = Duration.ofSeconds(32);

  private DiskFiles() {}

  static String findDataFile(BrokerHost broker, StreamModel stream) {
    return findFile(broker, "stream-%016x-\\d+\\.data".formatted(stream.getStreamId()));
  }

  static String findFile(BrokerHost broker, String pattern) {
    List<String> names = broker.getDisk().listFiles();
    assertThat(names)
        .filteredOn(name -> name.matches(pattern))
        .as("%s in %s", pattern, names)
        .hasSize(1);
    return names.stream().filter(name -> name.matches(pattern)).findFirst().orElseThrow();
  }

  /** Flips a bit that {@code seed} selects from the first {@code sizeBytes} of the file. */
  static void flipBit(BrokerHost broker, String name, long sizeBytes, long seed) {
    broker.getDisk().flipBit(name, new SplittableRandom(seed).nextLong(sizeBytes * Byte.SIZE));
  }

  /** Like {@link #flipBit}, with more damage than the storage can correct by itself. */
  static void flipBurst(BrokerHost broker, String name, long sizeBytes, long seed) {
    broker.getDisk().flipBurst(name, new SplittableRandom(seed).nextLong(sizeBytes * Byte.SIZE));
  }

  /** Returns the durable contents of the broker's copy of {@code stream}. */
  static byte[] readDataFile(BrokerHost broker, StreamModel stream) {
    return readFile(broker, findDataFile(broker, stream));
  }

  static byte[] readFile(BrokerHost broker, String name) {
    SimulatedDisk copy = new SimulatedDisk(new SplittableRandom(0));
    copy.loadSnapshot(broker.getDisk().takeSnapshot());
    Disk disk = copy.mount(new Scheduler(0).createProcess("reader").createLoop("disk"), _ -> {});
    try (DiskFile file = disk.open(name, Disk.OpenMode.EXISTING)) {
      ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(file.getSizeBytes()));
      file.read(contents, 0);
      return contents.array();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
