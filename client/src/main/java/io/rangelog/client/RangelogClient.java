package io.rangelog.client;

import static io.rangelog.client.Futures.awaitResult;

import io.rangelog.client.assembly.DefaultClient;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.netty.TlsContext;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The connections, threads and send buffer that producers and consumers share. Thread-safe; a
 * process normally has one. Methods fail with {@link RangelogException}.
 */
public interface RangelogClient extends AutoCloseable {
  /** Connects with default settings; {@code bootstrap} has the form {@code HOST:PORT[,...]}. */
  static RangelogClient connect(String bootstrap) {
    return connect(ClientConfig.createDefault(bootstrap));
  }

  /** Starts the I/O threads. Brokers are first contacted by the first call that needs them. */
  static RangelogClient connect(ClientConfig config) {
    ClientSecurity security = config.security();
    return connect(config, security.tls() ? TlsContext.createForClient(security.caFile()) : null);
  }

  /**
   * Like {@link #connect(ClientConfig)}, but {@code tls} decides which certificates are trusted.
   */
  static RangelogClient connect(ClientConfig config, @Nullable TlsContext tls) {
    if (config.security().tls() != (tls != null)) {
      throw new IllegalArgumentException("tls must be null exactly if config.security has no TLS");
    }
    return DefaultClient.createWithThreads(config, tls);
  }

  /**
   * Builds a client on one loop, which the caller owns. A simulation uses only the non-blocking
   * methods.
   */
  static RangelogClient create(ClientConfig config, EventLoop loop, Network network) {
    return create(config, List.of(loop), network);
  }

  /**
   * Builds a client on loops that the caller owns and may share between clients. {@link
   * ClientConfig#ioThreadCount} is ignored, and {@code network} decides which certificates are
   * trusted.
   */
  static RangelogClient create(ClientConfig config, List<EventLoop> loops, Network network) {
    return new DefaultClient(config, loops, network, () -> {}, /* defaultWorkerName= */ "");
  }

  /** Creates a producer with a random ID and automatic sequences, for an existing topic. */
  default Producer createProducer(String topic) {
    return awaitResult(createProducerAsync(topic));
  }

  default Producer createProducer(String topic, ProducerOptions options) {
    return awaitResult(createProducerAsync(topic, options));
  }

  /** Creates a producer with a caller-chosen ID. It is a small object without a connection. */
  default SequencedProducer createProducer(String topic, String producerId) {
    return awaitResult(createProducerAsync(topic, producerId));
  }

  default SequencedProducer createProducer(
      String topic, String producerId, ProducerOptions options) {
    return awaitResult(createProducerAsync(topic, producerId, options));
  }

  default CompletableFuture<Producer> createProducerAsync(String topic) {
    return createProducerAsync(topic, ProducerOptions.createDefault());
  }

  CompletableFuture<Producer> createProducerAsync(String topic, ProducerOptions options);

  default CompletableFuture<SequencedProducer> createProducerAsync(
      String topic, String producerId) {
    return createProducerAsync(topic, producerId, ProducerOptions.createDefault());
  }

  CompletableFuture<SequencedProducer> createProducerAsync(
      String topic, String producerId, ProducerOptions options);

  default Consumer createConsumer(String topic, StartPosition start) {
    return createConsumer(topic, start, ConsumerOptions.createDefault());
  }

  /**
   * Creates a consumer, and returns when its start and its optional end are fixed. A cursor of
   * another topic fails here; an expired one fails in a poll.
   */
  default Consumer createConsumer(String topic, StartPosition start, ConsumerOptions options) {
    return awaitResult(createConsumerAsync(topic, start, options));
  }

  CompletableFuture<Consumer> createConsumerAsync(
      String topic, StartPosition start, ConsumerOptions options);

  /** Returns the cursor that {@code start} means now, for example to split it among workers. */
  default Cursor resolveCursor(String topic, StartPosition start) {
    return awaitResult(resolveCursorAsync(topic, start));
  }

  CompletableFuture<Cursor> resolveCursorAsync(String topic, StartPosition start);

  /**
   * Fails unless {@code topic} is still the name of the topic of {@code cursor}. Unlike {@link
   * #resolveCursor}, it needs no metadata quorum once this client has read that topic.
   */
  default void confirmTopic(String topic, Cursor cursor) {
    awaitResult(confirmTopicAsync(topic, cursor));
  }

  CompletableFuture<Void> confirmTopicAsync(String topic, Cursor cursor);

  /**
   * Returns the latest retained record of {@code key}. It is at least as new as any record of that
   * key that was acknowledged before the call. While that cannot be proved, the call waits, and
   * fails with {@link ErrorCode#TIMEOUT} after the request timeout. It fails with {@link
   * ErrorCode#DATA_LOST} if an accepted loss may have taken a newer record.
   */
  default Optional<ConsumerRecord> getLatest(String topic, byte[] key) {
    return awaitResult(getLatestAsync(topic, key));
  }

  CompletableFuture<Optional<ConsumerRecord>> getLatestAsync(String topic, byte[] key);

  default GroupConsumer joinGroup(String topic, String group) {
    return joinGroup(topic, group, GroupOptions.createDefault());
  }

  /** Adds a worker to a consumer group of {@code topic}, and creates the group if necessary. */
  default GroupConsumer joinGroup(String topic, String group, GroupOptions options) {
    return awaitResult(joinGroupAsync(topic, group, options));
  }

  default CompletableFuture<GroupConsumer> joinGroupAsync(
      String topic, String group, GroupOptions options) {
    return joinGroupAsync(List.of(topic), group, options);
  }

  /**
   * Adds a worker to a group that gives each key of all {@code topics} to one worker. All workers
   * must name the same topics, in any order, and have no checkpoint store. The group belongs to the
   * topic whose name sorts first.
   */
  default GroupConsumer joinGroup(List<String> topics, String group, GroupOptions options) {
    return awaitResult(joinGroupAsync(topics, group, options));
  }

  CompletableFuture<GroupConsumer> joinGroupAsync(
      List<String> topics, String group, GroupOptions options);

  Admin getAdmin();

  GroupAdmin getGroupAdmin();

  /**
   * Refuses new calls, waits until all sends have completed (at most the send timeout, which stands
   * still during a quota's pauses), then fails other pending calls and closes all consumers and
   * connections.
   */
  CompletableFuture<Void> closeAsync();

  /**
   * Fails all calls with {@link ErrorCode#INTERNAL}. The owner of the loops of {@link #create}
   * calls this when an exception has escaped one of their tasks.
   */
  void abortAfterFatalError(Throwable error);

  /** The blocking form of {@link #closeAsync}, which also stops the threads of {@link #connect}. */
  @Override
  void close();
}
