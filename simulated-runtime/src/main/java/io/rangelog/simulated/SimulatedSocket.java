package io.rangelog.simulated;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.HelloResponse;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One end of a simulated connection. */
final class SimulatedSocket implements Connection {
  /** Frames within one read still arrive after the handler disables reading. */
  private static final long READ_CHUNK_BYTES = 16 << 10;

  /** As in production, a connection with more input continues in the next pass. */
  private static final int MAX_CHUNKS_PER_PASS = 64;

  private final SimulatedNetwork network;
  private final ConnectionInfo info;
  private final boolean client;
  private final SimulatedSocket peer;
  private final Pipe output;
  private final ArrayDeque<Packet> received = new ArrayDeque<>();
  private final List<Packet> awaitingHandshake = new ArrayList<>();
  private final Runnable readTask = this::readPackets;
  private @Nullable SimulatedProcess process;
  private @Nullable SimulatedLoop loop;
  private @Nullable ConnectionHandler handler;
  private @Nullable Runnable drainCallback;
  private long drainThresholdBytes;
  private long unreadOutputBytes;
  private long lastWritePass = -1;
  private int wireVersion = WireVersion.MIN_CLIENT;
  private boolean established;
  private boolean readEnabled = true;
  private boolean readRequested;
  private boolean closeSent;
  private boolean closed;

  /** Creates both ends, and starts the handshake from the returned client end. */
  static SimulatedSocket connect(
      SimulatedNetwork network,
      ConnectionInfo info,
      String address,
      SimulatedLoop loop,
      ConnectionHandler handler) {
    SimulatedSocket socket = new SimulatedSocket(network, info, null);
    socket.loop = loop;
    socket.handler = handler;
    socket.bindProcess(loop.getProcess());
    if (loop.getProcess().isAlive()) {
      socket.output.write(new Packet.Connect(address));
    } else {
      socket.markClosed();
    }
    return socket;
  }

  private SimulatedSocket(
      SimulatedNetwork network, ConnectionInfo info, @Nullable SimulatedSocket clientEnd) {
    this.network = network;
    this.info = info;
    this.client = clientEnd == null;
    this.peer = clientEnd == null ? new SimulatedSocket(network, info, this) : clientEnd;
    SimulatedHost clientHost = network.getHost(info.clientHost());
    SimulatedHost serverHost = network.getHost(info.serverHost());
    this.output =
        new Pipe(
            network,
            client ? clientHost : serverHost,
            client ? serverHost : clientHost,
            peer::receivePacket,
            this::reset);
  }

  ConnectionInfo getInfo() {
    return info;
  }

  boolean belongsTo(SimulatedProcess owner) {
    return owner.equals(process);
  }

  @Override
  public void send(FrameType type, byte[] array, int offset, int length) {
    checkAccess();
    Objects.checkFromIndexSize(offset, length, array.length);
    if (length > Limits.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          type + " frame length " + length + " exceeds " + Limits.MAX_FRAME_BYTES);
    }
    if (closed) {
      return;
    }
    Frame frame = new Frame(info, client, type, Arrays.copyOfRange(array, offset, offset + length));
    Packet packet = new Packet.Data(frame);
    unreadOutputBytes += packet.getSizeBytes();
    long pass = Objects.requireNonNull(loop).getPassCount();
    long writeNanos = pass == lastWritePass ? 0 : getCpuModel().writeNanos();
    chargeWork(writeNanos + getCpuModel().sendNanos().applyAsLong(frame), length);
    lastWritePass = pass;
    if (!established) {
      awaitingHandshake.add(packet);
    } else if (!closeSent) {
      output.write(packet);
    }
    network.notifyObservers(observer -> observer.onSend(frame));
  }

  @Override
  public int getWireVersion() {
    return wireVersion;
  }

  @Override
  public long getQueuedBytes() {
    long acceptedBytes = established ? network.getConfig().socketBufferBytes() : 0;
    return closed ? 0 : Math.max(0, unreadOutputBytes - acceptedBytes);
  }

  @Override
  public void notifyWhenDrained(long maxQueuedBytes, Runnable callback) {
    checkAccess();
    drainThresholdBytes = maxQueuedBytes;
    drainCallback = callback;
    notifyIfDrained();
  }

  private void notifyIfDrained() {
    if (drainCallback != null && getQueuedBytes() <= drainThresholdBytes) {
      Objects.requireNonNull(loop).execute(drainCallback);
      drainCallback = null;
    }
  }

  @Override
  public void reportMalformedFrame(FrameType type, byte[] payload, MalformedDataException error) {
    checkAccess();
    Frame frame = new Frame(info, !client, type, payload);
    network.notifyObservers(observer -> observer.onMalformedFrame(frame, error));
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    checkAccess();
    readEnabled = enabled;
    requestRead();
  }

  @Override
  public void close() {
    checkAccess();
    if (!closed) {
      if (getQueuedBytes() > 0) {
        output.dropRandomSuffix();
      }
      markClosed();
      sendClose(createNetworkFailure("connection closed by peer"));
    }
  }

  /** Handles the end of the owning process. After a power loss the peer is not notified. */
  void abandon(boolean powerLost) {
    markClosed();
    output.dropRandomSuffix();
    closeSent = false;
    if (!powerLost) {
      sendClose(createNetworkFailure("connection reset by peer"));
    }
  }

  /** Drops the packets in transit. This end sees the reset at once, the peer when reachable. */
  void reset() {
    Failure failure = createNetworkFailure("connection reset");
    output.dropAll();
    peer.output.dropAll();
    peer.closeSent = true;
    closeSent = false;
    sendClose(failure);
    receivePacket(new Packet.Close(failure));
  }

  private void sendClose(Failure failure) {
    if (!closeSent) {
      closeSent = true;
      output.write(new Packet.Close(failure));
    }
  }

  private void markClosed() {
    closed = true;
    received.clear();
    awaitingHandshake.clear();
    network.removeSocket(this);
  }

  private void bindProcess(SimulatedProcess owner) {
    process = owner;
    network.addSocket(this);
  }

  private CpuModel getCpuModel() {
    return Objects.requireNonNull(process).getCpu().getModel();
  }

  private void chargeWork(long fixedNanos, long sizeBytes) {
    Objects.requireNonNull(loop)
        .addWork(fixedNanos + Math.round(sizeBytes * getCpuModel().nanosPerByte()));
  }

  private void checkAccess() {
    Objects.requireNonNull(loop).checkAccess();
  }

  private void receivePacket(Packet packet) {
    if (closed) {
      // A host that was restarted after a power loss answers old connections with a reset.
      if (!(packet instanceof Packet.Close)) {
        sendClose(createNetworkFailure("connection reset by peer"));
      }
    } else if (packet instanceof Packet.Connect connect) {
      startAdmission(connect.address());
    } else {
      received.add(packet);
      requestRead();
    }
  }

  private void startAdmission(String address) {
    SimulatedNetwork.Listener listener = network.findListener(address);
    if (listener == null) {
      refuse(createNetworkFailure("connection refused by " + address));
      return;
    }
    bindProcess(listener.loop().getProcess());
    HelloResponse response =
        WireVersion.negotiateVersion(
            info.hello(), listener.loop().getProcess().getMaxWireVersion());
    wireVersion = response.getVersion();
    listener
        .loop()
        .execute(
            () ->
                applyAdmission(
                    response.hasFailure()
                        ? new Network.Refuse(response.getFailure())
                        : listener.acceptor().apply(info.hello())));
  }

  private void applyAdmission(Network.Admission admission) {
    if (admission instanceof Network.Accept accept) {
      loop = (SimulatedLoop) accept.loop();
      loop.execute(() -> openServerEnd(accept));
    } else {
      refuse(((Network.Refuse) admission).failure());
    }
  }

  private void refuse(Failure failure) {
    markClosed();
    sendClose(failure);
  }

  private void openServerEnd(Network.Accept accept) {
    established = true;
    if (!closeSent) {
      output.write(new Packet.Accepted());
    }
    handler = accept.handlerFactory().apply(this);
    if (!closed) {
      handler.onOpen();
      requestRead();
    }
  }

  private boolean canRead() {
    return !received.isEmpty()
        && (readEnabled
            || !(received.peek() instanceof Packet.Data
                || received.peek() instanceof Packet.Fragment));
  }

  private void requestRead() {
    if (!readRequested && handler != null && canRead()) {
      readRequested = true;
      Objects.requireNonNull(loop).execute(readTask);
    }
  }

  private void readPackets() {
    readRequested = false;
    ConnectionHandler target = Objects.requireNonNull(handler);
    chargeWork(getCpuModel().readNanos(), 0);
    for (int chunkCount = 0; chunkCount < MAX_CHUNKS_PER_PASS && canRead(); chunkCount++) {
      for (long chunkBytes = 0; chunkBytes < READ_CHUNK_BYTES && !received.isEmpty(); ) {
        Packet packet = received.remove();
        chunkBytes += packet.getSizeBytes();
        dispatchPacket(target, packet);
      }
    }
    requestRead();
  }

  private void dispatchPacket(ConnectionHandler target, Packet packet) {
    if (packet instanceof Packet.Data data) {
      peer.unreadOutputBytes -= packet.getSizeBytes();
      peer.notifyIfDrained();
      dispatchFrame(target, data.frame());
    } else if (packet instanceof Packet.Fragment fragment) {
      target.onPartialRead(fragment.transmittedBytes());
    } else if (packet instanceof Packet.Close close) {
      markClosed();
      target.onClose(close.failure());
    } else {
      wireVersion = peer.wireVersion;
      established = true;
      if (!closeSent) {
        awaitingHandshake.forEach(output::write);
      }
      awaitingHandshake.clear();
      target.onOpen();
    }
  }

  private void dispatchFrame(ConnectionHandler target, Frame frame) {
    network.notifyObservers(observer -> observer.onDeliver(frame));
    if (closed) {
      return;
    }
    try {
      chargeWork(getCpuModel().receiveNanos().applyAsLong(frame), frame.payload().length);
      target.onFrame(frame.type(), frame.payload());
    } catch (MalformedDataException e) {
      network.notifyObservers(observer -> observer.onMalformedFrame(frame, e));
      if (!closed) {
        close();
        target.onClose(createFailure(StatusCode.INVALID_ARGUMENT, "malformed frame: " + e));
      }
    }
  }

  private static Failure createNetworkFailure(String message) {
    return createFailure(StatusCode.UNAVAILABLE, message);
  }

  private static Failure createFailure(StatusCode code, String message) {
    return Failure.newBuilder().setCode(code).setMessage(message).build();
  }
}
