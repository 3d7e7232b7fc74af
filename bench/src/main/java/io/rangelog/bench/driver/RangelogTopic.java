package io.rangelog.bench.driver;

import io.rangelog.bench.driver.Driver.Seal;
import io.rangelog.bench.driver.Driver.StartPoint;
import io.rangelog.bench.driver.Driver.TopicCounts;
import io.rangelog.bench.scenario.Event;
import io.rangelog.bench.scenario.KeyHeader;
import io.rangelog.bench.scenario.TopicSpec;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.Header;
import io.rangelog.client.HeaderFilter;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SendException;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicState;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One Rangelog topic. A key slice is two levels of {@link Cursor#split}. */
final class RangelogTopic implements Driver.Topic {
  private final String name;
  private final TopicSpec spec;
  private final List<List<Header>> headersByValueIndex;
  // Keeps the named producers of several generator processes apart.
  private final String producerIdPrefix = "scanner-" + UUID.randomUUID() + "-";
  private final AtomicInteger namedProducerCount = new AtomicInteger();
  private final RangelogClient adminClient;
  private final List<RangelogClient> producerClients;
  private final List<RangelogClient> consumerClients;
  private final ConsumerOptions consumerOptions;
  private final Cursor earliestCursor;

  RangelogTopic(
      String name,
      TopicSpec spec,
      RangelogClient adminClient,
      List<RangelogClient> producerClients,
      List<RangelogClient> consumerClients,
      ConsumerOptions consumerOptions) {
    this.name = name;
    this.spec = spec;
    headersByValueIndex =
        IntStream.range(0, spec.header().getValueCount())
            .mapToObj(KeyHeader::formatValue)
            .map(
                value ->
                    List.of(new Header(KeyHeader.NAME, value.getBytes(StandardCharsets.UTF_8))))
            .toList();
    this.adminClient = adminClient;
    this.producerClients = producerClients;
    this.consumerClients = consumerClients;
    this.consumerOptions = consumerOptions;
    earliestCursor = adminClient.resolveCursor(name, StartPosition.earliest());
  }

  @Override
  public DriverProducer createProducer(int clientIndex) {
    RangelogClient client = producerClients.get(clientIndex);
    if (!spec.hasNamedProducers()) {
      Producer producer = client.createProducer(name);
      return (key, value, callback) ->
          reportOutcome(producer.send(key, value, findHeaders(key)), callback);
    }
    SequencedProducer producer =
        client.createProducer(name, producerIdPrefix + namedProducerCount.getAndIncrement());
    AtomicLong nextSequence = new AtomicLong();
    return (key, value, callback) ->
        reportOutcome(
            producer.send(nextSequence.getAndIncrement(), key, value, findHeaders(key)), callback);
  }

  @Override
  public IntervalSet getKeyHashes(KeySlice slice) {
    return CursorCodec.decode(restrictCursor(earliestCursor, slice).toBytes()).getIntervals();
  }

  @Override
  public DriverConsumer openConsumer(
      int clientIndex, KeySlice slice, StartPoint start, int prefetchBytes) {
    RangelogClient client = consumerClients.get(clientIndex);
    StartPosition position =
        switch (start) {
          case StartPoint.Earliest _ -> restrictStart(client, StartPosition.earliest(), slice);
          case StartPoint.Latest _ -> restrictStart(client, StartPosition.latest(), slice);
          case StartPoint.AtTime(long epochNanos) ->
              restrictStart(client, StartPosition.at(Instant.ofEpochSecond(0, epochNanos)), slice);
          case StartPoint.AfterCursor(String text) -> StartPosition.after(Cursor.parse(text));
        };
    return new RangelogConsumer(
        client.createConsumer(name, position, createOptions(slice, prefetchBytes)));
  }

  @Override
  public DriverConsumer joinGroup(
      int clientIndex, KeySlice slice, Driver.GroupMember member, int prefetchBytes) {
    GroupOptions options =
        GroupOptions.createDefault()
            .withWorkerName(member.workerName())
            .withConsumerOptions(createOptions(slice, prefetchBytes));
    return new RangelogGroupConsumer(
        consumerClients.get(clientIndex).joinGroup(name, member.groupName(), options), member);
  }

  @Override
  public void forceOperations(Event.Operation operation, int count) {
    ForceOperations.Kind kind =
        switch (operation) {
          case SPLIT -> ForceOperations.Kind.SPLIT;
          case MERGE -> ForceOperations.Kind.MERGE;
          case HANDOFF -> ForceOperations.Kind.HANDOFF;
        };
    adminClient.getAdmin().forceOperations(name, kind, count);
  }

  @Override
  public TopicCounts getCounts() {
    TopicState state = adminClient.getAdmin().describeTopic(name, false);
    return new TopicCounts(
        state.getRangeCount(),
        state.getOpenStreamCount(),
        state.getSplitCount(),
        state.getMergeCount(),
        state.getHandoffCount(),
        state.getRecoveryCount());
  }

  @Override
  public List<Seal> listSeals(long afterSealNumber) {
    return adminClient.getAdmin().listSeals(name, afterSealNumber).stream()
        .map(
            seal ->
                new Seal(
                    seal.getSealNumber(),
                    HashInterval.fromProto(seal.getInterval()),
                    seal.getPosition()))
        .toList();
  }

  private ConsumerOptions createOptions(KeySlice slice, int prefetchBytes) {
    ConsumerOptions options = consumerOptions;
    if (!slice.filterValues().isEmpty()) {
      String[] values =
          slice.filterValues().stream().map(KeyHeader::formatValue).toArray(String[]::new);
      options = options.withFilter(HeaderFilter.matchValues(KeyHeader.NAME, values));
    }
    return prefetchBytes == 0 ? options : options.withPrefetchBytes(prefetchBytes);
  }

  private List<Header> findHeaders(byte[] key) {
    return headersByValueIndex.isEmpty()
        ? List.of()
        : headersByValueIndex.get(spec.header().findValueIndex(Hashes.hashKey(key)));
  }

  private static void reportOutcome(CompletableFuture<?> send, DriverProducer.Callback callback) {
    CompletableFuture<?> _ =
        send.whenComplete((_, failure) -> callback.handleOutcome(getOutcome(failure), failure));
  }

  private StartPosition restrictStart(RangelogClient client, StartPosition start, KeySlice slice) {
    return slice.sliceCount() * slice.workerCount() == 1
        ? start
        : StartPosition.after(restrictCursor(client.resolveCursor(name, start), slice));
  }

  private static Cursor restrictCursor(Cursor cursor, KeySlice slice) {
    Cursor serviceCursor = cursor.split(slice.sliceCount()).get(slice.sliceIndex());
    return serviceCursor.split(slice.workerCount()).get(slice.workerIndex());
  }

  private static SendOutcome getOutcome(@Nullable Throwable failure) {
    if (failure == null) {
      return SendOutcome.ACKNOWLEDGED;
    }
    return failure instanceof SendException e && e.getOutcome() == SendException.Outcome.NOT_STORED
        ? SendOutcome.NOT_STORED
        : SendOutcome.UNKNOWN;
  }
}
