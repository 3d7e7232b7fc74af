package io.rangelog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.security.TopicAccess;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.Subscribe;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.SharedConnection;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** The state that a client makes a connection hold is charged to that connection. */
class ConnectionStateTest extends DataPlaneFixture {
  private static final int ITEM_COUNT = 1000;
  private static final long MIN_BYTES_PER_ITEM = 200;

  private long stateBytes;

  private final Connection connection =
      new Connection() {
        @Override
        public void setStateBytes(long sizeBytes) {
          stateBytes = sizeBytes;
        }

        @Override
        public void send(FrameType type, byte[] array, int offset, int length) {}

        @Override
        public int getWireVersion() {
          return WireVersion.CURRENT;
        }

        @Override
        public long getQueuedBytes() {
          return 0;
        }

        @Override
        public void setReadEnabled(boolean enabled) {}

        @Override
        public void close() {}
      };

  @Test
  void subscriptionsOfAllSessionsAreChargedUntilTheirSessionEnds() {
    Subscribe.Builder request =
        Subscribe.newBuilder().setStreamId(openStream(ALL, a, b, c).streamId);
    for (long hash = 0; hash < ITEM_COUNT; hash++) {
      request
          .addPositionsBuilder()
          .setInterval(new HashInterval(hash, hash).toProto())
          .setPosition(hash);
    }
    Hello hello = Hello.newBuilder().setKind(ConnectionKind.CLIENT_CONSUME).build();
    Network.Accept accept =
        (Network.Accept) SharedConnection.admitSessions(hello, a.delivery.admitConsumer(hello));
    long[] chargedBytes = new long[3];

    accept
        .loop()
        .execute(
            () -> {
              ConnectionHandler handler = accept.handlerFactory().apply(connection);
              for (int sessionId = 0; sessionId < 2; sessionId++) {
                handler.onFrame(
                    FrameType.SESSION_SELECT,
                    ByteBuffer.allocate(Long.BYTES).putLong(sessionId).array());
                handler.onFrame(FrameType.SUBSCRIBE, request.build().toByteArray());
                chargedBytes[sessionId] = stateBytes;
              }
              handler.onFrame(FrameType.SESSION_CLOSE, new byte[0]);
              chargedBytes[2] = stateBytes;
            });
    runForMillis(10);

    assertThat(chargedBytes[0]).isGreaterThan(ITEM_COUNT * MIN_BYTES_PER_ITEM);
    assertThat(chargedBytes).containsExactly(chargedBytes[0], 2 * chargedBytes[0], chargedBytes[0]);
  }

  @Test
  void unconfirmedRejectionsAreCharged() {
    Hello hello = Hello.newBuilder().setKind(ConnectionKind.CLIENT_PRODUCE).build();

    a.loop.execute(
        () -> {
          ConnectionHandler handler =
              a.node.acceptConnection(hello, connection, TopicAccess.UNRESTRICTED);
          for (long topicId = 1; topicId <= ITEM_COUNT; topicId++) {
            handler.onFrame(FrameType.PRODUCE, encodeRequest(topicId));
          }
        });
    runForMillis(300);

    assertThat(stateBytes).isGreaterThan(ITEM_COUNT * MIN_BYTES_PER_ITEM);
  }

  private static byte[] encodeRequest(long topicId) {
    WireWriter record = new WireWriter();
    RecordView.write(record, new byte[1], new byte[1], new byte[0]);
    WireWriter request = new WireWriter();
    ProduceRequest.writeHeader(request, topicId, /* attempt= */ 0);
    ProduceRequest.writeSection(
        request, new ProducerSummary(ProducerId.fromName("scanner"), 0, new SpanSet()), 1);
    ProduceRequest.writeRecord(request, 0, record.getArray(), 0, record.getSize());
    return request.toByteArray();
  }
}
