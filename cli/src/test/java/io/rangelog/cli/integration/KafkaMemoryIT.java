package io.rangelog.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.runtime.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Fills all budgets of the Kafka listener together, in a broker with a small heap. */
@EnabledOnOs(value = OS.LINUX, disabledReason = "It connects from several loopback addresses.")
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaMemoryIT {
  private static final short VERSION = 8;

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path directory;
  private final List<Socket> stalledSockets = new ArrayList<>();

  @AfterEach
  void killCluster() throws IOException {
    cluster.killBrokers();
  }

  @Test
  void validRequestsWaitBesideStalledClients() throws Exception {
    cluster.startCluster(
        directory,
        1,
        "--kafka",
        "--set=warm-up=0s",
        "--jvm-option=-Xmx512m",
        "--jvm-option=-XX:ActiveProcessorCount=32");
    for (int index = 0; index < 10; index++) {
      cluster.runCommand("topic create topic-" + index + " --kafka-partitions 4096");
    }
    ProduceRequestData expandingRequest = createProduceRequest();
    addBatch(
        expandingRequest,
        "topic-0",
        MemoryRecords.withRecords(
            Compression.gzip().build(),
            Collections.nCopies(12, new SimpleRecord(new byte[1_000_000]))
                .toArray(SimpleRecord[]::new)));
    List<Callable<AbstractResponse>> calls = new ArrayList<>();
    calls.addAll(Collections.nCopies(32, () -> sendRequest(expandingRequest)));
    calls.addAll(
        Collections.nCopies(100, () -> sendRequest(new MetadataRequestData().setTopics(null))));

    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        startStalledUploads();
        startUnreadResponses(executor);
        for (Future<AbstractResponse> response : executor.invokeAll(calls)) {
          assertThat(response.get().errorCounts()).containsOnlyKeys(Errors.NONE);
        }
      } finally {
        for (Socket socket : stalledSockets) {
          socket.close();
        }
      }
    }
  }

  private void startStalledUploads() throws IOException {
    for (int index = 0; index < 60; index++) {
      stalledSockets.add(openSocket("127.0.0.2"));
      stalledSockets
          .getLast()
          .getOutputStream()
          .write(ByteBuffer.allocate(Integer.BYTES).putInt((8 << 20) >> (index / 6)).array());
    }
  }

  /** Each response repeats 2 MB of invalid topic names. */
  private void startUnreadResponses(ExecutorService executor) throws IOException {
    ProduceRequestData request = createProduceRequest();
    for (int index = 0; index < 64; index++) {
      addBatch(request, index + "x".repeat(32_000), MemoryRecords.EMPTY);
    }
    ByteBuffer frame = encodeRequest(request);
    for (int index = 0; index < 8; index++) {
      Socket socket = openSocket("127.0.0.3");
      stalledSockets.add(socket);
      var _ =
          executor.submit(
              () -> {
                for (int count = 0; count < 64; count++) {
                  KafkaProxy.writeFrame(socket, frame);
                }
                return null;
              });
    }
  }

  private AbstractResponse sendRequest(ApiMessage body) throws IOException {
    try (Socket socket = openSocket("127.0.0.1")) {
      KafkaProxy.writeFrame(socket, encodeRequest(body));
      return AbstractResponse.parseResponse(KafkaProxy.readFrame(socket), createHeader(body));
    }
  }

  private Socket openSocket(String localHost) throws IOException {
    HostAndPort listener =
        HostAndPort.parse(Files.readString(directory.resolve("kafka-bootstrap")).strip());
    return new Socket(listener.host(), listener.port(), InetAddress.getByName(localHost), 0);
  }

  private static ProduceRequestData createProduceRequest() {
    return new ProduceRequestData().setAcks((short) -1).setTimeoutMs(Integer.MAX_VALUE);
  }

  private static void addBatch(ProduceRequestData request, String topic, MemoryRecords records) {
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(topic)
                .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
  }

  private static RequestHeader createHeader(ApiMessage body) {
    return new RequestHeader(ApiKeys.forId(body.apiKey()), VERSION, "test", 1);
  }

  private static ByteBuffer encodeRequest(ApiMessage body) {
    RequestHeader header = createHeader(body);
    return RequestUtils.serialize(header.data(), header.headerVersion(), body, VERSION);
  }
}
