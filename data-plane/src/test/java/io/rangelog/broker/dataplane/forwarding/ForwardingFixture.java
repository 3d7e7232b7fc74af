package io.rangelog.broker.dataplane.forwarding;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.security.AccessControl;
import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ChannelOpen;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.FlushPolicy;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.SharedHeapBudget;
import io.rangelog.runtime.bridge.FrameParser;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulated.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;

/** Three forwarding services in virtual time, whose channels end in recording handlers. */
final class ForwardingFixture {
  static final int BROKER_COUNT = 3;

  /** One end of a connection, which keeps what it receives. */
  static class RecordingHandler implements ConnectionHandler {
    final List<byte[]> payloads = new ArrayList<>();
    Connection connection;
    Hello hello;
    boolean closed;

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      if (type == FrameType.SUBSCRIBE) {
        throw new MalformedDataException("unexpected " + type);
      }
      payloads.add(payload);
    }

    @Override
    public void onClose(Failure failure) {
      closed = true;
    }
  }

  /** A client's link that sends whatever a test says, and then lets it take effect. */
  final class RawLink extends RecordingHandler {
    /** Returns the leader's end of the channel, or null if no leader has admitted it. */
    RecordingHandler openChannel(long channelId, int leaderId) {
      return openChannel(channelId, formatAddress(leaderId), Hello.getDefaultInstance());
    }

    RecordingHandler openChannel(long channelId, String address, Hello channelHello) {
      int admittedCount = leaderEnds.size();
      ChannelOpen request =
          ChannelOpen.newBuilder().setLeaderAddress(address).setHello(channelHello).build();
      sendFrame(channelId, 0, FrameType.CHANNEL_OPEN, request.toByteArray());
      return leaderEnds.size() > admittedCount ? leaderEnds.getLast() : null;
    }

    void sendRequest(long channelId, long frameNumber, int sizeBytes) {
      sendFrame(channelId, frameNumber, FrameType.PRODUCE, new byte[sizeBytes]);
    }

    void sendFrame(long channelId, long frameNumber, FrameType type, byte[] payload) {
      WireWriter writer = new WireWriter();
      ChannelBatch.startBatch(writer);
      ChannelBatch.startFrame(writer, channelId, frameNumber, type, payload.length)
          .writeBytes(payload);
      clientLoop.execute(() -> connection.send(FrameType.CHANNEL_BATCH, writer));
      runForMillis(20);
    }

    List<FrameType> listReceivedTypes(long channelId) {
      List<FrameType> types = new ArrayList<>();
      for (byte[] payload : payloads) {
        ChannelBatch batch = new ChannelBatch(payload);
        while (batch.readFrame()) {
          if (batch.getChannelId() == channelId) {
            types.add(batch.getType());
          }
        }
      }
      return types;
    }
  }

  /** Records what a forwarder charges to its client. */
  private final class AccountedConnection implements Connection {
    private final Connection connection;

    AccountedConnection(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void setRetainedBytes(long sizeBytes) {
      maxRetainedBytes = Math.max(maxRetainedBytes, sizeBytes);
    }

    @Override
    public void send(FrameType type, byte[] array, int offset, int length) {
      connection.send(type, array, offset, length);
    }

    @Override
    public int getWireVersion() {
      return connection.getWireVersion();
    }

    @Override
    public long getQueuedBytes() {
      return connection.getQueuedBytes();
    }

    @Override
    public void setReadEnabled(boolean enabled) {
      throw new AssertionError("a link must never pause its reads");
    }

    @Override
    public void close() {
      connection.close();
    }
  }

  /** If not null, it checks the token of each channel. */
  AccessControl accessControl;

  long maxRetainedBytes;
  final Scheduler scheduler = new Scheduler(1);
  final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  final List<SimulatedProcess> processes = new ArrayList<>();
  final List<ForwardingService> services = new ArrayList<>();
  final List<RecordingHandler> leaderEnds = new ArrayList<>();

  private final SimulatedProcess clientProcess = scheduler.createProcess("client");
  private final EventLoop clientLoop = clientProcess.createLoop("client");
  private final Network clientNetwork = network.attach(clientProcess);

  ForwardingFixture() {
    List<BrokerInfo> brokers = new ArrayList<>();
    for (int id = 0; id < BROKER_COUNT; id++) {
      BrokerEndpoint endpoint =
          BrokerEndpoint.newBuilder().setBrokerId(id).setAddress(formatAddress(id)).build();
      brokers.add(
          new BrokerInfo(
              endpoint,
              1,
              1,
              true,
              0,
              BrokerLoad.NONE,
              BrokerMode.ACTIVE,
              DeclaredLosses.NONE,
              List.of()));
      startBroker(id);
    }
    services.forEach(service -> service.setBrokers(brokers));
  }

  static String formatAddress(int brokerId) {
    return "broker" + brokerId + ":7400";
  }

  RawLink connectClient(int brokerId) {
    return connectClient(brokerId, Hello.newBuilder());
  }

  RawLink connectClient(int brokerId, Hello.Builder hello) {
    RawLink link = new RawLink();
    link.hello = hello.setKind(ConnectionKind.CLIENT_FORWARDING).build();
    clientLoop.execute(
        () ->
            link.connection =
                clientNetwork.connect(clientLoop, formatAddress(brokerId), link.hello, link));
    runForMillis(30);
    return link;
  }

  void runOnBroker(int brokerId, Runnable task) {
    services.get(brokerId).getLoop().execute(task);
    runForMillis(30);
  }

  void runForMillis(long durationMillis) {
    scheduler.runFor(durationMillis * 1_000_000);
  }

  /** The other brokers do not know a broker that starts after the constructor. */
  void startBroker(int brokerId) {
    SimulatedProcess process = scheduler.createProcess("broker" + brokerId);
    EventLoop loop = process.createLoop("data");
    Network brokerNetwork = network.attach(process);
    Hello peerHello =
        Hello.newBuilder()
            .setKind(ConnectionKind.PEER_FORWARDING)
            .setSender(BrokerIdentity.newBuilder().setBrokerId(brokerId))
            .build();
    ForwardingService service =
        new ForwardingService(
            loop,
            brokerNetwork,
            new FlushPolicy(),
            peerHello,
            hello ->
                accessControl == null
                    ? acceptChannel(loop, hello)
                    : accessControl.admit(hello, (checked, _) -> acceptChannel(loop, checked)),
            FrameParser.NONE,
            new SharedHeapBudget(),
            /* processId= */ brokerId + 1);
    brokerNetwork.listen(
        formatAddress(brokerId),
        hello ->
            new Network.Accept(
                loop,
                connection ->
                    hello.getKind() == ConnectionKind.PEER_FORWARDING
                        ? service.acceptPeer(hello, connection)
                        : service.acceptClient(hello, new AccountedConnection(connection))));
    processes.add(process);
    services.add(service);
  }

  private Network.Admission acceptChannel(EventLoop loop, Hello hello) {
    return new Network.Accept(loop, connection -> addLeaderEnd(hello, connection));
  }

  private RecordingHandler addLeaderEnd(Hello hello, Connection connection) {
    RecordingHandler handler = new RecordingHandler();
    handler.hello = hello;
    handler.connection = connection;
    leaderEnds.add(handler);
    return handler;
  }
}
