package io.rangelog.client.produce;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.Futures;
import io.rangelog.client.Producer;
import io.rangelog.client.SendException;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.common.GuardedFuture;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.common.PendingCalls;
import io.rangelog.client.common.Ticker;
import io.rangelog.client.control.ControlClient;
import io.rangelog.client.produce.UnresolvedRecords.SendFailure;
import io.rangelog.protocol.Linger;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.proto.BarrierResponse;
import io.rangelog.protocol.proto.SequenceQuery;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The send path of one client: it moves records from the send buffer to their topics, and applies
 * connection events and timeouts. Methods named {@code submit...} are thread-safe; the others run
 * on the loop.
 */
public final class Sender implements Ticker.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Sender.class);

  /** A client is quiet after this many flush intervals without a record. */
  private static final int QUIET_INTERVAL_COUNT = 4;

  private final LoopContext context;
  private final EventLoop loop;
  private final ControlClient control;
  private final PendingCalls calls;
  private final long sendTimeoutNanos;
  private final SendTimeoutClock timeoutClock = new SendTimeoutClock();
  private final SendBuffer buffer;
  private final LingerPolicy lingerPolicy;
  private final UnresolvedRecords unresolvedRecords;
  private final ConnectionPool connections;
  private final TopicRegistry topics;
  private final LeaderProcesses leaderProcesses = new LeaderProcesses(this::forgetSpans);
  private final BarrierConnections barrierConnections;
  private final BarrierRequester barriers;
  private final AvailabilityMonitor availability;
  private final RecordShedder shedder;
  private final CompletableFuture<Void> closeFuture = new GuardedFuture<>();
  private List<PendingRecord> spareRecordList = new ArrayList<>();

  private long producerCount;
  private long lastDispatchNanos;
  private String lastConnectionError = "none";
  private @Nullable Runnable onDrained;

  /** Null while the loop does not poll the buffer. */
  private EventLoop.@Nullable Timer pollTimer;

  public Sender(LoopContext context, ControlClient control, PendingCalls calls) {
    this.context = context;
    this.loop = context.loop();
    this.control = control;
    this.calls = calls;
    this.lingerPolicy = new LingerPolicy(loop.getMonotonicNanos(), loop::getWallClockNanos);
    this.sendTimeoutNanos = context.config().sendTimeout().toNanos();
    this.buffer =
        new SendBuffer(
            context.config().sendBufferBytes(),
            timeoutClock,
            () -> context.loop().execute(this::startPolling));
    UnresolvedRecords records = new UnresolvedRecords(loop, buffer, this::checkDrained);
    ConnectionPool pool =
        new ConnectionPool(context, control, new ConnectionEvents(), this::onLinkFlush);
    this.unresolvedRecords = records;
    this.connections = pool;
    this.topics =
        new TopicRegistry(
            context,
            control,
            (onActive, name, routes) ->
                new TopicSender(context, control, pool, records, onActive, name, routes));
    this.availability = new AvailabilityMonitor(context);
    this.shedder =
        new RecordShedder(availability, timeoutClock, buffer, context.config().sendBufferBytes());
    this.barrierConnections =
        new BarrierConnections(
            context, control, pool, response -> getBarrierRequester().handleResponse(response));
    this.barriers = new BarrierRequester(context, control, barrierConnections);
  }

  public CompletableFuture<Producer> submitProducerCreation(
      String topicName, boolean stopsOnFailure) {
    return submitCreation(
        topicName,
        topic -> {
          ProducerId id = ProducerId.createAutomatic(loop.getRandom());
          return new ProducerHandle.Automatic(
              this,
              new ProducerSendState(
                  topic,
                  id,
                  producerCount++,
                  /* automatic= */ true,
                  /* firstUseSeconds= */ 0,
                  stopsOnFailure));
        });
  }

  public CompletableFuture<SequencedProducer> submitProducerCreation(
      String topicName, ProducerId id, long firstUseSeconds, boolean stopsOnFailure) {
    return submitCreation(
        topicName,
        topic ->
            new ProducerHandle.Sequenced(
                this,
                new ProducerSendState(
                    topic, id, id.low(), /* automatic= */ false, firstUseSeconds, stopsOnFailure)));
  }

  /** Refuses further records, and runs {@code callback} on the loop when all are resolved. */
  public void submitDrain(Runnable callback) {
    buffer.close();
    loop.execute(
        () -> {
          dispatchBufferedRecords();
          onDrained = callback;
          checkDrained();
        });
  }

  /** Returns whether a broker delays this client for its quota. Thread-safe. */
  public boolean isThrottled() {
    return timeoutClock.isStopped();
  }

  /** Returns the total time for which the client was throttled. Thread-safe. */
  public long getThrottledNanos() {
    return timeoutClock.getExcludedNanos();
  }

  /** Returns whether {@link #submitPressure} would free memory. Thread-safe. */
  public boolean hasSheddableRecords() {
    return shedder.hasSheddableRecords();
  }

  public void submitPressure() {
    loop.execute(shedder::startPressure);
  }

  public void submitTopicProbe(String topicName, Runnable onAvailable) {
    var unused =
        submitCreation(
            topicName,
            topic -> {
              availability.probeTopic(topic, onAvailable);
              return topic;
            });
  }

  public BarrierRequester getBarrierRequester() {
    return barriers;
  }

  public void invalidateTopicName(String topicName) {
    topics.invalidateName(topicName);
  }

  /** Fails the unresolved records, and closes the connections. */
  public void close(ErrorCode code, String detail) {
    buffer.close();
    try {
      SendFailure failure = SendFailure.create(code, detail);
      topics.getTopics().forEach(topic -> topic.terminate(failure));
      dispatchBufferedRecords();
      barriers.close();
      barrierConnections.close();
      connections.close();
      context.ticker().removeListener(this);
    } finally {
      closeFuture.complete(null);
    }
  }

  /** Blocks until {@link #close} has resolved every record. Thread-safe. */
  void awaitClose() {
    Futures.awaitResult(closeFuture);
  }

  /** Starts the timeouts. It must be the loop's first task, since a later one may send. */
  public void start() {
    buffer.bindLoopThread();
    context.ticker().addListener(this);
  }

  @Override
  public void onTick() {
    long nowNanos = loop.getMonotonicNanos();
    timeoutClock.onTick(nowNanos);
    connections.onTick(timeoutClock.getNanos(nowNanos));
    barrierConnections.onTick(timeoutClock.getNanos(nowNanos));
    leaderProcesses.onTick(nowNanos);
    failExpiredRecords(nowNanos);
    shedder.onTick(topics.getTopics(), topics.tickTopics(nowNanos), nowNanos);
    unresolvedRecords.failRecordsOfStoppedProducers();
  }

  @Nullable SendException submitRecord(PendingRecord record, boolean mayBlock) {
    return buffer.addRecord(record, mayBlock ? sendTimeoutNanos : 0);
  }

  CompletableFuture<Void> submitFlush(ProducerSendState producer, boolean reportsFailure) {
    GuardedFuture<Void> future = new GuardedFuture<>();
    long epoch = producer.flushes.endEpoch();
    return calls.submitCall(
        future,
        () -> {
          dispatchBufferedRecords();
          producer.addFlush(epoch, unresolvedRecords.getNextSendIndex(), future, reportsFailure);
        });
  }

  CompletableFuture<StoredSequences> submitLookup(
      ProducerSendState producer, long endSequence, long timeoutNanos) {
    SequenceQuery query =
        SequenceQuery.newBuilder()
            .setProducerIdHigh(producer.id.high())
            .setProducerIdLow(producer.id.low())
            .setEndSequence(endSequence)
            .build();
    return calls.submitCall(
        future ->
            new SequenceLookup(barriers, control, producer.topic, query, future)
                .startLookup(timeoutNanos));
  }

  CompletableFuture<Long> submitTimeLookup(TopicSender topic) {
    return calls.submitCall(future -> topic.lookUpSendSeconds(barriers, future::complete));
  }

  private <T> CompletableFuture<T> submitCreation(
      String topicName, Function<TopicSender, T> factory) {
    return calls.submitCall(
        future ->
            topics.resolveTopic(
                topicName,
                topic -> future.complete(factory.apply(topic)),
                future::completeExceptionally));
  }

  /**
   * The first record after a pause is sent at once. While records keep arriving, the loop polls
   * once per flush interval, so batches grow with the rate and senders cause no wake-ups.
   */
  private void startPolling() {
    long idleNanos = loop.getMonotonicNanos() - lastDispatchNanos;
    if (idleNanos > context.config().minFlushInterval().toNanos() * QUIET_INTERVAL_COUNT) {
      // A quiet client's next poll would find nothing, and would cost a wake-up per record.
      dispatchBufferedRecords();
    }
    pollBuffer();
  }

  private void pollBuffer() {
    pollTimer = null;
    if (!buffer.stopPollingIfEmpty()) {
      dispatchBufferedRecords();
      schedulePoll();
    }
  }

  /** A link's flush collects the records like a poll, and so restarts the poll interval. */
  private void onLinkFlush() {
    dispatchBufferedRecords();
    if (pollTimer != null && connections.getPollIntervalNanos() > 0) {
      pollTimer.cancel();
      schedulePoll();
    }
  }

  private void schedulePoll() {
    long intervalNanos =
        Math.max(context.config().minFlushInterval().toNanos(), connections.getPollIntervalNanos());
    long lingerNanos = selectLingerNanos();
    if (lingerNanos > intervalNanos) {
      intervalNanos = Linger.computeDelayNanos(loop.getWallClockNanos(), lingerNanos);
    }
    pollTimer = loop.schedule(intervalNanos, this::pollBuffer);
  }

  private long selectLingerNanos() {
    return context.config().alwaysLinger() ? Linger.MAX_NANOS : lingerPolicy.getLingerNanos();
  }

  private void dispatchBufferedRecords() {
    long nowNanos = loop.getMonotonicNanos();
    lastDispatchNanos = nowNanos;
    long timeoutStartNanos = timeoutClock.getNanos(nowNanos);
    List<PendingRecord> records = buffer.swapRecords(spareRecordList);
    lingerPolicy.onDispatch(records.size(), nowNanos);
    for (PendingRecord record : DispatchOrder.sortRecords(records)) {
      unresolvedRecords.addRecord(record, nowNanos, timeoutStartNanos);
      record.producer.topic.dispatchRecord(record);
    }
    records.clear();
    spareRecordList = records;
    shedder.shedRecords(nowNanos);
    unresolvedRecords.failRecordsOfStoppedProducers();
  }

  private void failExpiredRecords(long nowNanos) {
    if (timeoutClock.isStopped()) {
      return;
    }
    List<PendingRecord> records =
        unresolvedRecords.takeExpiredRecords(timeoutClock.getNanos(nowNanos) - sendTimeoutNanos);
    if (!records.isEmpty()) {
      String detail =
          String.format(
              "the record was not acknowledged within %d ms; last connection error: %s",
              context.config().sendTimeout().toMillis(), lastConnectionError);
      unresolvedRecords.failRecords(records, SendFailure.create(ErrorCode.TIMEOUT, detail));
    }
  }

  private void forgetSpans() {
    topics.getTopics().forEach(TopicSender::onPossibleRestore);
  }

  private void checkDrained() {
    Runnable callback = onDrained;
    if (callback != null && unresolvedRecords.getOldestRecord() == null) {
      onDrained = null;
      callback.run();
    }
  }

  private final class ConnectionEvents implements ClientProduceConnection.Listener {
    @Override
    public void onOpen(ClientProduceConnection connection) {
      context.brokers().markReachable(connection.getAddress());
      connection.listTopics().forEach(TopicSender::onNewConnection);
      connection.listTopics().forEach(TopicSender::requestResume);
    }

    @Override
    public void onProcessId(ClientProduceConnection connection, long processId) {
      leaderProcesses.onProcessId(connection, processId, loop.getMonotonicNanos());
    }

    @Override
    public void onOutcome(PendingRecord record, ProduceOutcome outcome) {
      availability.onCommit();
      record.producer.topic.onAnswer(record);
      unresolvedRecords.applyOutcome(record, outcome);
    }

    @Override
    public void onOutcomesApplied(ClientProduceConnection connection, long sendNanos) {
      leaderProcesses.onAnswer(connection, sendNanos);
      unresolvedRecords.failRecordsOfStoppedProducers();
    }

    @Override
    public void onQuotaPause(long pauseNanos) {
      timeoutClock.addQuotaPause(pauseNanos, loop.getMonotonicNanos());
      barrierConnections.onQuotaPause();
    }

    @Override
    public void onLingerRecommended(long lingerNanos, long nowNanos) {
      lingerPolicy.onRecommendation(lingerNanos, nowNanos);
    }

    @Override
    public long getLingerNanos() {
      return selectLingerNanos();
    }

    @Override
    public void onBarrierResponse(BarrierResponse response) {
      barriers.handleResponse(response);
    }

    @Override
    public void onClose(ClientProduceConnection connection, String reason) {
      String address = connection.getAddress();
      lastConnectionError = address + ": " + reason;
      LOG.debug("Produce connection to {} closed: {}", address, reason);
      if (connection.isPathSuspected()) {
        context.brokers().markSuspected(address);
      } else {
        context.brokers().markDisconnected(address);
      }
      connections.removeFailedConnection(connection);
      leaderProcesses.onClose(connection);
      connection.listTopics().forEach(topic -> topic.onConnectionClose(connection));
    }

    @Override
    public void onPathChange(ClientProduceConnection connection) {
      connections.removeConnection(connection);
      leaderProcesses.onClose(connection);
      connection.listTopics().forEach(topic -> topic.onPathChange(connection));
    }
  }
}
