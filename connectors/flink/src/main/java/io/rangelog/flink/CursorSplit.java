package io.rangelog.flink;

import io.rangelog.client.Cursor;
import org.apache.flink.api.connector.source.SourceSplit;
import org.jspecify.annotations.Nullable;

/**
 * The unread records of a key slice.
 *
 * @param end the end of the whole topic for a bounded source, or null
 */
public record CursorSplit(String splitId, Cursor cursor, @Nullable Cursor end)
    implements SourceSplit {}
