package io.rangelog.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.BarrierRequest;
import io.rangelog.protocol.proto.BarrierResponse;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.IntervalPosition;
import io.rangelog.protocol.proto.ProduceRejection;
import io.rangelog.protocol.proto.Redirect;
import io.rangelog.protocol.proto.Subscribe;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.simulated.SimulatedProcess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One raw produce or consume connection, which never retries and records every response. */
final class TestClient implements ConnectionHandler {
  final Map<Long, ProduceOutcome> outcomesBySerial = new HashMap<>();
  final List<ProduceRejection> rejections = new ArrayList<>();
  final List<BarrierResponse> barriers = new ArrayList<>();
  final List<Redirect> redirects = new ArrayList<>();

  /** The delivered values. A record's value is its sequence. */
  final List<Long> values = new ArrayList<>();

  final Connection connection;
  long position;
  long attempt;
  long lowestUnresolvedSequence;
  SpanSet acknowledgedSequences = new SpanSet();
  String producerName = "producer";
  boolean closed;
  private final DataPlaneFixture fixture;
  private long nextSerial;

  private TestClient(DataPlaneFixture fixture, TestDataNode node, ConnectionKind kind) {
    this.fixture = fixture;
    long clientId = fixture.scheduler.splitRandom().nextLong();
    SimulatedProcess process = fixture.scheduler.createProcess("client" + clientId);
    Hello hello = Hello.newBuilder().setKind(kind).setClientId(clientId).build();
    connection =
        fixture
            .network
            .attach(process)
            .connect(process.createLoop("client"), node.getEndpoint().getAddress(), hello, this);
  }

  static TestClient createProducer(DataPlaneFixture fixture, TestDataNode node) {
    return new TestClient(fixture, node, ConnectionKind.CLIENT_PRODUCE);
  }

  static TestClient createConsumer(
      DataPlaneFixture fixture,
      TestDataNode node,
      DataPlaneFixture.TestStream stream,
      HashInterval interval,
      long position) {
    TestClient client = new TestClient(fixture, node, ConnectionKind.CLIENT_CONSUME);
    client.position = position;
    client.connection.send(
        FrameType.SUBSCRIBE,
        Subscribe.newBuilder()
            .setStreamId(stream.streamId)
            .addPositions(
                IntervalPosition.newBuilder().setInterval(interval.toProto()).setPosition(position))
            .build());
    client.connection.send(FrameType.CREDIT, Credit.newBuilder().setSizeBytes(1 << 20).build());
    return client;
  }

  /** Sends one record, and returns its serial number. */
  long send(String key, long sequence) {
    return send(key, sequence, Long.BYTES);
  }

  /** Pads the value to {@code valueBytes}. */
  long send(String key, long sequence, int valueBytes) {
    return sendSection(key, valueBytes, sequence);
  }

  /** Sends one record per sequence, and returns the serial number of the first. */
  long sendSection(String key, int valueBytes, long... sequences) {
    WireWriter request = new WireWriter();
    ProduceRequest.writeHeader(request, DataPlaneFixture.TOPIC_ID, attempt);
    ProducerSummary summary =
        new ProducerSummary(
            ProducerId.fromName(producerName), lowestUnresolvedSequence, acknowledgedSequences);
    ProduceRequest.writeSection(request, summary, sequences.length);
    for (long sequence : sequences) {
      WireWriter record = new WireWriter();
      byte[] value = Arrays.copyOf(new WireWriter().writeLong(sequence).toByteArray(), valueBytes);
      RecordView.write(record, key.getBytes(UTF_8), value, new byte[0]);
      ProduceRequest.writeRecord(request, sequence, record.getArray(), 0, record.getSize());
    }
    connection.send(FrameType.PRODUCE, request);
    nextSerial += sequences.length;
    return nextSerial - sequences.length;
  }

  /** Sends the acknowledged sequences in a section without records. */
  void sendReport() {
    WireWriter request = new WireWriter();
    ProduceRequest.writeHeader(request, DataPlaneFixture.TOPIC_ID, attempt);
    ProduceRequest.writeSection(
        request,
        new ProducerSummary(ProducerId.fromName(producerName), 0, acknowledgedSequences),
        0);
    connection.send(FrameType.PRODUCE, request);
  }

  ProduceOutcome sendAndWait(String key, long sequence) {
    return waitForOutcome(send(key, sequence));
  }

  ProduceOutcome waitForOutcome(long serial) {
    fixture.waitUntil(() -> outcomesBySerial.containsKey(serial));
    return outcomesBySerial.get(serial);
  }

  void sendBarrier() {
    connection.send(
        FrameType.BARRIER_REQUEST,
        BarrierRequest.newBuilder().setTopicId(DataPlaneFixture.TOPIC_ID).build());
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    switch (type) {
      case PRODUCE_ACKNOWLEDGEMENT -> onAcknowledgement(new WireReader(payload));
      case PRODUCE_REJECTION -> rejections.add(Messages.parse(ProduceRejection.parser(), payload));
      case BARRIER_RESPONSE -> barriers.add(Messages.parse(BarrierResponse.parser(), payload));
      case REDIRECT -> redirects.add(Messages.parse(Redirect.parser(), payload));
      case DELIVERY -> onDelivery(new Delivery(payload));
      case HEARTBEAT, ROUTE_HINT -> {}
      default -> throw new AssertionError("unexpected " + type);
    }
  }

  @Override
  public void onClose(Failure failure) {
    closed = true;
  }

  private void onAcknowledgement(WireReader reader) {
    ProduceOutcome outcome = ProduceOutcome.read(reader);
    SpanSet serials = SpanSet.read(reader);
    for (long serial = 0; serial < nextSerial; serial++) {
      if (serials.contains(serial)) {
        outcomesBySerial.put(serial, outcome);
      }
    }
  }

  private void onDelivery(Delivery delivery) {
    position = delivery.getThroughPosition();
    while (delivery.readRecord()) {
      RecordView record = delivery.getRecord();
      values.add(new WireReader(record.getArray(), record.getValueOffset(), Long.BYTES).readLong());
    }
  }
}
