package io.rangelog.broker.dataplane.producerstate.table;

import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.NO_ROW;

import com.google.protobuf.ByteString;
import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.dataplane.common.TransferClient;
import io.rangelog.broker.proto.ProducerLookupReply;
import io.rangelog.broker.proto.ProducerLookupReply.Answer;
import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.broker.proto.TransferRequest.LookUpProducers;
import io.rangelog.broker.proto.TransferResponse;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.collections.MutableInteger;

/**
 * Asks all other brokers what they know about some producers of a topic. By default, only leaders
 * answer. A leader's table includes every committed record of its intervals (I5), so the union of
 * the answers is complete once those intervals tile the key space.
 */
public final class ProducerLookup {
  /** Of all replies to one lookup together. */
  private static final int MAX_SPAN_COUNT = 1 << 17;

  private static final int MAX_CONCURRENT_COUNT = 4;

  /** Selects a producer's stored sequences in [firstSequence, endSequence). */
  record Query(ProducerId producerId, long firstSequence, long endSequence) {
    static Query fromProto(LookUpProducers.Query query) {
      return new Query(
          new ProducerId(query.getIdHigh(), query.getIdLow()),
          query.getFirstSequence(),
          query.getEndSequence());
    }

    /** Returns whether it asks for the idle time of a scoped row, which costs a table scan. */
    boolean needsScan() {
      return endSequence == 0 && producerId.isScoped();
    }
  }

  /** The union of the answers to one query. */
  static final class Result {
    final SpanSet spans = new SpanSet();

    /** No answer was truncated below this sequence. */
    long endSequence;

    /** Whether every leader answered the query. */
    boolean answered = true;

    /** The shortest idle time on any leader, or the maximum if none knows the producer. */
    long idleNanos = Long.MAX_VALUE;

    /** The longest idle timeout of any broker that answered. */
    long idleTimeoutNanos;

    Result(long endSequence) {
      this.endSequence = endSequence;
    }

    private void addRow(
        ProducerTable table, ProducerId producerId, Query query, int maxSpanCount, long nowNanos) {
      int row = table.findRow(producerId);
      if (row == NO_ROW) {
        return;
      }
      SpanSet rowSpans =
          table
              .getSequenceSets()
              .loadSequences(row)
              .spans
              .copyRange(query.firstSequence(), query.endSequence(), maxSpanCount);
      if (rowSpans.getSpanCount() == maxSpanCount) {
        endSequence = Math.min(endSequence, rowSpans.getEnd());
      }
      spans.addAll(rowSpans);
      idleNanos = Math.min(idleNanos, nowNanos - table.getLastActiveNanos(row));
    }

    private Answer toAnswer() {
      Answer.Builder answer = Answer.newBuilder().setEndSequence(endSequence);
      if (idleNanos != Long.MAX_VALUE) {
        WireWriter writer = new WireWriter();
        spans.write(writer);
        answer
            .setSpans(ByteString.copyFrom(writer.getArray(), 0, writer.getSize()))
            .setIdleNanos(idleNanos);
      }
      return answer.build();
    }
  }

  /**
   * The results of one lookup.
   *
   * @param complete whether the intervals of the leaders that replied tile the key space
   * @param failedRequestCount the brokers that were asked and may be running, but did not reply
   */
  record Response(List<Result> results, boolean complete, int failedRequestCount) {}

  private final EventLoop loop;
  private final TransferClient transferClient;
  private List<BrokerEndpoint> alivePeers = List.of();
  private List<String> peerAddresses = List.of();
  private List<String> downAddresses = List.of();
  private int runningCount;

  public ProducerLookup(EventLoop loop, TransferClient transferClient) {
    this.loop = loop;
    this.transferClient = transferClient;
  }

  /** {@code peers} are all other registered brokers. */
  public void setPeers(List<BrokerInfo> peers) {
    alivePeers = peers.stream().filter(BrokerInfo::alive).map(BrokerInfo::endpoint).toList();
    peerAddresses = listAddresses(peers, BrokerInfo::alive);
    downAddresses =
        listAddresses(
            peers,
            peer ->
                !peer.alive()
                    && peer.mode() != BrokerMode.DECOMMISSIONED
                    && !peer.losses().isLost(peer.diskId()));
  }

  private static List<String> listAddresses(List<BrokerInfo> peers, Predicate<BrokerInfo> filter) {
    return peers.stream().filter(filter).map(peer -> peer.endpoint().getAddress()).toList();
  }

  public List<BrokerEndpoint> getAlivePeers() {
    return alivePeers;
  }

  /** Returns whether another lookup would exceed the bound on the replies in memory. */
  boolean isBusy() {
    return runningCount >= MAX_CONCURRENT_COUNT;
  }

  /**
   * Passes one result per query to {@code callback}, never inline. It passes an empty list if some
   * keys have no leader that replied.
   */
  void lookUpProducers(ProducerState state, List<Query> queries, Consumer<List<Result>> callback) {
    sendQueries(
        state,
        queries,
        /* includeFollowers= */ false,
        response -> callback.accept(response.complete() ? response.results() : List.of()));
  }

  /** Passes the results to {@code callback} even if they are incomplete, and never inline. */
  void sendQueries(
      ProducerState state,
      List<Query> queries,
      boolean includeFollowers,
      Consumer<Response> callback) {
    TransferRequest.Builder request = TransferRequest.newBuilder();
    LookUpProducers.Builder lookup =
        request
            .getLookUpProducersBuilder()
            .setTopicId(state.getTopicId())
            .setIncludeFollowers(includeFollowers)
            .setMaxSpanCount(Math.ceilDiv(MAX_SPAN_COUNT, peerAddresses.size() + 1));
    for (Query query : queries) {
      lookup
          .addQueriesBuilder()
          .setIdHigh(query.producerId().high())
          .setIdLow(query.producerId().low())
          .setFirstSequence(query.firstSequence())
          .setEndSequence(query.endSequence());
    }
    runningCount++;
    TransferResponse localReply =
        TransferResponse.newBuilder()
            .setRequestId(1)
            .setProducerLookup(
                createReply(state, lookup.build(), /* isLocal= */ true, loop.getMonotonicNanos()))
            .build();
    List<TransferResponse> replies = new ArrayList<>(List.of(localReply));
    Consumer<Response> onFinished =
        response -> {
          runningCount--;
          callback.accept(response);
        };
    List<String> remainingAddresses = includeFollowers ? downAddresses : List.of();
    collectReplies(
        peerAddresses,
        request,
        (_, reply) -> replies.add(reply),
        () -> {
          Response response = combineReplies(queries, replies);
          if (response.complete() || remainingAddresses.isEmpty()) {
            onFinished.accept(response);
            return;
          }
          // A broker that gossip takes for down may be storing records behind a partition.
          collectReplies(
              remainingAddresses,
              request,
              (address, reply) -> {
                if (TransferClient.isReply(reply) || !transferClient.isRefusing(address)) {
                  replies.add(reply);
                }
              },
              () -> onFinished.accept(combineReplies(queries, replies)));
        });
  }

  /** Runs {@code onCollected}, never inline, once each request has a reply or has failed. */
  private void collectReplies(
      List<String> addresses,
      TransferRequest.Builder request,
      BiConsumer<String, TransferResponse> onReply,
      Runnable onCollected) {
    if (addresses.isEmpty()) {
      loop.execute(onCollected);
    }
    MutableInteger pendingCount = new MutableInteger(addresses.size());
    for (String address : addresses) {
      transferClient.send(
          address,
          request,
          reply -> {
            onReply.accept(address, reply);
            if (pendingCount.decrementAndGet() == 0) {
              onCollected.run();
            }
          });
    }
  }

  /** Passes those of {@code producerIds} that any other leader is found to know. */
  void findKnownProducers(
      ProducerState state, List<ProducerId> producerIds, Consumer<Set<ProducerId>> callback) {
    List<Query> queries = producerIds.stream().map(id -> new Query(id, 0, 0)).toList();
    // A positive answer counts even if some keys have no leader.
    sendQueries(
        state,
        queries,
        /* includeFollowers= */ false,
        response ->
            callback.accept(
                IntStream.range(0, queries.size())
                    .filter(index -> response.results().get(index).idleNanos != Long.MAX_VALUE)
                    .mapToObj(producerIds::get)
                    .collect(Collectors.toSet())));
  }

  /**
   * An answer also covers the producer's rows in other scopes.
   *
   * @param isLocal whether this broker has sent the request, and so knows the queried rows
   */
  static ProducerLookupReply createReply(
      ProducerState state, LookUpProducers request, boolean isLocal, long nowNanos) {
    IntervalSet ledIntervals = state.getLedIntervals();
    ProducerLookupReply.Builder reply =
        ProducerLookupReply.newBuilder().addAllLedIntervals(ledIntervals.toProto());
    if (ledIntervals.isEmpty() && !request.getIncludeFollowers()) {
      return reply.build();
    }
    reply.setIdleTimeoutNanos(state.getIdleTimeoutNanos());
    List<Query> queries = request.getQueriesList().stream().map(Query::fromProto).toList();
    Map<Long, Long> idleNanosByBits =
        state
            .getTable()
            .findIdleNanosInAllScopes(
                queries.stream().filter(Query::needsScan).map(Query::producerId).toList(),
                nowNanos);
    int remainingCount = Math.min(request.getMaxSpanCount(), MAX_SPAN_COUNT);
    for (int index = 0; index < queries.size() && remainingCount > 0; index++) {
      Query query = queries.get(index);
      Result result = new Result(query.endSequence());
      if (query.needsScan()) {
        result.idleNanos =
            idleNanosByBits.getOrDefault(query.producerId().getUnmaskedBits(), Long.MAX_VALUE);
      }
      List<ProducerId> producerIds = new ArrayList<>(state.listScopedIds(query.producerId()));
      if (!isLocal) {
        producerIds.add(query.producerId());
      }
      for (ProducerId producerId : producerIds) {
        result.addRow(state.getTable(), producerId, query, remainingCount, nowNanos);
      }
      remainingCount -= result.spans.getSpanCount();
      reply.addAnswers(result.toAnswer());
    }
    return reply.build();
  }

  private static Response combineReplies(List<Query> queries, List<TransferResponse> replies) {
    IntervalSet ledIntervals = IntervalSet.EMPTY;
    List<Result> results = queries.stream().map(query -> new Result(query.endSequence())).toList();
    int failedRequestCount = 0;
    for (TransferResponse response : replies) {
      ProducerLookupReply reply = response.getProducerLookup();
      if (!TransferClient.isReply(response)) {
        failedRequestCount++;
      } else if (reply.getLedIntervalsCount() > 0 || reply.getAnswersCount() > 0) {
        ledIntervals = ledIntervals.union(IntervalSet.fromProto(reply.getLedIntervalsList()));
        addAnswers(reply, results);
      }
    }
    return new Response(results, ledIntervals.containsAll(IntervalSet.ALL), failedRequestCount);
  }

  private static void addAnswers(ProducerLookupReply reply, List<Result> results) {
    List<Answer> answers = reply.getAnswersList();
    for (int index = 0; index < results.size(); index++) {
      Result result = results.get(index);
      if (index >= answers.size()) {
        result.answered = false;
        continue;
      }
      Answer answer = answers.get(index);
      result.idleTimeoutNanos = Math.max(result.idleTimeoutNanos, reply.getIdleTimeoutNanos());
      result.endSequence = Math.min(result.endSequence, answer.getEndSequence());
      if (answer.hasIdleNanos()) {
        result.idleNanos = Math.min(result.idleNanos, answer.getIdleNanos());
        result.spans.addAll(SpanSet.read(new WireReader(answer.getSpans().toByteArray())));
      }
    }
  }
}
