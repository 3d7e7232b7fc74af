package io.rangelog.simulated;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One direction of a connection between two hosts. Packets arrive in order, or stall. */
final class Pipe {
  private static final long NOT_PARTITIONED = -1;

  private record Transit(Packet packet, long arrivalNanos) {}

  /** A packet that leaves once the uplink has transmitted the pipe's bytes up to that offset. */
  private record Departure(Packet packet, long endOffset) {}

  private final SimulatedNetwork network;
  private final Scheduler scheduler;
  private final SimulatedHost source;
  private final SimulatedHost destination;
  private final Consumer<Packet> receiver;
  private final Runnable resetAction;
  private final ArrayDeque<Transit> transits = new ArrayDeque<>();
  private final Runnable arrivalTask = this::deliverArrivals;
  private @Nullable Uplink uplink;
  private int bandwidthVersion;
  private final ArrayDeque<Departure> departures = new ArrayDeque<>(0);
  private long writtenBytes;
  private long transmittedBytes;
  private long lastWriteNanos = -1;
  private long lastArrivalNanos;
  private long partitionedSinceNanos = NOT_PARTITIONED;
  private boolean arrivalScheduled;

  Pipe(
      SimulatedNetwork network,
      SimulatedHost source,
      SimulatedHost destination,
      Consumer<Packet> receiver,
      Runnable resetAction) {
    this.network = network;
    this.scheduler = network.getScheduler();
    this.source = source;

    this.destination = destination;
    this.receiver = receiver;
    this.resetAction = resetAction;
    selectUplink();
  }

  private void selectUplink() {
    uplink = source.findUplink(destination);
    bandwidthVersion = network.getBandwidthVersion();
  }

  void write(Packet packet) {
    if (bandwidthVersion != network.getBandwidthVersion() && departures.isEmpty()) {
      selectUplink();
    }
    if (uplink == null) {
      startTransit(packet);
    } else {
      writtenBytes += packet.getSizeBytes();
      departures.add(new Departure(packet, writtenBytes));
      uplink.requestTransmission(this);
    }
  }

  long getUntransmittedBytes() {
    return writtenBytes - transmittedBytes;
  }

  void onTransmitted(long sizeBytes) {
    transmittedBytes += sizeBytes;
    if (!departures.isEmpty() && departures.element().endOffset() > transmittedBytes) {
      startTransit(new Packet.Fragment(sizeBytes));
    }
    while (!departures.isEmpty() && departures.element().endOffset() <= transmittedBytes) {
      startTransit(departures.remove().packet());
    }
  }

  private void startTransit(Packet packet) {
    long nowNanos = scheduler.getNowNanos();
    // The frames of one loop pass share a write, so they usually reach one pass of the receiver.
    if (nowNanos != lastWriteNanos || network.drawWriteSplit()) {
      lastWriteNanos = nowNanos;
      long latencyNanos =
          network.drawLatencyNanos()
              + source.getExtraLatencyNanos()
              + destination.getExtraLatencyNanos();
      lastArrivalNanos = Math.max(lastArrivalNanos, nowNanos + latencyNanos);
    }
    transits.add(new Transit(packet, lastArrivalNanos));
    scheduleArrival(0);
  }

  /** Keeps a random prefix of the packets in transit. */
  void dropRandomSuffix() {
    departures.clear();
    int dropCount = network.getRandom().nextInt(transits.size() + 1);
    for (int i = 0; i < dropCount; i++) {
      transits.removeLast();
    }
  }

  void dropAll() {
    departures.clear();
    transits.clear();
  }

  /** Schedules the delivery of the first packet, at least {@code minDelayNanos} from now. */
  void scheduleArrival(long minDelayNanos) {
    Transit first = transits.peek();
    if (first != null && !arrivalScheduled) {
      arrivalScheduled = true;
      long delayNanos = Math.max(minDelayNanos, first.arrivalNanos() - scheduler.getNowNanos());
      scheduler.schedule(delayNanos, arrivalTask);
    }
  }

  private void deliverArrivals() {
    boolean stalled = !transferDuePackets();
    arrivalScheduled = false;
    if (stalled) {
      network.addStalledPipe(this);
    } else {
      scheduleArrival(0);
    }
  }

  /** Returns false if a partition or the interceptor holds the first packet. */
  private boolean transferDuePackets() {
    while (!transits.isEmpty() && transits.element().arrivalNanos() <= scheduler.getNowNanos()) {
      if (!source.canReach(destination)) {
        startRetransmissionTimeout();
        return false;
      }
      partitionedSinceNanos = NOT_PARTITIONED;
      Transit transit = transits.element();
      FrameInterceptor.Action action =
          transit.packet() instanceof Packet.Data data
              ? network.interceptFrame(data.frame())
              : FrameInterceptor.Action.DELIVER;
      if (action == FrameInterceptor.Action.HOLD) {
        return false;
      } else if (action == FrameInterceptor.Action.RESET) {
        resetAction.run();
      } else if (transit.equals(transits.peek())) {
        // The comparison fails if the interceptor injected a fault that dropped the packet.
        receiver.accept(transits.remove().packet());
      }
    }
    return true;
  }

  private void startRetransmissionTimeout() {
    if (partitionedSinceNanos != NOT_PARTITIONED) {
      return;
    }
    long sinceNanos = scheduler.getNowNanos();
    partitionedSinceNanos = sinceNanos;
    scheduler.schedule(
        network.getConfig().retransmissionTimeoutNanos(),
        () -> {
          if (partitionedSinceNanos == sinceNanos && !transits.isEmpty()) {
            resetAction.run();
          }
        });
  }
}
