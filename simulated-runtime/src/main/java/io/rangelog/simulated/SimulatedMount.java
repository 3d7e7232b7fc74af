package io.rangelog.simulated;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.runtime.DiskFullException;
import io.rangelog.runtime.DiskQueue;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.MachineMemory;
import io.rangelog.runtime.UnreadableFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A {@link SimulatedDisk} as seen by one process.
 *
 * <p>Queued work runs in one step, and the process sees its changes at once. Each operation also
 * has an effect on the state that survives a crash, which is applied only when the operation's
 * latency has elapsed. A crash can therefore fall between any two operations of one piece of work.
 */
final class SimulatedMount implements Disk {
  private static final long MAX_OPERATION_NANOS = 50_000;
  private static final long MAX_SYNC_NANOS = 500_000;
  private static final int SLOW_SYNC_ONE_IN = 100;
  private static final int SLOW_SYNC_FACTOR = 20;

  private final SimulatedDisk disk;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final Consumer<Throwable> fatalErrorHandler;
  private final PriorityQueue<Effect> effects =
      new PriorityQueue<>(
          Comparator.comparingLong(Effect::dueNanos).thenComparingLong(Effect::sequence));
  private final List<Runnable> hungSteps = new ArrayList<>();
  private SpaceReleaser spaceReleaser = () -> false;
  private long effectCount;
  private boolean stopped;

  // Operations outside queued work are start-up recovery, which takes no virtual time.
  private boolean insideWork;
  private long workLatencyNanos;

  private record Effect(long dueNanos, long sequence, Runnable action) {}

  private record Task(DiskQueue.Work work, Runnable onComplete) {}

  SimulatedMount(
      SimulatedDisk disk,
      EventLoop loop,
      RandomGenerator random,
      Consumer<Throwable> fatalErrorHandler) {
    this.disk = disk;
    this.loop = loop;
    this.random = random;
    this.fatalErrorHandler = fatalErrorHandler;
  }

  @Override
  public DiskFile open(String name, OpenMode mode) throws IOException {
    SimulatedFile existing = disk.getVisibleEntries().get(name);
    if (existing != null) {
      return new Handle(name, existing, mode);
    }
    if (mode == OpenMode.EXISTING || mode == OpenMode.EXISTING_DIRECT) {
      throw new NoSuchFileException(name);
    }
    SimulatedFile created = new SimulatedFile();
    changeEntries(entries -> entries.put(name, created));
    return new Handle(name, created, mode);
  }

  @Override
  public List<String> listFiles() {
    return disk.listFiles();
  }

  @Override
  public void rename(String sourceName, String targetName) throws IOException {
    SimulatedFile file = disk.getVisibleEntries().get(sourceName);
    if (file == null) {
      throw new NoSuchFileException(sourceName);
    }
    changeEntries(
        entries -> {
          entries.remove(sourceName);
          entries.put(targetName, file);
        });
  }

  @Override
  public void delete(String name) {
    if (disk.getVisibleEntries().containsKey(name)) {
      changeEntries(entries -> entries.remove(name));
    }
  }

  @Override
  public boolean isShared(String name) {
    return false;
  }

  @Override
  public void syncFiles(List<DiskFile> files) throws IOException {
    disk.recordSync(files.stream().map(handle -> ((Handle) handle).name).toList());
    long startNanos = workLatencyNanos;
    long endNanos = startNanos;
    for (DiskFile handle : files) {
      SimulatedFile file = ((Handle) handle).file;
      try {
        disk.countSync();
      } catch (IOException e) {
        addEffect(0, () -> file.tearUnsyncedWrites(random, SimulatedDisk.SECTOR_BYTES));
        throw e;
      }
      workLatencyNanos = startNanos;
      addEffect(drawSyncNanos(), file::sync);
      endNanos = Math.max(endNanos, workLatencyNanos);
    }
    workLatencyNanos = endNanos;
  }

  @Override
  public void syncDirectory() throws IOException {
    disk.countSync();
    addEffect(drawSyncNanos(), disk::syncEntries);
  }

  @Override
  public int getAlignmentBytes() {
    return SimulatedDisk.SECTOR_BYTES;
  }

  @Override
  public ByteBuffer allocateBuffer(int capacityBytes) {
    return ByteBuffer.allocate(capacityBytes);
  }

  @Override
  public DiskQueue createQueue(String name) {
    return new Queue();
  }

  @Override
  public long getFreeBytes() {
    long freeBytes = disk.getFreeBytes();
    return freeBytes >= Integer.MAX_VALUE ? Long.MAX_VALUE : freeBytes;
  }

  @Override
  public void setSpaceReleaser(SpaceReleaser releaser) {
    spaceReleaser = releaser;
  }

  @Override
  public MachineMemory openBootMemory(long diskId) {
    return wrapValues(disk.getBootMemory(diskId));
  }

  @Override
  public MachineMemory openPersistentMemory(long diskId) {
    return wrapValues(disk.getPersistentMemory(diskId));
  }

  private static MachineMemory wrapValues(long[] values) {
    return new MachineMemory() {
      @Override
      public long getValue(int slotIndex) {
        return values[slotIndex];
      }

      @Override
      public void setValue(int slotIndex, long value) {
        values[slotIndex] = value;
      }
    };
  }

  @Override
  public long getMonotonicNanos() {
    return loop.getMonotonicNanos();
  }

  void stop() {
    applyDueEffects();
    effects.clear();
    stopped = true;
  }

  void applyDueEffects() {
    while (!effects.isEmpty() && effects.element().dueNanos() <= loop.getMonotonicNanos()) {
      effects.remove().action().run();
    }
  }

  void resumeQueues() {
    hungSteps.forEach(step -> loop.execute(() -> scheduleStep(0, step)));
    hungSteps.clear();
  }

  private void changeEntries(Consumer<Map<String, SimulatedFile>> change) {
    change.accept(disk.getVisibleEntries());
    addEffect(drawOperationNanos(), () -> disk.cacheEntryChange(change));
  }

  private void addEffect(long latencyNanos, Runnable action) {
    if (insideWork) {
      workLatencyNanos += latencyNanos;
      effects.add(new Effect(loop.getMonotonicNanos() + workLatencyNanos, effectCount++, action));
    } else {
      action.run();
    }
  }

  private long drawOperationNanos() {
    return 1 + random.nextLong(MAX_OPERATION_NANOS);
  }

  private long drawSyncNanos() {
    long factor = random.nextInt(SLOW_SYNC_ONE_IN) == 0 ? SLOW_SYNC_FACTOR : 1;
    return disk.getSyncDelayNanos() + 1 + random.nextLong(MAX_SYNC_NANOS * factor);
  }

  private void scheduleStep(long delayNanos, Runnable step) {
    loop.schedule(
        delayNanos,
        () -> {
          if (stopped) {
            return;
          }
          if (disk.isHung()) {
            hungSteps.add(step);
          } else {
            applyDueEffects();
            step.run();
          }
        });
  }

  private final class Queue implements DiskQueue {
    // The head is the running task.
    private final ArrayDeque<Task> tasks = new ArrayDeque<>();

    @Override
    public void submit(Work work, Runnable onComplete) {
      tasks.add(new Task(work, onComplete));
      if (tasks.size() == 1) {
        loop.execute(() -> scheduleStep(drawOperationNanos(), this::startTask));
      }
    }

    private void startTask() {
      IOException failure = runWork(tasks.element().work());
      if (failure == null) {
        scheduleStep(workLatencyNanos, this::completeTask);
      } else if (failure instanceof DiskFullException) {
        scheduleStep(workLatencyNanos + DISK_FULL_RETRY_NANOS, this::startTask);
      } else {
        scheduleStep(
            workLatencyNanos,
            () -> {
              stop();
              fatalErrorHandler.accept(failure);
            });
      }
    }

    private @Nullable IOException runWork(Work work) {
      insideWork = true;
      workLatencyNanos = 0;
      try {
        while (true) {
          try {
            work.run();
            return null;
          } catch (DiskFullException e) {
            if (!spaceReleaser.releaseSpace()) {
              return e;
            }
          }
        }
      } catch (IOException e) {
        return e;
      } finally {
        insideWork = false;
      }
    }

    private void completeTask() {
      tasks.element().onComplete().run();
      tasks.remove();
      if (!tasks.isEmpty()) {
        startTask();
      }
    }
  }

  private final class Handle implements DiskFile {
    private final String name;
    private final SimulatedFile file;
    private final OpenMode mode;

    Handle(String name, SimulatedFile file, OpenMode mode) {
      this.name = name;
      this.file = file;
      this.mode = mode;
    }

    @Override
    public void read(ByteBuffer target, long offset) throws IOException {
      checkAlignment(target, offset);
      try {
        file.checkSectors(offset, target.remaining(), /* isWrite= */ false);
      } catch (IOException e) {
        throw new UnreadableFileException(name, offset, target.remaining(), e);
      }
      workLatencyNanos += drawOperationNanos();
      disk.countRead(target.remaining());
      file.read(target, offset);
    }

    @Override
    public void write(ByteBuffer source, long offset) throws IOException {
      checkAlignment(source, offset);
      file.checkSectors(offset, source.remaining(), /* isWrite= */ true);
      disk.countWrite(source.remaining());
      long availableBytes = file.getSizeBytes() + disk.getFreeBytes() - offset;
      byte[] bytes = new byte[(int) Math.max(0, Math.min(source.remaining(), availableBytes))];
      source.get(bytes);
      if (bytes.length > 0) {
        SimulatedFile.Write write =
            new SimulatedFile.Write(Math.toIntExact(offset), ByteBuffer.wrap(bytes));
        file.showWrite(write);
        addEffect(
            drawOperationNanos() + disk.computeTransferNanos(bytes.length),
            () -> file.cacheWrite(write));
      }
      if (source.hasRemaining()) {
        throw new DiskFullException("no space for " + source.remaining() + " bytes");
      }
    }

    @Override
    public long getSizeBytes() {
      return file.getSizeBytes();
    }

    @Override
    public void close() {}

    private void checkAlignment(ByteBuffer buffer, long offset) {
      if ((mode == OpenMode.CREATE_DIRECT || mode == OpenMode.EXISTING_DIRECT)
          && (offset | buffer.position() | buffer.limit()) % SimulatedDisk.SECTOR_BYTES != 0) {
        throw new IllegalStateException("unaligned direct I/O of " + buffer + " at " + offset);
      }
    }
  }
}
