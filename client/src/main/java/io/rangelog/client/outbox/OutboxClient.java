package io.rangelog.client.outbox;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import java.util.concurrent.CompletableFuture;

/** What each client also implements for outboxes. Its futures complete on its first loop. */
public interface OutboxClient extends RangelogClient {
  /** Returns a cursor of only the keys of {@code options}, so no other key needs a quorum. */
  CompletableFuture<Cursor> resolveCursorAsync(
      String topic, StartPosition start, ConsumerOptions options);
}
