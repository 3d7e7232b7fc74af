package io.rangelog.broker.replica;

import com.google.protobuf.ByteString;
import io.rangelog.broker.proto.StoredStream;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.Storage;

/** The encoding of what a copy stores beside its blocks. */
final class ReplicaMetadata {
  private static final int FORMAT_VERSION = 1;

  private ReplicaMetadata() {}

  static StoredStream createMetadata(StreamDescriptor descriptor) {
    return StoredStream.newBuilder().setFormatVersion(FORMAT_VERSION).setStream(descriptor).build();
  }

  static StoredStream parseMetadata(RecoveredStream stream) {
    StoredStream metadata = Messages.parse(StoredStream.parser(), stream.metadata().toByteArray());
    if (metadata.getFormatVersion() != FORMAT_VERSION) {
      throw new MalformedDataException(
          "stream %016x has unsupported metadata version %d"
              .formatted(stream.streamId(), metadata.getFormatVersion()));
    }
    return metadata;
  }

  /**
   * Writes two messages, which parse as one. The first has the replica list, which is most of the
   * bytes and the same for many streams.
   */
  static void writeMetadata(Storage storage, StoredStream metadata) {
    StoredStream.Builder shared = StoredStream.newBuilder();
    shared.getStreamBuilder().addAllReplicas(metadata.getStream().getReplicasList());
    StoredStream.Builder own = metadata.toBuilder();
    own.getStreamBuilder().clearReplicas();
    ByteString prefix = shared.build().toByteString();
    storage.putStreamMetadata(
        metadata.getStream().getStreamId(),
        prefix.concat(own.build().toByteString()).toByteArray(),
        prefix.size());
  }
}
