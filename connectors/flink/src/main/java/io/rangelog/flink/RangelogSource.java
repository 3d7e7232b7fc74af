package io.rangelog.flink;

import static org.apache.flink.util.Preconditions.checkArgument;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.cursor.TopicCursor;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.apache.flink.api.common.serialization.DeserializationSchema;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.api.java.typeutils.ResultTypeQueryable;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.metrics.MetricGroup;
import org.apache.flink.util.UserCodeClassLoader;
import org.apache.flink.util.function.SerializableSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one topic, in order per key. With checkpoints, each record affects the job's state exactly
 * once, across failures and changes of parallelism.
 */
public final class RangelogSource<T>
    implements Source<T, CursorSplit, List<CursorSplit>>, ResultTypeQueryable<T> {
  private static final long serialVersionUID = 1;

  private final SourceSettings settings;
  private final RecordDeserializer<T> deserializer;
  private final TypeInformation<T> type;

  private RangelogSource(
      SourceSettings settings, RecordDeserializer<T> deserializer, TypeInformation<T> type) {
    this.settings = settings;
    this.deserializer = deserializer;
    this.type = type;
  }

  public static <T> Builder<T> createBuilder(String topic, DeserializationSchema<T> valueSchema) {
    return createBuilder(
        topic, valueSchema.getProducedType(), RecordDeserializer.createForValues(valueSchema));
  }

  public static <T> Builder<T> createBuilder(
      String topic, TypeInformation<T> type, RecordDeserializer<T> deserializer) {
    return new Builder<>(topic, type, deserializer);
  }

  /**
   * Reports even a source with an end as unbounded, which keeps its job out of the runtime mode
   * BATCH. That mode sorts a key's elements by their timestamps, and reorders equal ones.
   */
  @Override
  public Boundedness getBoundedness() {
    return Boundedness.CONTINUOUS_UNBOUNDED;
  }

  @Override
  public SourceReader<T, CursorSplit> createReader(SourceReaderContext context) throws Exception {
    deserializer.open(new DeserializerContext(context));
    return new CursorReader<>(
        settings.connectClient(),
        settings,
        deserializer,
        context.metricGroup().getIOMetricGroup().getNumRecordsInCounter(),
        () ->
            context.sendSourceEventToCoordinator(
                ReaderStartEvent.fromConfiguration(context.getConfiguration())));
  }

  @Override
  public SplitEnumerator<CursorSplit, List<CursorSplit>> createEnumerator(
      SplitEnumeratorContext<CursorSplit> context) {
    return new CursorEnumerator(context, settings, null);
  }

  @Override
  public SplitEnumerator<CursorSplit, List<CursorSplit>> restoreEnumerator(
      SplitEnumeratorContext<CursorSplit> context, List<CursorSplit> unassignedSplits) {
    return new CursorEnumerator(context, settings, unassignedSplits);
  }

  @Override
  public SimpleVersionedSerializer<CursorSplit> getSplitSerializer() {
    return SplitSerializers.SPLIT;
  }

  @Override
  public SimpleVersionedSerializer<List<CursorSplit>> getEnumeratorCheckpointSerializer() {
    return SplitSerializers.SPLIT_LIST;
  }

  @Override
  public TypeInformation<T> getProducedType() {
    return type;
  }

  private record DeserializerContext(SourceReaderContext reader)
      implements DeserializationSchema.InitializationContext {
    @Override
    public MetricGroup getMetricGroup() {
      return reader.metricGroup().addGroup("deserializer");
    }

    @Override
    public UserCodeClassLoader getUserCodeClassLoader() {
      return reader.getUserCodeClassLoader();
    }
  }

  /**
   * The suppliers run in Flink's processes, so a token that one reads stays out of the job graph.
   */
  public static final class Builder<T> {
    private final String topic;
    private final TypeInformation<T> type;
    private final RecordDeserializer<T> deserializer;
    private @Nullable SerializableSupplier<ClientConfig> clientConfig;
    private SerializableSupplier<StartPosition> start = StartPosition::earliest;
    private SerializableSupplier<ConsumerOptions> consumerOptions = ConsumerOptions::createDefault;
    private boolean isBounded;
    private int splitCount = 720;
    private @Nullable Duration watermarkDelay;
    private boolean continuesAfterDataLoss;

    private Builder(String topic, TypeInformation<T> type, RecordDeserializer<T> deserializer) {
      this.topic = topic;
      this.type = type;
      this.deserializer = deserializer;
    }

    /** Connects with the default settings, without TLS. */
    public Builder<T> setBootstrap(String bootstrap) {
      return setClientConfig(() -> ClientConfig.createDefault(bootstrap));
    }

    public Builder<T> setClientConfig(SerializableSupplier<ClientConfig> clientConfig) {
      this.clientConfig = clientConfig;
      return this;
    }

    /** Sets where a job without a checkpoint or savepoint starts. The default is earliest. */
    public Builder<T> setStart(SerializableSupplier<StartPosition> start) {
      this.start = start;
      return this;
    }

    /**
     * Sets each reader's filter, compression and prefetch limit. The options must have no end or
     * key.
     */
    public Builder<T> setConsumerOptions(SerializableSupplier<ConsumerOptions> consumerOptions) {
      ConsumerOptions options = consumerOptions.get();
      checkArgument(
          !options.hasEnd() && options.key() == null,
          "consumerOptions must have no end and no key; use setBounded for an end");
      this.consumerOptions = consumerOptions;
      return this;
    }

    /** Makes the source end after the records that were acknowledged when the job first started. */
    public Builder<T> setBounded(boolean isBounded) {
      this.isBounded = isBounded;
      return this;
    }

    /** Sets the highest parallelism that the job's state can ever use. The default is 720. */
    public Builder<T> setSplitCount(int splitCount) {
      checkArgument(
          splitCount >= 1 && splitCount <= TopicCursor.MAX_SLICE_COUNT,
          "splitCount must be from 1 to %s, but is %s",
          TopicCursor.MAX_SLICE_COUNT,
          splitCount);
      this.splitCount = splitCount;
      return this;
    }

    /**
     * Makes the source emit watermarks, {@code delay} behind the append time up to which it has
     * emitted every record. A record is then late only if its timestamp precedes its append time by
     * more than {@code delay}, also in a replay. It is off by default, because only the job knows
     * how old its timestamps can be. Turn it on for every job that uses event time. See
     * journal/flink-source.md.
     */
    public Builder<T> setWatermarkDelay(Duration delay) {
      checkArgument(!delay.isNegative(), "delay must not be negative, but is %s", delay);
      watermarkDelay = delay;
      return this;
    }

    /**
     * Logs an accepted data loss and reads on. It is off by default, so that a loss fails the job.
     * Turn it on once the job's owner has accepted the gap. See journal/flink-source.md.
     */
    public Builder<T> setContinueAfterDataLoss(boolean continuesAfterDataLoss) {
      this.continuesAfterDataLoss = continuesAfterDataLoss;
      return this;
    }

    public RangelogSource<T> build() {
      if (clientConfig == null) {
        throw new IllegalStateException("call setBootstrap or setClientConfig before build");
      }
      return new RangelogSource<>(
          new SourceSettings(
              UUID.randomUUID(),
              clientConfig,
              topic,
              start,
              consumerOptions,
              isBounded,
              splitCount,
              watermarkDelay,
              continuesAfterDataLoss),
          deserializer,
          type);
    }
  }
}
