package io.rangelog.protocol;

import io.rangelog.protocol.proto.TopicSettings;
import java.util.concurrent.TimeUnit;

/** The values of the settings that a topic may lack. */
public final class TopicDefaults {
  private static final long LOCAL_RETENTION_MILLIS = TimeUnit.HOURS.toMillis(24);

  private TopicDefaults() {}

  public static int getKafkaPartitionCount(TopicSettings settings) {
    return settings.hasKafkaPartitionCount() ? settings.getKafkaPartitionCount() : 1;
  }

  public static TopicSettings.Compression getCompression(TopicSettings settings) {
    return settings.hasCompression() ? settings.getCompression() : TopicSettings.Compression.ZSTD;
  }

  public static boolean isCompressed(TopicSettings settings) {
    return getCompression(settings) == TopicSettings.Compression.ZSTD;
  }

  public static long getLocalRetentionMillis(TopicSettings settings) {
    return settings.hasLocalRetentionMillis()
        ? settings.getLocalRetentionMillis()
        : LOCAL_RETENTION_MILLIS;
  }
}
