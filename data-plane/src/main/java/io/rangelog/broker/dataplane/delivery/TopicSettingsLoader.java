package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.proto.TopicSettings;
import java.util.Optional;
import java.util.function.Consumer;

/** Asks a topic's coordinator for its settings. Any thread may call this. */
public interface TopicSettingsLoader {
  /** Calls {@code callback} once on any thread, with nothing if the request has failed. */
  void loadSettings(long topicId, Consumer<Optional<TopicSettings>> callback);
}
