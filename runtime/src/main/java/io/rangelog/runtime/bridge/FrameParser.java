package io.rangelog.runtime.bridge;

import io.rangelog.protocol.FrameType;
import io.rangelog.runtime.ConnectionHandler;
import org.jspecify.annotations.Nullable;

/**
 * The work on a frame that needs none of its handler's state, such as checksums and key hashes. It
 * runs on the socket's loop. A handler that shares that loop gets no result, and does the work
 * itself.
 */
public interface FrameParser {
  FrameParser NONE = (type, payload) -> null;

  /**
   * Returns the argument of {@link ConnectionHandler#onParsedFrame}, or null to leave the frame to
   * {@link ConnectionHandler#onFrame}, as a {@link io.rangelog.protocol.MalformedDataException}
   * also does. The result must occupy less memory than {@code payload}.
   */
  @Nullable Object parseFrame(FrameType type, byte[] payload);
}
