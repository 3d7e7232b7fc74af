package io.rangelog.client.produce;

import io.rangelog.client.common.LoopContext;
import io.rangelog.client.control.ControlClient;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.proto.BarrierRequest;
import io.rangelog.protocol.proto.BarrierResponse;
import java.util.function.Consumer;

/**
 * Sends barriers on the client's produce connections until a quota pauses one. Later barriers have
 * connections of their own, because they would wait behind the delayed records.
 */
final class BarrierConnections {
  private final ConnectionPool produceConnections;
  private final ConnectionPool ownConnections;
  private final Consumer<BarrierResponse> onResponse;
  private boolean hasQuota;

  BarrierConnections(
      LoopContext context,
      ControlClient control,
      ConnectionPool produceConnections,
      Consumer<BarrierResponse> onResponse) {
    this.produceConnections = produceConnections;
    this.ownConnections = new ConnectionPool(context, control, new ConnectionEvents(), () -> {});
    this.onResponse = onResponse;
  }

  void sendBarrier(String address, BarrierRequest request) {
    // A query of sequences must follow the records that were sent before it.
    ConnectionPool connections =
        hasQuota && !request.hasSequenceQuery() ? ownConnections : produceConnections;
    connections.getOrConnect(address).sendBarrier(request);
  }

  void onQuotaPause() {
    hasQuota = true;
  }

  void onTick(long timeoutClockNanos) {
    if (hasQuota) {
      ownConnections.onTick(timeoutClockNanos);
    }
  }

  void close() {
    ownConnections.close();
  }

  /** These connections carry no record, and each barrier is repeated by its requester. */
  private final class ConnectionEvents implements ClientProduceConnection.Listener {
    @Override
    public void onOpen(ClientProduceConnection connection) {}

    @Override
    public void onOutcome(PendingRecord record, ProduceOutcome outcome) {
      throw new MalformedDataException("outcome " + outcome + " on a connection without records");
    }

    @Override
    public void onOutcomesApplied(ClientProduceConnection connection, long sendNanos) {}

    @Override
    public void onProcessId(ClientProduceConnection connection, long processId) {}

    @Override
    public void onQuotaPause(long pauseNanos) {}

    @Override
    public void onLingerRecommended(long lingerNanos, long nowNanos) {}

    @Override
    public long getLingerNanos() {
      return 0;
    }

    @Override
    public void onBarrierResponse(BarrierResponse response) {
      onResponse.accept(response);
    }

    @Override
    public void onClose(ClientProduceConnection connection, String reason) {
      ownConnections.removeConnection(connection);
    }

    @Override
    public void onPathChange(ClientProduceConnection connection) {
      ownConnections.removeConnection(connection);
    }
  }
}
