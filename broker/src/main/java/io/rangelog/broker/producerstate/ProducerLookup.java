package io.rangelog.broker.producerstate;

import static io.rangelog.broker.producerstate.ProducerRows.NO_ROW;

import com.google.protobuf.ByteString;
import io.rangelog.broker.data.TransferClient;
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
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Asks all other brokers what they know about some producers of a topic. By default, only leaders
 * answer. A leader's table includes every committed record of its intervals (I5), so the union of
 * the answers is complete once those intervals tile the key space.
 */
final class ProducerLookup {
  /** Of all replies to one lookup together. */
  private static final int MAX_SPAN_COUNT = 1 << 17;

  private static final int MAX_CONCURRENT_COUNT = 4;

  /** An empty reply that stands for this broker, so that a lookup without peers completes too. */
  private static final TransferResponse LOCAL_REPLY =
      TransferResponse.newBuilder().setRequestId(1).build();

  /** Selects a producer's stored sequences in [firstSequence, endSequence). */
  record Query(ProducerId producerId, long firstSequence, long endSequence) {}

  /** The union of the answers to one query. */
  static final class Result {
    final SpanSet spans = new SpanSet();

    /** No answer was truncated below this sequence. */
    long endSequence;

    /** Whether every leader answered the query. */
    boolean answered = true;

    /** The shortest idle time on any leader, or the maximum if none knows the producer. */
    long idleNanos = Long.MAX_VALUE;

    Result(long endSequence) {
      this.endSequence = endSequence;
    }
  }

  /**
   * The results of one lookup.
   *
   * @param complete whether the intervals of the leaders that replied tile the key space
   * @param failedRequestCount the brokers that are believed to run, but did not reply
   */
  record Response(List<Result> results, boolean complete, int failedRequestCount) {}

  private final EventLoop loop;
  private final TransferClient transferClient;
  private List<String> peerAddresses = List.of();
  private int runningCount;

  ProducerLookup(EventLoop loop, TransferClient transferClient) {
    this.loop = loop;
    this.transferClient = transferClient;
  }

  void setPeerAddresses(List<String> addresses) {
    peerAddresses = addresses;
  }

  List<String> getPeerAddresses() {
    return peerAddresses;
  }

  /** Returns whether another lookup would exceed the bound on the replies in memory. */
  boolean isBusy() {
    return runningCount >= MAX_CONCURRENT_COUNT;
  }

  /**
   * Passes one result per query to {@code callback}, never inline. It passes an empty list if some
   * keys have no leader that replied.
   *
   * @param localIntervals those that this broker leads
   */
  void lookUpProducers(
      long topicId,
      IntervalSet localIntervals,
      List<Query> queries,
      Consumer<List<Result>> callback) {
    sendQueries(
        topicId,
        localIntervals,
        queries,
        /* includeFollowers= */ false,
        response -> callback.accept(response.complete() ? response.results() : List.of()));
  }

  /** Passes the results to {@code callback} even if they are incomplete, and never inline. */
  void sendQueries(
      long topicId,
      IntervalSet localIntervals,
      List<Query> queries,
      boolean includeFollowers,
      Consumer<Response> callback) {
    TransferRequest.Builder request = TransferRequest.newBuilder();
    LookUpProducers.Builder lookup =
        request
            .getLookUpProducersBuilder()
            .setTopicId(topicId)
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
    List<TransferResponse> replies = new ArrayList<>();
    int replyCount = peerAddresses.size() + 1;
    Consumer<TransferResponse> onReply =
        reply -> {
          replies.add(reply);
          if (replies.size() == replyCount) {
            runningCount--;
            callback.accept(combineReplies(localIntervals, queries, replies));
          }
        };
    loop.execute(() -> onReply.accept(LOCAL_REPLY));
    for (String address : peerAddresses) {
      transferClient.send(address, request, onReply);
    }
  }

  /** Passes those of {@code producerIds} that any other leader is found to know. */
  void findKnownProducers(
      long topicId, List<ProducerId> producerIds, Consumer<Set<ProducerId>> callback) {
    List<Query> queries = producerIds.stream().map(id -> new Query(id, 0, 0)).toList();
    // A positive answer counts even if some keys have no leader.
    lookUpProducers(
        topicId,
        IntervalSet.ALL,
        queries,
        results ->
            callback.accept(
                IntStream.range(0, results.size())
                    .filter(index -> results.get(index).idleNanos != Long.MAX_VALUE)
                    .mapToObj(producerIds::get)
                    .collect(Collectors.toSet())));
  }

  static ProducerLookupReply createReply(
      ProducerState state, LookUpProducers request, long nowNanos) {
    IntervalSet ledIntervals = state.getLedIntervals();
    ProducerLookupReply.Builder reply =
        ProducerLookupReply.newBuilder().addAllLedIntervals(ledIntervals.toProto());
    ProducerTable table = state.getTable();
    int remainingCount =
        ledIntervals.isEmpty() && !request.getIncludeFollowers()
            ? 0
            : Math.min(request.getMaxSpanCount(), MAX_SPAN_COUNT);
    for (int index = 0; index < request.getQueriesCount() && remainingCount > 0; index++) {
      LookUpProducers.Query query = request.getQueries(index);
      Answer.Builder answer = reply.addAnswersBuilder().setEndSequence(query.getEndSequence());
      int row = table.findRow(new ProducerId(query.getIdHigh(), query.getIdLow()));
      if (row == NO_ROW) {
        continue;
      }
      SpanSet spans =
          table
              .getSequenceSets()
              .loadSequences(row)
              .spans
              .copyRange(query.getFirstSequence(), query.getEndSequence(), remainingCount);
      remainingCount -= spans.getSpanCount();
      if (remainingCount == 0) {
        answer.setEndSequence(spans.getEnd());
      }
      WireWriter writer = new WireWriter();
      spans.write(writer);
      answer
          .setSpans(ByteString.copyFrom(writer.getArray(), 0, writer.getSize()))
          .setIdleNanos(nowNanos - table.getLastActiveNanos(row));
    }
    return reply.build();
  }

  private static Response combineReplies(
      IntervalSet localIntervals, List<Query> queries, List<TransferResponse> replies) {
    IntervalSet ledIntervals = localIntervals;
    List<Result> results = queries.stream().map(query -> new Result(query.endSequence())).toList();
    int failedRequestCount = 0;
    for (TransferResponse response : replies) {
      ProducerLookupReply reply = response.getProducerLookup();
      if (!TransferClient.isReply(response)) {
        failedRequestCount++;
      } else if (reply.getLedIntervalsCount() > 0 || reply.getAnswersCount() > 0) {
        ledIntervals = ledIntervals.union(IntervalSet.fromProto(reply.getLedIntervalsList()));
        addAnswers(reply.getAnswersList(), results);
      }
    }
    return new Response(results, ledIntervals.containsAll(IntervalSet.ALL), failedRequestCount);
  }

  private static void addAnswers(List<Answer> answers, List<Result> results) {
    for (int index = 0; index < results.size(); index++) {
      Result result = results.get(index);
      if (index >= answers.size()) {
        result.answered = false;
        continue;
      }
      Answer answer = answers.get(index);
      result.endSequence = Math.min(result.endSequence, answer.getEndSequence());
      if (answer.hasIdleNanos()) {
        result.idleNanos = Math.min(result.idleNanos, answer.getIdleNanos());
        result.spans.addAll(SpanSet.read(new WireReader(answer.getSpans().toByteArray())));
      }
    }
  }
}
