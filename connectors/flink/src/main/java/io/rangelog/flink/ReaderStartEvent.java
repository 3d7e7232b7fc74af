package io.rangelog.flink;

import org.apache.flink.api.connector.source.SourceEvent;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.highavailability.HighAvailabilityServicesUtils;
import org.apache.flink.runtime.jobmanager.HighAvailabilityMode;
import org.jspecify.annotations.Nullable;

/**
 * Requests a reader's splits. Flink shows its configuration to readers, but not to enumerators.
 *
 * @param storageDirectory is the Flink cluster's storage for high availability. It is null if that
 *     is off, in which case a job ends with its JobManager.
 */
record ReaderStartEvent(@Nullable String storageDirectory) implements SourceEvent {
  static ReaderStartEvent fromConfiguration(Configuration config) {
    return new ReaderStartEvent(
        HighAvailabilityMode.isHighAvailabilityModeActivated(config)
            ? HighAvailabilityServicesUtils.getClusterHighAvailableStoragePath(config).toString()
            : null);
  }
}
