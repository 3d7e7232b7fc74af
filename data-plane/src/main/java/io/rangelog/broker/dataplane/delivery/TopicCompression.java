package io.rangelog.broker.dataplane.delivery;

import io.rangelog.broker.dataplane.common.CompressionAttempts;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.protocol.TopicDefaults;
import io.rangelog.protocol.proto.TopicSettings;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Decides whether one delivery loop compresses the deliveries of one topic. That needs a recent
 * answer of the topic's coordinator that the setting allows it, and attempts that succeed.
 */
final class TopicCompression {
  private static final long REFRESH_INTERVAL_NANOS = 5_000_000_000L;
  private static final long SETTING_EXPIRY_NANOS = 2 * REFRESH_INTERVAL_NANOS;

  /** A nearly idle topic has nothing to gain, and so causes no requests. */
  private static final int MIN_BYTES_PER_REQUEST = 4 << 10;

  private final CompressionAttempts attempts = new CompressionAttempts();
  private final Consumer<Consumer<Optional<TopicSettings>>> settingsLoader;
  private boolean isAllowed;
  private boolean isLoading;
  private long settingAgeNanos = SETTING_EXPIRY_NANOS;
  private long bytesSinceRequest;

  /** {@code settingsLoader} answers once on this loop, with nothing if the request has failed. */
  TopicCompression(Consumer<Consumer<Optional<TopicSettings>>> settingsLoader) {
    this.settingsLoader = settingsLoader;
  }

  boolean isEnabled() {
    return isAllowed && !attempts.isPaused();
  }

  /** Counts a delivery to a session that accepts compression. */
  void addDelivery(int sizeBytes) {
    attempts.addSkippedBytes(sizeBytes);
    bytesSinceRequest += sizeBytes;
    if (!isLoading
        && settingAgeNanos >= REFRESH_INTERVAL_NANOS
        && bytesSinceRequest >= MIN_BYTES_PER_REQUEST) {
      isLoading = true;
      bytesSinceRequest = 0;
      settingsLoader.accept(this::onSettings);
    }
  }

  void addAttempt(int sizeBytes, boolean isCompressed) {
    attempts.addAttempt(sizeBytes, isCompressed);
  }

  void onTick() {
    settingAgeNanos += DataPlaneConfig.TICK_NANOS;
    if (!isLoading && settingAgeNanos >= SETTING_EXPIRY_NANOS) {
      isAllowed = false;
    }
  }

  /** The last answer outlasts a coordinator's failure, which must not triple the sent bytes. */
  private void onSettings(Optional<TopicSettings> settings) {
    isLoading = false;
    settingAgeNanos = 0;
    isAllowed = settings.map(TopicDefaults::isCompressed).orElse(isAllowed);
  }
}
