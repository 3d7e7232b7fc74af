package io.rangelog.simulated;

import io.rangelog.protocol.WireVersion;
import io.rangelog.runtime.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** One run of a program on a host: its event loops, its wall clock and its faults. */
public final class SimulatedProcess {
  /** The Unix time at virtual time 0 on a clock without skew: 2030-01-01T00:00:00Z. */
  public static final long EPOCH_NANOS = 1_893_456_000_000_000_000L;

  private final Scheduler scheduler;
  private final String host;
  private final List<SimulatedLoop> loops = new ArrayList<>();
  private final List<TerminationListener> terminationListeners = new ArrayList<>();
  private final SimulatedCpu cpu = new SimulatedCpu();
  private long wallClockOffsetNanos;
  private int allocatedBufferCount;
  private long maxPassDelayNanos;
  private int maxWireVersion = WireVersion.CURRENT;
  private boolean paused;
  private boolean alive = true;

  /** Is called once, when the process ends. */
  public interface TerminationListener {
    void onTermination(boolean powerLost);
  }

  SimulatedProcess(Scheduler scheduler, String host) {
    this.scheduler = scheduler;
    this.host = host;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  /** Returns the HOST part of the addresses on which this process can listen. */
  public String getHost() {
    return host;
  }

  public SimulatedLoop createLoop(String name) {
    SimulatedLoop loop = new SimulatedLoop(this, name);
    loops.add(loop);
    return loop;
  }

  public List<SimulatedLoop> getLoops() {
    return List.copyOf(loops);
  }

  /** Returns the count of shared buffers that have not been released. */
  public int getAllocatedBufferCount() {
    return allocatedBufferCount;
  }

  /** The buffer counts as direct memory, as it would in production. */
  SharedBuffer allocateBuffer(int sizeBytes) {
    allocatedBufferCount++;
    return new SharedBuffer(ByteBuffer.allocate(sizeBytes)) {
      @Override
      public int getDirectBytes() {
        return sizeBytes;
      }

      @Override
      protected void deallocate() {
        allocatedBufferCount--;
      }
    };
  }

  public SimulatedCpu getCpu() {
    return cpu;
  }

  public long getWallClockNanos() {
    return EPOCH_NANOS + scheduler.getNowNanos() + wallClockOffsetNanos;
  }

  /** Sets the skew of the wall clock. A change is a clock step. */
  public void setWallClockOffsetNanos(long offsetNanos) {
    wallClockOffsetNanos = offsetNanos;
  }

  /**
   * Delays each loop pass by a random time up to {@code delayNanos}, which varies the interleaving
   * of loops and the size of batches. With the default of 0, timers run exactly on time.
   */
  public void setMaxPassDelayNanos(long delayNanos) {
    maxPassDelayNanos = delayNanos;
  }

  long getMaxPassDelayNanos() {
    return maxPassDelayNanos;
  }

  /** Makes the process act as the release whose highest wire version is {@code version}. */
  public void setMaxWireVersion(int version) {
    maxWireVersion = version;
  }

  public int getMaxWireVersion() {
    return maxWireVersion;
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isPaused() {
    return paused;
  }

  boolean isRunning() {
    return alive && !paused;
  }

  /** Stops all loops, as SIGSTOP does. Clocks advance, and connections stay open. */
  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    loops.forEach(SimulatedLoop::requestPass);
  }

  /** Kills the process. Its host resets its connections and refuses new ones. */
  public void crash() {
    terminate(false);
  }

  /** Kills the process and silences its host until another process is attached to the network. */
  public void losePower() {
    terminate(true);
  }

  public void addTerminationListener(TerminationListener listener) {
    terminationListeners.add(listener);
  }

  private void terminate(boolean powerLost) {
    if (alive) {
      alive = false;
      terminationListeners.forEach(listener -> listener.onTermination(powerLost));
    }
  }
}
