package io.rangelog.runtime.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.management.UnixOperatingSystemMXBean;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.runtime.DiskFullException;
import io.rangelog.runtime.DiskQueue;
import io.rangelog.runtime.MachineMemory;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Disk} in a directory of the local file system. Each queue has its own thread. */
public final class FileDisk implements Disk, Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileDisk.class);
  private static final String LOCK_FILE_NAME = "lock";

  /** One thread for each replica that a broker holds of a busy topic. */
  private static final int MAX_WRITE_CONCURRENCY = 3;

  private static final int ALIGNMENT_BYTES = 4096;

  /** Smaller buffers, such as the tail cache's, are allocated on loops that must not stall. */
  private static final int MIN_HUGE_PAGE_BUFFER_BYTES = 512 << 10;

  /** Unsynced files get this part of the process's descriptor limit, up to the maximum below. */
  private static final int UNSYNCED_DESCRIPTOR_DIVISOR = 4;

  private static final int MAX_UNSYNCED_FILE_COUNT = 16_384;

  private static final long THREAD_IDLE_TIMEOUT_SECONDS = 60;
  private static final long CLOSE_TIMEOUT_SECONDS = 10;
  private static final OpenOption[] EXISTING_OPTIONS = {READ, WRITE};
  private static final OpenOption[] CREATE_OPTIONS = {READ, WRITE, CREATE};

  private final Path directory;
  private final Consumer<Throwable> fatalErrorHandler;
  private final FileChannel lockChannel;
  private final FileStore fileStore;
  private final OpenOption[] directOptions;
  private final OpenOption[] existingDirectOptions;
  private final ExecutorService syncExecutor =
      Executors.newCachedThreadPool(createThreadFactory("fsync"));
  private final List<ExecutorService> queueExecutors = new CopyOnWriteArrayList<>();
  private final Set<ChannelFile> openFiles = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean stopped = new AtomicBoolean();
  private final HugePageAllocator hugePages = new HugePageAllocator();
  private final ReadLimiter readLimiter = new ReadLimiter();
  private final UnsyncedFiles unsyncedFiles;
  private final SpaceReclaimer reclaimer;
  private volatile long fsyncDelayNanos;
  private volatile long writeDelayNanosPerMebibyte;
  private volatile boolean syncFailed;
  private volatile SpaceReleaser spaceReleaser = () -> false;
  private volatile @Nullable MappedMemory bootMemory;
  private volatile @Nullable PersistentMemory persistentMemory;

  /**
   * Creates {@code dataDirectory} if needed, and locks it.
   *
   * @param fsyncDelay added to every fsync, to imitate a slower device
   * @param fatalErrorHandler receives the first failure of queued work, on a disk thread
   * @throws IOException if the directory is unusable or in use by another process
   */
  public FileDisk(Path dataDirectory, Duration fsyncDelay, Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    this(dataDirectory, fsyncDelay, computeMaxUnsyncedFileCount(), fatalErrorHandler);
  }

  FileDisk(
      Path dataDirectory,
      Duration fsyncDelay,
      int maxUnsyncedFileCount,
      Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    this.directory = dataDirectory.toAbsolutePath();
    this.unsyncedFiles = new UnsyncedFiles(maxUnsyncedFileCount);
    this.reclaimer =
        new SpaceReclaimer(directory, createQueue("reclaim"), stopped::get, Files::deleteIfExists);
    this.fatalErrorHandler = fatalErrorHandler;
    this.fsyncDelayNanos = fsyncDelay.toNanos();
    createDurableDirectory(directory);
    this.fileStore = Files.getFileStore(directory);
    Path lockPath = directory.resolve(LOCK_FILE_NAME);
    // Closing any descriptor of a file releases its POSIX lock, so the probe comes first.
    this.directOptions = probeDirectOptions(lockPath);
    this.existingDirectOptions =
        Stream.of(directOptions).filter(option -> option != CREATE).toArray(OpenOption[]::new);
    this.lockChannel = FileChannel.open(lockPath, CREATE_OPTIONS);
    if (!tryLock(lockChannel)) {
      lockChannel.close();
      throw new IOException("data directory " + directory + " is in use by another broker");
    }
    reclaimer.deleteLeftoverFiles();
    if (Arrays.equals(directOptions, CREATE_OPTIONS)) {
      // Recovery must not take the pages of a failed fsync for durable.
      PageCache.dropCleanPages(listFiles().stream().map(directory::resolve).toList());
    }
  }

  /** Changes the delay of later fsyncs. Any thread may call this. */
  public void setFsyncDelay(Duration fsyncDelay) {
    fsyncDelayNanos = fsyncDelay.toNanos();
  }

  /** Makes each later write slower in proportion to its size. Any thread may call this. */
  public void setWriteDelayPerMebibyte(Duration delay) {
    writeDelayNanosPerMebibyte = delay.toNanos();
  }

  @Override
  public MachineMemory openBootMemory(long diskId) {
    MappedMemory memory = MappedMemory.openBootMemory(diskId);
    bootMemory = memory;
    return memory;
  }

  @Override
  public MachineMemory openPersistentMemory(long diskId) throws IOException {
    PersistentMemory memory = PersistentMemory.openMemory(StateDirectory.getStateHome(), diskId);
    persistentMemory = memory;
    return memory;
  }

  @Override
  public DiskFile open(String name, OpenMode mode) throws IOException {
    Path path = directory.resolve(name);
    OpenOption[] options =
        switch (mode) {
          case EXISTING -> EXISTING_OPTIONS;
          case CREATE -> CREATE_OPTIONS;
          case CREATE_DIRECT -> directOptions;
          case EXISTING_DIRECT -> existingDirectOptions;
        };
    try {
      ChannelFile file =
          new ChannelFile(
              path,
              FileChannel.open(path, options),
              mode == OpenMode.CREATE_DIRECT || mode == OpenMode.EXISTING_DIRECT
                  ? ALIGNMENT_BYTES
                  : 1,
              this::delayWrite,
              mode == OpenMode.EXISTING_DIRECT ? readLimiter : null,
              this::releaseFile);
      openFiles.add(file);
      return file;
    } catch (NoSuchFileException e) {
      throw e;
    } catch (IOException e) {
      throw ChannelFile.classifyFailure(path, e);
    }
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(
              name -> !name.equals(LOCK_FILE_NAME) && !name.endsWith(SpaceReclaimer.DELETED_SUFFIX))
          .sorted()
          .toList();
    }
  }

  /** Runs on several threads, because after a reboot each file may cost a read of the device. */
  @Override
  public long[] readFileSizes(List<String> names) throws IOException {
    try {
      return IntStream.range(0, names.size())
          .parallel()
          .mapToLong(index -> readFileSize(names.get(index)))
          .toArray();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public void rename(String sourceName, String targetName) throws IOException {
    Path target = directory.resolve(targetName);
    syncRetainedFile(directory.resolve(sourceName));
    try {
      Files.move(directory.resolve(sourceName), target, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw ChannelFile.classifyFailure(target, e);
    }
    forgetFile(target);
  }

  @Override
  public void delete(String name) throws IOException {
    Path path = directory.resolve(name);
    reclaimer.deleteFile(path);
    forgetFile(path);
  }

  @Override
  public boolean isShared(String name) throws IOException {
    return SpaceReclaimer.hasOtherLinks(directory.resolve(name));
  }

  @Override
  public void syncFiles(List<DiskFile> files) throws IOException {
    runConcurrently(files.stream().<DiskQueue.Work>map(file -> () -> syncFile(file)).toList());
  }

  @Override
  public int getWriteConcurrency() {
    // A write delay stands for the bandwidth of the whole disk.
    return writeDelayNanosPerMebibyte > 0
        ? 1
        : Math.max(
            1, Math.min(Runtime.getRuntime().availableProcessors() - 1, MAX_WRITE_CONCURRENCY));
  }

  @Override
  public void runConcurrently(List<DiskQueue.Work> parts) throws IOException {
    if (parts.isEmpty()) {
      return;
    }
    CompletableFuture<?>[] results = new CompletableFuture<?>[parts.size()];
    // The first part runs last, on the calling thread.
    for (int index = parts.size() - 1; index >= 0; index--) {
      DiskQueue.Work part = parts.get(index);
      results[index] =
          CompletableFuture.runAsync(
              () -> runUnchecked(part), index == 0 ? Runnable::run : syncExecutor);
    }
    try {
      CompletableFuture.allOf(results).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException failure) {
        throw failure.getCause();
      }
      throw e;
    }
  }

  @Override
  public void syncDirectory() throws IOException {
    sleepNanos(fsyncDelayNanos);
    forceDirectory(directory);
  }

  @Override
  public int getAlignmentBytes() {
    return ALIGNMENT_BYTES;
  }

  @Override
  public ByteBuffer allocateBuffer(int capacityBytes) {
    ByteBuffer buffer =
        capacityBytes >= MIN_HUGE_PAGE_BUFFER_BYTES ? hugePages.allocate(capacityBytes) : null;
    if (buffer != null) {
      return buffer;
    }
    return ByteBuffer.allocateDirect(capacityBytes + ALIGNMENT_BYTES)
        .alignedSlice(ALIGNMENT_BYTES)
        .slice(0, capacityBytes);
  }

  @Override
  public DiskQueue createQueue(String name) {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            1,
            1,
            THREAD_IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            createThreadFactory(name),
            new ThreadPoolExecutor.DiscardPolicy());
    executor.allowCoreThreadTimeOut(true);
    queueExecutors.add(executor);
    return (work, onComplete) -> executor.execute(() -> runWork(work, onComplete));
  }

  @Override
  public long getFreeBytes() throws IOException {
    return fileStore.getUsableSpace();
  }

  @Override
  public void setSpaceReleaser(SpaceReleaser releaser) {
    spaceReleaser = releaser;
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  /** Waits for running work, drops queued work and unlocks the directory. It syncs nothing. */
  @Override
  public void close() throws IOException {
    stopped.set(true);
    queueExecutors.forEach(ExecutorService::shutdown);
    try {
      for (ExecutorService executor : queueExecutors) {
        if (!executor.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
          throw new IOException(
              "disk work in " + directory + " exceeded " + CLOSE_TIMEOUT_SECONDS + " s");
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while closing " + directory, e);
    }
    syncExecutor.shutdown();
    for (ChannelFile file : openFiles) {
      file.closeChannel();
    }
    unsyncedFiles.closeFiles();
    if (bootMemory != null) {
      bootMemory.close();
    }
    if (persistentMemory != null) {
      persistentMemory.close();
    }
    lockChannel.close();
  }

  private long readFileSize(String name) {
    try {
      return Files.size(directory.resolve(name));
    } catch (NoSuchFileException e) {
      return 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void runWork(DiskQueue.Work work, Runnable onComplete) {
    try {
      runUntilSpaceSuffices(work);
      if (!stopped.get()) {
        onComplete.run();
      }
    } catch (Throwable failure) {
      if (!stopped.getAndSet(true)) {
        fatalErrorHandler.accept(failure);
      }
    }
  }

  private void runUntilSpaceSuffices(DiskQueue.Work work) throws IOException {
    for (boolean firstAttempt = true; !stopped.get(); firstAttempt = false) {
      try {
        work.run();
        return;
      } catch (DiskFullException e) {
        if (firstAttempt) {
          LOGGER.warn("Waiting for free disk space: {}", e.getMessage());
        }
        if (!spaceReleaser.releaseSpace()) {
          sleepNanos(DiskQueue.DISK_FULL_RETRY_NANOS);
        }
      }
    }
  }

  private void releaseFile(ChannelFile file) throws IOException {
    boolean isRetained;
    // Excludes forgetFile, so that no descriptor of a deleted file is retained.
    synchronized (unsyncedFiles) {
      if (!openFiles.remove(file)) {
        return;
      }
      isRetained = file.isUnsynced() && unsyncedFiles.addFile(file);
    }
    if (!isRetained) {
      file.closeChannel();
      return;
    }
    List<ChannelFile> overflow = unsyncedFiles.removeOverflow();
    syncFiles(List.copyOf(overflow));
    for (ChannelFile syncedFile : overflow) {
      syncedFile.closeChannel();
    }
  }

  /** Drops the unsynced writes of a file that has lost its name. */
  private void forgetFile(Path path) throws IOException {
    ChannelFile retainedFile;
    synchronized (unsyncedFiles) {
      openFiles.stream()
          .filter(file -> file.getPath().equals(path))
          .forEach(ChannelFile::markDeleted);
      retainedFile = unsyncedFiles.removeFile(path);
    }
    if (retainedFile != null) {
      retainedFile.closeChannel();
    }
  }

  /** Returns whether {@code path} had a retained descriptor, and so was synced. */
  private boolean syncRetainedFile(Path path) throws IOException {
    ChannelFile retainedFile = unsyncedFiles.removeFile(path);
    if (retainedFile != null) {
      retainedFile.syncData();
      retainedFile.closeChannel();
    }
    return retainedFile != null;
  }

  private void syncFile(DiskFile file) throws IOException {
    sleepNanos(fsyncDelayNanos);
    try {
      ChannelFile channelFile = (ChannelFile) file;
      if (channelFile.isDeleted()
          || !syncRetainedFile(channelFile.getPath())
          || channelFile.isUnsynced()) {
        channelFile.syncData();
      }
    } catch (IOException e) {
      syncFailed = true;
      throw e;
    }
    // Linux hides a write-back error that one thread has seen from descriptors opened later.
    if (syncFailed) {
      throw new IOException("an earlier fsync failed in " + directory);
    }
  }

  private static void runUnchecked(DiskQueue.Work work) {
    try {
      work.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void delayWrite(int sizeBytes) {
    sleepNanos((long) (sizeBytes / (double) (1 << 20) * writeDelayNanosPerMebibyte));
  }

  private static int computeMaxUnsyncedFileCount() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? (int)
            Math.min(
                system.getMaxFileDescriptorCount() / UNSYNCED_DESCRIPTOR_DIVISOR,
                MAX_UNSYNCED_FILE_COUNT)
        : MAX_UNSYNCED_FILE_COUNT;
  }

  static void sleepNanos(long durationNanos) {
    long deadlineNanos = System.nanoTime() + durationNanos;
    for (long remaining = durationNanos; remaining > 0; ) {
      LockSupport.parkNanos(remaining);
      remaining = deadlineNanos - System.nanoTime();
    }
  }

  private static ThreadFactory createThreadFactory(String name) {
    return task -> {
      Thread thread = new Thread(task, "disk-" + name);
      thread.setDaemon(true);
      return thread;
    };
  }

  private static void createDurableDirectory(Path path) throws IOException {
    Path parent = path.getParent();
    if (parent != null && !Files.isDirectory(path)) {
      createDurableDirectory(parent);
      Files.createDirectories(path);
      forceDirectory(parent);
    }
  }

  static void forceDirectory(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  /** Returns the options for direct I/O, or buffered ones if the file system has none. */
  private static OpenOption[] probeDirectOptions(Path path) throws IOException {
    FileChannel.open(path, CREATE_OPTIONS).close();
    try {
      // Naming this class in source causes a javac warning that cannot be suppressed.
      Object direct =
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
      OpenOption[] options = {READ, WRITE, CREATE, (OpenOption) direct};
      FileChannel.open(path, options).close();
      long blockBytes = Files.getFileStore(path).getBlockSize();
      if (ALIGNMENT_BYTES % blockBytes != 0) {
        throw new IOException("block size " + blockBytes + " does not divide " + ALIGNMENT_BYTES);
      }
      return options;
    } catch (ReflectiveOperationException | IOException | UnsupportedOperationException e) {
      LOGGER.info("Using buffered I/O in {}: {}", path.getParent(), e.toString());
      return CREATE_OPTIONS;
    }
  }
}
