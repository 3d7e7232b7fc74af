package io.rangelog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ClientConfig;
import io.rangelog.runtime.HostAndPort;
import io.rangelog.runtime.MemoryBudgets;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** A listener whose cluster never answers. */
class KafkaServerTest extends ProduceFixture {
  /** The Java client 2.0 sends version 6, and uses a leader's new address only after a close. */
  @Test
  void redirectClosesOnlyTheConnectionOfProduceVersion6() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    InetSocketAddress address;
    try (ServerSocket probe = new ServerSocket(0, 1, loopback)) {
      address = new InetSocketAddress(loopback, probe.getLocalPort());
    }
    try (ServerSocket silentBroker = new ServerSocket(0, 50, loopback);
        KafkaServer server = new KafkaServer(createConfig(address, silentBroker.getLocalPort()));
        Socket socket = new Socket()) {
      server.start();
      socket.connect(address);
      socket.setSoTimeout(30_000);

      for (short version : new short[] {7, 7, 6}) {
        assertThat(sendRequest(socket, version)).containsExactly(Errors.NOT_LEADER_OR_FOLLOWER);
      }

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  private Set<Errors> sendRequest(Socket socket, short version) throws IOException {
    RequestHeader header = new RequestHeader(ApiKeys.PRODUCE, version, "client", 1);
    byte[] request =
        Utils.toArray(
            RequestUtils.serialize(
                header.data(),
                header.headerVersion(),
                createRequest(createBatch(TOPIC, 0, "a")).setAcks((short) -1),
                version));
    DataOutputStream output = new DataOutputStream(socket.getOutputStream());
    output.writeInt(request.length);
    output.write(request);
    DataInputStream input = new DataInputStream(socket.getInputStream());
    ByteBuffer response = ByteBuffer.wrap(input.readNBytes(input.readInt()));
    return AbstractResponse.parseResponse(response, header).errorCounts().keySet();
  }

  private static KafkaServerConfig createConfig(InetSocketAddress address, int brokerPort) {
    String brokerAddress = "127.0.0.1:" + brokerPort;
    return new KafkaServerConfig(
        address,
        /* brokerId= */ 0,
        HostAndPort.parse(brokerAddress),
        /* portOffset= */ 0,
        /* tls= */ null,
        MemoryBudgets.createForSizes(1 << 30, 1 << 30),
        _ -> ClientConfig.createBuilder(brokerAddress));
  }
}
