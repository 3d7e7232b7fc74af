package io.rangelog.localcluster;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One broker process on this machine, across its restarts. Thread-safe. */
public final class LocalBrokerProcess {
  static final String HTTP_URL_FILE_NAME = "http-url";
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(40);
  private static final int LOG_TAIL_BYTES = 4096;

  private final int id;
  private final Path directory;
  private final String address;
  private final ProcessFactory processFactory;

  /** The latest process that this object started. Unlike a PID, it cannot name another process. */
  private @Nullable ProcessHandle startedProcess;

  private Duration endedProcessesCpuTime = Duration.ZERO;
  private long endedProcessesDiskReadBytes;
  private long peakResidentBytes;
  private @Nullable CpuLimiter cpuLimiter;

  /** Lets {@link #hasExitedUnexpectedly} answer while {@link #stop} holds the lock. */
  private volatile boolean isStopping;

  /** Prepares each start of a broker, with {@link BrokerLauncher#prepareJvm}. */
  public interface ProcessFactory {
    ProcessBuilder prepareProcess() throws IOException;
  }

  public LocalBrokerProcess(int id, Path directory, String address, ProcessFactory processFactory) {
    this.id = id;
    this.directory = directory;
    this.address = address;
    this.processFactory = processFactory;
  }

  public int getId() {
    return id;
  }

  public String getAddress() {
    return address;
  }

  /** Returns the URL of the HTTP API and the console, once the broker has started with HTTP on. */
  public Optional<String> findHttpUrl() throws IOException {
    Path file = directory.resolve(HTTP_URL_FILE_NAME);
    return Files.exists(file) ? Optional.of(Files.readString(file).strip()) : Optional.empty();
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  public Path getLogFile() {
    return directory.resolve("broker.log");
  }

  /** Returns true also for a paused broker. */
  public synchronized boolean isRunning() throws IOException {
    return findProcess().isPresent();
  }

  /** Starts the process unless it is running, and does not wait for it to serve. */
  public synchronized void start() throws IOException {
    if (isRunning()) {
      return;
    }
    Files.createDirectories(getDataDirectory());
    Process process =
        processFactory
            .prepareProcess()
            .redirectInput(new File("/dev/null"))
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
            .redirectErrorStream(true)
            .start();
    startedProcess = process.toHandle();
    Files.writeString(getPidFile(), process.pid() + "\n");
  }

  /** Sends SIGKILL, and returns when the process has ended. */
  public synchronized void kill() throws IOException, InterruptedException {
    Optional<ProcessHandle> process = findProcess();
    if (process.isPresent()) {
      recordFinalUsage(process.get());
      killProcess(process.get());
    }
    Files.deleteIfExists(getPidFile());
  }

  /**
   * Sends SIGTERM, which starts a drain, then SIGKILL after 40 s. Returns when the process has
   * ended.
   */
  public synchronized void stop() throws IOException, InterruptedException {
    Optional<ProcessHandle> process = findProcess();
    if (process.isPresent()) {
      recordFinalUsage(process.get());
      // A paused process would not handle SIGTERM.
      resume();
      isStopping = true;
      try {
        process.get().destroy();
        if (!waitUntilExited(process.get())) {
          killProcess(process.get());
        }
      } finally {
        isStopping = false;
      }
    }
    Files.deleteIfExists(getPidFile());
  }

  /** Sends SIGSTOP. */
  public synchronized void pause() throws IOException, InterruptedException {
    sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public synchronized void resume() throws IOException, InterruptedException {
    sendSignal("CONT");
  }

  /** Lets the current process run for only {@code share} of the time. 1 removes the limit. */
  public synchronized void setCpuShare(double share) throws IOException, InterruptedException {
    if (cpuLimiter != null) {
      cpuLimiter.removeLimit();
    }
    Optional<ProcessHandle> process = findProcess();
    cpuLimiter =
        share < 1 && process.isPresent() ? new CpuLimiter(process.get().pid(), share) : null;
  }

  /** Returns the CPU time of the current process and of those that this object ended. */
  public synchronized double getCpuSeconds() throws IOException {
    Duration currentCpuTime =
        findProcess().map(LocalBrokerProcess::readCpuTime).orElse(Duration.ZERO);
    return endedProcessesCpuTime.plus(currentCpuTime).toNanos() / 1e9;
  }

  /** Returns the bytes that the same processes read from disks, or 0 if this is not Linux. */
  public synchronized long getDiskReadBytes() throws IOException {
    return endedProcessesDiskReadBytes
        + findProcess().map(ProcessStatus::readDiskReadBytes).orElse(0L);
  }

  /** Returns the highest resident set size of the same processes, or 0 if this is not Linux. */
  public synchronized long getPeakResidentBytes() throws IOException {
    return Math.max(
        peakResidentBytes, findProcess().map(ProcessStatus::readPeakResidentBytes).orElse(0L));
  }

  /** Returns the last whole lines of the log. */
  public String readLogTail() throws IOException {
    long skippedBytes = Math.max(0, Files.size(getLogFile()) - LOG_TAIL_BYTES);
    try (InputStream input = Files.newInputStream(getLogFile())) {
      input.skipNBytes(skippedBytes);
      String tail = new String(input.readNBytes(LOG_TAIL_BYTES), StandardCharsets.UTF_8);
      return (skippedBytes == 0 ? tail : tail.substring(tail.indexOf('\n') + 1)).strip();
    }
  }

  /** Returns true if the process ended other than through {@link #kill} or {@link #stop}. */
  public boolean hasExitedUnexpectedly() throws IOException {
    if (isStopping) {
      return false;
    }
    synchronized (this) {
      return Files.exists(getPidFile()) && !isRunning();
    }
  }

  private Path getPidFile() {
    return directory.resolve("pid");
  }

  private Optional<ProcessHandle> findProcess() throws IOException {
    if (startedProcess != null && !ProcessStatus.hasExited(startedProcess)) {
      return Optional.of(startedProcess);
    }
    long pid;
    try {
      pid = Long.parseLong(Files.readString(getPidFile()).strip());
    } catch (NoSuchFileException | NumberFormatException e) {
      return Optional.empty();
    }
    return ProcessHandle.of(pid).filter(this::isBrokerProcess);
  }

  /** For a long command line, the JDK reports no arguments, but the start of the line. */
  private boolean isBrokerProcess(ProcessHandle process) {
    String commandLine = process.info().commandLine().orElse("");
    return commandLine.contains(" " + BrokerLauncher.getMarkerArgument(directory) + " ");
  }

  private void sendSignal(String signalName) throws IOException, InterruptedException {
    Optional<ProcessHandle> process = findProcess();
    if (process.isEmpty()) {
      return;
    }
    // The JDK sends only SIGTERM and SIGKILL, and not every system has a kill executable.
    String command = "kill -s " + signalName + " " + process.get().pid();
    int exitCode = new ProcessBuilder("sh", "-c", command).start().waitFor();
    if (exitCode != 0 && isRunning()) {
      throw new IOException("'" + command + "' exited with code " + exitCode);
    }
  }

  private void recordFinalUsage(ProcessHandle process) {
    endedProcessesCpuTime = endedProcessesCpuTime.plus(readCpuTime(process));
    endedProcessesDiskReadBytes += ProcessStatus.readDiskReadBytes(process);
    peakResidentBytes = Math.max(peakResidentBytes, ProcessStatus.readPeakResidentBytes(process));
  }

  private static Duration readCpuTime(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO);
  }

  private void killProcess(ProcessHandle process) throws IOException, InterruptedException {
    process.destroyForcibly();
    if (!waitUntilExited(process)) {
      throw new IOException("broker " + id + " (PID " + process.pid() + ") ignores SIGKILL");
    }
  }

  private static boolean waitUntilExited(ProcessHandle process) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!ProcessStatus.hasExited(process)) {
      if (System.nanoTime() - startNanos > EXIT_TIMEOUT.toNanos()) {
        return false;
      }
      Thread.sleep(5);
    }
    return true;
  }
}
