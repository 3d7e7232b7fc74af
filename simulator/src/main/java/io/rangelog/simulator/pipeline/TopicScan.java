package io.rangelog.simulator.pipeline;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.DataLostException;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.KeySet;
import io.rangelog.client.RangelogException;
import io.rangelog.client.StartPosition;
import io.rangelog.simulator.history.PipelineRecords;
import io.rangelog.simulator.workload.ClientSession;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One read of a pipeline's topic from earliest to the end, across its losses. */
final class TopicScan {
  private final Pipeline pipeline;
  private final ClientSession session;
  private final String topic;
  private final ConsumerOptions options;
  private final List<PipelineRecords.Entry> entries = new ArrayList<>();
  private final List<LossSpan> losses = new ArrayList<>();

  /** Runs at the end, also if the pipeline has failed. */
  private final Consumer<TopicScan> onFinished;

  TopicScan(
      Pipeline pipeline,
      ClientSession session,
      String topic,
      @Nullable KeySet keys,
      Consumer<TopicScan> onFinished) {
    this.pipeline = pipeline;
    this.session = session;
    this.topic = topic;
    this.options = ConsumerOptions.createDefault().withKeys(keys).withStopAtEnd(true);
    this.onFinished = onFinished;
  }

  List<PipelineRecords.Entry> getEntries() {
    return entries;
  }

  List<LossSpan> getLosses() {
    return losses;
  }

  void readFrom(StartPosition start) {
    session.handleResult(
        session.client().createConsumerAsync(topic, start, options),
        this::readRecords,
        failure -> {
          if (ClientSession.hasCode(failure, ErrorCode.TIMEOUT)) {
            readFrom(start);
          } else {
            handleFailure(failure);
          }
        });
  }

  private void readRecords(io.rangelog.client.Consumer consumer) {
    try {
      consumer.pollNow().forEach(record -> entries.add(pipeline.getEntry(record)));
    } catch (DataLostException e) {
      consumer.close();
      losses.add(pipeline.parseLoss(e));
      readFrom(StartPosition.after(e.getResumeCursor()));
      return;
    } catch (RangelogException e) {
      consumer.close();
      handleFailure(e);
      return;
    }
    if (consumer.isAtEnd()) {
      consumer.close();
      onFinished.accept(this);
    } else {
      consumer.notifyWhenReady(() -> session.loop().execute(() -> readRecords(consumer)));
    }
  }

  private void handleFailure(Throwable failure) {
    if (ClientSession.hasCode(failure, ErrorCode.CURSOR_DIVERGED) && pipeline.isLossAccepted()) {
      entries.clear();
      losses.clear();
      readFrom(StartPosition.earliest());
    } else {
      pipeline.fail(failure);
      onFinished.accept(this);
    }
  }
}
