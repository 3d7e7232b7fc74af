package io.rangelog.cli.integration;

import io.rangelog.runtime.HostAndPort;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** Stands between Kafka clients and the listener of a single broker, and loses responses. */
final class KafkaProxy implements AutoCloseable {
  private final HostAndPort listener;
  private final IntPredicate isLost;
  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final AtomicInteger produceCount = new AtomicInteger();
  private final AtomicInteger lostCount = new AtomicInteger();
  private final Set<Errors> errors = ConcurrentHashMap.newKeySet();

  /**
   * The connection closes in place of each successful Produce response whose number matches {@code
   * isLost}.
   */
  KafkaProxy(String listenerAddress, IntPredicate isLost) throws IOException {
    this.listener = HostAndPort.parse(listenerAddress);
    this.isLost = isLost;
    Thread.startVirtualThread(this::acceptConnections);
  }

  String getAddress() {
    return "127.0.0.1:" + server.getLocalPort();
  }

  int getLostCount() {
    return lostCount.get();
  }

  /** Returns the codes of all batches in the Produce responses so far. */
  Set<Errors> getErrors() {
    return Set.copyOf(errors);
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = server.accept();
        Thread.startVirtualThread(() -> forwardRequests(client));
      }
    } catch (IOException e) {
      // The proxy is closed.
    }
  }

  private void forwardRequests(Socket client) {
    try (client;
        Socket broker = new Socket(listener.host(), listener.port())) {
      Queue<RequestHeader> headers = new ConcurrentLinkedQueue<>();
      Thread.startVirtualThread(() -> forwardResponses(broker, client, headers));
      while (true) {
        ByteBuffer frame = readFrame(client);
        headers.add(RequestHeader.parse(frame.duplicate()));
        writeFrame(broker, frame);
      }
    } catch (IOException e) {
      // One side has closed its connection, or the broker is down.
    }
  }

  private void forwardResponses(Socket broker, Socket client, Queue<RequestHeader> headers) {
    try (client) {
      while (true) {
        ByteBuffer frame = readFrame(broker);
        RequestHeader request = headers.remove();
        switch (AbstractResponse.parseResponse(frame.duplicate(), request)) {
          case ProduceResponse response -> {
            errors.addAll(response.errorCounts().keySet());
            if (response.errorCounts().keySet().equals(Set.of(Errors.NONE))
                && isLost.test(produceCount.incrementAndGet())) {
              lostCount.incrementAndGet();
              return;
            }
          }
          case MetadataResponse response -> {
            response.data().brokers().forEach(node -> node.setPort(server.getLocalPort()));
            ResponseHeader header = request.toResponseHeader();
            frame =
                RequestUtils.serialize(
                    header.data(), header.headerVersion(), response.data(), request.apiVersion());
          }
          default -> {}
        }
        writeFrame(client, frame);
      }
    } catch (IOException e) {
      // One side has closed its connection.
    }
  }

  static ByteBuffer readFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes);
    return ByteBuffer.wrap(bytes);
  }

  static void writeFrame(Socket socket, ByteBuffer frame) throws IOException {
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(Integer.BYTES + frame.remaining())
                .putInt(frame.remaining())
                .put(frame.duplicate())
                .array());
  }
}
