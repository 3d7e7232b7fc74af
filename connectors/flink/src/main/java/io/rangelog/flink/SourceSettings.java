package io.rangelog.flink;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.runtime.netty.Transport;
import java.io.Serializable;
import java.time.Duration;
import java.util.UUID;
import org.apache.flink.util.function.SerializableSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What {@link RangelogSource.Builder} collects, and documents.
 *
 * @param instanceId distinguishes the submissions of a job whose ID is fixed
 */
record SourceSettings(
    UUID instanceId,
    SerializableSupplier<ClientConfig> clientConfig,
    String topic,
    SerializableSupplier<StartPosition> start,
    SerializableSupplier<ConsumerOptions> consumerOptions,
    boolean isBounded,
    int splitCount,
    @Nullable Duration watermarkDelay,
    boolean continuesAfterDataLoss)
    implements Serializable {
  /** Flink loads each job's classes again, and can unload them only if nothing refers to them. */
  RangelogClient connectClient() {
    Transport.allowClassUnloading();
    return RangelogClient.connect(clientConfig.get());
  }
}
