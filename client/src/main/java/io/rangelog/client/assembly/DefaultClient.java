package io.rangelog.client.assembly;

import com.google.protobuf.ByteString;
import io.rangelog.client.Admin;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Cursor;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.Futures;
import io.rangelog.client.GroupAdmin;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.Producer;
import io.rangelog.client.ProducerOptions;
import io.rangelog.client.RangelogException;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.StartPosition;
import io.rangelog.client.common.GuardedFuture;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.common.PendingCalls;
import io.rangelog.client.consume.ConsumerHandle;
import io.rangelog.client.consume.NameResolver;
import io.rangelog.client.consume.ResolvedStart;
import io.rangelog.client.consume.StartResolver;
import io.rangelog.client.consume.StartTimeCheck;
import io.rangelog.client.control.AdminClient;
import io.rangelog.client.control.BrokerDiscovery;
import io.rangelog.client.control.CallGuard;
import io.rangelog.client.control.ControlClient;
import io.rangelog.client.group.GroupAdminClient;
import io.rangelog.client.group.GroupContext;
import io.rangelog.client.group.GroupJoiner;
import io.rangelog.client.group.GroupMembership;
import io.rangelog.client.group.JoinedWorker;
import io.rangelog.client.group.VisibleGroups;
import io.rangelog.client.lookup.LookupClient;
import io.rangelog.client.outbox.OutboxClient;
import io.rangelog.client.produce.Sender;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.ProducerId;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.netty.ClientLimits;
import io.rangelog.runtime.netty.NettyRuntime;
import io.rangelog.runtime.netty.ProcessNames;
import io.rangelog.runtime.netty.TlsContext;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assembles a client and owns its lifecycle. The first loop runs producers, admin calls and the
 * creation of consumers; consumers then fetch on all loops.
 */
public final class DefaultClient implements GatewayClient, OutboxClient {
  private static final Logger LOG = LoggerFactory.getLogger(DefaultClient.class);

  private record IoLoop(LoopContext context, ControlClient control) {}

  private final List<IoLoop> ioLoops = new ArrayList<>();
  private final IoLoop firstLoop;
  private final PendingCalls calls;
  private final Sender sender;
  private final NameResolver names;
  private final LookupClient lookups;
  private final BrokerDiscovery discovery;
  private final AdminClient admin;
  private final GroupJoiner groupJoiner;
  private final GroupAdminClient groupAdmin;
  private final Runnable stopThreads;
  private final String defaultWorkerName;
  private final Set<ConsumerHandle> consumers = new LinkedHashSet<>();
  private final AtomicBoolean closing = new AtomicBoolean();
  private final CompletableFuture<Void> closeFuture = new GuardedFuture<>();
  private final AtomicInteger consumerCount = new AtomicInteger();
  private boolean stopped;

  public DefaultClient(
      ClientConfig config,
      List<EventLoop> loops,
      Network network,
      Runnable stopThreads,
      String defaultWorkerName) {
    if (loops.isEmpty()) {
      throw new IllegalArgumentException("loops must not be empty");
    }
    for (EventLoop loop : loops) {
      LoopContext context =
          ioLoops.isEmpty()
              ? LoopContext.create(config, loop, network)
              : ioLoops.get(0).context().createForLoop(loop);
      ioLoops.add(new IoLoop(context, new ControlClient(context)));
    }
    this.firstLoop = ioLoops.get(0);
    this.calls = new PendingCalls(loops.get(0));
    this.sender = new Sender(firstLoop.context(), firstLoop.control(), calls);
    this.names = new NameResolver(firstLoop.control(), sender.getBarrierRequester());
    this.lookups =
        new LookupClient(firstLoop.context(), firstLoop.control(), sender.getBarrierRequester());
    this.admin =
        new AdminClient(
            firstLoop.context(), firstLoop.control(), calls, sender::invalidateTopicName);
    GroupContext groupContext =
        new GroupContext(
            firstLoop.context(),
            firstLoop.control(),
            calls,
            sender.getBarrierRequester(),
            this::openConsumer,
            this);
    this.groupJoiner = new GroupJoiner(groupContext);
    this.groupAdmin = new GroupAdminClient(groupContext, admin);
    this.stopThreads = stopThreads;
    this.defaultWorkerName = defaultWorkerName;
    this.discovery = new BrokerDiscovery(firstLoop.context(), firstLoop.control());
    loops.get(0).execute(this::startTimers);
  }

  public static DefaultClient createWithThreads(ClientConfig config, @Nullable TlsContext tls) {
    CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
    NettyRuntime runtime =
        new NettyRuntime(
            "rangelog-client", fatalError::complete, tls, ClientLimits.createDefault());
    List<EventLoop> loops = new ArrayList<>();
    for (int i = 0; i < config.ioThreadCount(); i++) {
      EventLoop loop = runtime.createLoop("io-" + i);
      loop.execute(Futures::markIoThread);
      loops.add(loop);
    }
    DefaultClient client =
        new DefaultClient(
            config, loops, runtime.getNetwork(), runtime::close, ProcessNames.readOwnName());
    var unused = fatalError.thenAccept(client::abortAfterFatalError);
    return client;
  }

  @Override
  public CompletableFuture<Producer> createProducerAsync(String topic, ProducerOptions options) {
    return sender.submitProducerCreation(
        Objects.requireNonNull(topic, "topic"), options.stopOnFailure());
  }

  @Override
  public CompletableFuture<SequencedProducer> createProducerAsync(
      String topic, String producerId, ProducerOptions options) {
    if (producerId.isEmpty()) {
      throw new IllegalArgumentException("producerId must not be empty");
    }
    return sender.submitProducerCreation(
        Objects.requireNonNull(topic, "topic"),
        ProducerId.fromName(producerId),
        ProducerId.parseFirstUseSeconds(producerId),
        options.stopOnFailure());
  }

  @Override
  public CompletableFuture<SequencedProducer> createTemporaryProducerAsync(
      String topic, String name) {
    return sender.submitProducerCreation(
        topic,
        ProducerId.createAutomatic(name),
        /* firstUseSeconds= */ 0,
        /* stopsOnFailure= */ false);
  }

  @Override
  public boolean isThrottled() {
    return sender.isThrottled();
  }

  @Override
  public long getThrottledNanos() {
    return sender.getThrottledNanos();
  }

  @Override
  public boolean hasSheddableRecords() {
    return sender.hasSheddableRecords();
  }

  @Override
  public void shedUnavailableRecords() {
    sender.submitPressure();
  }

  @Override
  public void probeTopic(String topic, Runnable onAvailable) {
    sender.submitTopicProbe(topic, onAvailable);
  }

  @Override
  public CompletableFuture<Consumer> createConsumerAsync(
      String topic, StartPosition start, ConsumerOptions options) {
    Instant until = options.until();
    if (until != null && start instanceof StartPosition.AtTime at && until.isBefore(at.time())) {
      throw new IllegalArgumentException(
          "until is " + until + ", which is before the start time " + at.time());
    }
    return submitResolution(
        topic,
        start,
        options,
        StartResolver::resolveStart,
        (resolved, future) -> startConsumer(resolved, options, future));
  }

  @Override
  public CompletableFuture<Cursor> resolveCursorAsync(String topic, StartPosition start) {
    return resolveCursorAsync(topic, start, ConsumerOptions.createDefault());
  }

  @Override
  public CompletableFuture<Cursor> resolveCursorAsync(
      String topic, StartPosition start, ConsumerOptions options) {
    return submitResolution(
        topic,
        start,
        options,
        StartResolver::resolveStart,
        (resolved, future) -> future.complete(resolved.toCursor()));
  }

  @Override
  public CompletableFuture<Void> confirmTopicAsync(String topic, Cursor cursor) {
    return submitResolution(
        topic,
        StartPosition.after(cursor),
        ConsumerOptions.createDefault(),
        StartResolver::confirmTopic,
        (resolved, future) -> future.complete(null));
  }

  @Override
  public CompletableFuture<Optional<ConsumerRecord>> getLatestAsync(String topic, byte[] key) {
    Objects.requireNonNull(topic, "topic");
    if (key.length > Limits.MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "key has " + key.length + " bytes; the limit is " + Limits.MAX_KEY_BYTES);
    }
    ByteString keyCopy = ByteString.copyFrom(key);
    return calls.submitCall(future -> lookups.startLookup(topic, keyCopy, future));
  }

  @Override
  public CompletableFuture<GroupConsumer> joinGroupAsync(
      List<String> topics, String group, GroupOptions options) {
    Objects.requireNonNull(group, "group");
    List<String> sortedTopics =
        GroupJoiner.sortTopics(topics, Objects.requireNonNull(options, "options"));
    GroupOptions namedOptions =
        options.workerName().isEmpty() ? options.withWorkerName(defaultWorkerName) : options;
    return calls.submitCall(
        future ->
            groupJoiner.joinGroup(
                sortedTopics,
                group,
                namedOptions,
                /* guard= */ null,
                /* previous= */ null,
                worker -> future.complete(worker.consumer()),
                future::completeExceptionally));
  }

  @Override
  public CompletableFuture<JoinedWorker> joinWorkerAsync(
      String topic,
      String group,
      GroupOptions options,
      CallGuard guard,
      @Nullable GroupMembership previous) {
    return calls.submitCall(
        future ->
            groupJoiner.joinGroup(
                List.of(topic),
                group,
                options,
                guard,
                previous,
                future::complete,
                future::completeExceptionally));
  }

  @Override
  public Admin createAdmin(CallGuard guard) {
    return admin.withGuard(guard);
  }

  @Override
  public GroupAdmin createGroupAdmin(CallGuard guard) {
    return groupAdmin.withGuard(guard);
  }

  @Override
  public CompletableFuture<VisibleGroups> listVisibleGroupsAsync() {
    return groupAdmin.listVisibleGroupsAsync();
  }

  @Override
  public Admin getAdmin() {
    return admin;
  }

  @Override
  public GroupAdmin getGroupAdmin() {
    return groupAdmin;
  }

  @Override
  public CompletableFuture<Void> closeAsync() {
    return closeStateMachines().thenRun(stopThreads).copy();
  }

  private void startTimers() {
    sender.start();
    firstLoop.context().ticker().addListener(discovery);
  }

  private CompletableFuture<Void> closeStateMachines() {
    if (!closing.getAndSet(true)) {
      String detail = "the client is closed";
      RangelogException reason = new RangelogException(ErrorCode.CLOSED, detail);
      calls.refuseCalls(reason);
      sender.submitDrain(
          () ->
              groupJoiner.closeWorkers(reason, () -> stopStateMachines(ErrorCode.CLOSED, detail)));
    }
    return closeFuture.copy();
  }

  @Override
  public void close() {
    try {
      Futures.awaitResult(closeStateMachines());
    } catch (RuntimeException e) {
      // This thread is interrupted or may not block, and the threads must still stop.
      var unused = closeAsync();
      throw e;
    }
    stopThreads.run();
  }

  private <T> CompletableFuture<T> submitResolution(
      String topic,
      StartPosition start,
      ConsumerOptions options,
      BiConsumer<StartResolver, NameResolver> resolution,
      BiConsumer<ResolvedStart, CompletableFuture<T>> onResolved) {
    Objects.requireNonNull(topic, "topic");
    Objects.requireNonNull(start, "start");
    return calls.submitCall(
        future ->
            resolution.accept(
                new StartResolver(
                    firstLoop.control(),
                    sender.getBarrierRequester(),
                    topic,
                    start,
                    options,
                    resolved -> onResolved.accept(resolved, future),
                    future::completeExceptionally),
                names));
  }

  private void startConsumer(
      ResolvedStart start, ConsumerOptions options, CompletableFuture<Consumer> future) {
    ConsumerHandle consumer = openConsumer(start, options);
    if (!future.complete(consumer)) {
      consumer.close();
    }
    new StartTimeCheck(firstLoop.control(), sender.getBarrierRequester(), start, consumer)
        .checkKeys();
  }

  /** Any thread may call this. */
  private ConsumerHandle openConsumer(ResolvedStart start, ConsumerOptions options) {
    // The first loop comes last, because it also runs the producers.
    IoLoop ioLoop = ioLoops.get(Math.floorMod(consumerCount.incrementAndGet(), ioLoops.size()));
    ConsumerHandle consumer =
        new ConsumerHandle(
            ioLoop.context(),
            ioLoop.control(),
            start,
            options,
            this::resolveEndPositions,
            this::removeConsumer);
    synchronized (consumers) {
      consumers.add(consumer);
    }
    consumer.startFetching();
    return consumer;
  }

  private CompletableFuture<IntervalMap<Long>> resolveEndPositions(ResolvedStart start) {
    return submitResolution(
        start.topicName(),
        StartPosition.after(start.toCursor()),
        ConsumerOptions.createDefault().withStopAtEnd(true),
        StartResolver::resolveStart,
        (resolved, future) -> future.complete(Objects.requireNonNull(resolved.endPositions())));
  }

  private void removeConsumer(ConsumerHandle consumer) {
    synchronized (consumers) {
      consumers.remove(consumer);
    }
  }

  /** After a broken invariant no answer can be trusted, so every operation fails. */
  @Override
  public void abortAfterFatalError(Throwable error) {
    LOG.error("The client stops because of an unexpected exception on an I/O thread", error);
    closing.set(true);
    firstLoop
        .context()
        .loop()
        .execute(() -> stopStateMachines(ErrorCode.INTERNAL, "the client stopped after " + error));
  }

  private void stopStateMachines(ErrorCode code, String detail) {
    if (stopped) {
      return;
    }
    stopped = true;
    RangelogException reason = new RangelogException(code, detail);
    List<ConsumerHandle> openConsumers;
    synchronized (consumers) {
      openConsumers = List.copyOf(consumers);
    }
    try {
      calls.failCalls(reason);
      groupJoiner.stopWorkers(reason);
      openConsumers.forEach(consumer -> consumer.abort(reason));
      firstLoop.context().ticker().removeListener(discovery);
      names.close();
      lookups.close();
      firstLoop.control().close();
      for (IoLoop ioLoop : ioLoops.subList(1, ioLoops.size())) {
        ioLoop.context().loop().execute(ioLoop.control()::close);
      }
      sender.close(code, detail);
    } finally {
      closeFuture.complete(null);
    }
  }
}
