package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.PendingOperation;
import org.jspecify.annotations.Nullable;

/**
 * The step of a handoff that one pending operation awaits (docs/design/architecture.md). A handoff
 * has an operation on its target, and for a time one on its source:
 *
 * <pre>
 * Command applied          Source     Target
 * handoff started                     Prepare
 * target prepared          Promise    Seal
 * end position promised    End        Open
 * end marker committed                Open
 * </pre>
 */
public sealed interface HandoffStep {
  /** The target copies producer state. Only in this step can the handoff be dropped. */
  record Prepare(long sourceStreamId) implements HandoffStep {}

  /** The source's leader chooses the end position. */
  record Promise() implements HandoffStep {}

  /** The prepared target waits until the coordinator seals at the promised position. */
  record Seal() implements HandoffStep {}

  /** The source commits its end marker. The seal stands even if it fails before that (I4). */
  record End(long sealedPosition) implements HandoffStep {}

  /** The owner gets the producer state and commits its open marker, as after a recovery. */
  record Open() implements HandoffStep {}

  /** Returns null for a split or merge. */
  static @Nullable HandoffStep findStep(PendingOperation operation) {
    long sealedPosition = operation.getEnd().getSealedPosition();
    return switch (operation.getKindCase()) {
      case PREPARE ->
          operation.getPrepare().getEnding()
              ? new Seal()
              : new Prepare(operation.getPrepare().getSourceStreamId());
      case END -> sealedPosition == 0 ? new Promise() : new End(sealedPosition);
      case OPEN -> new Open();
      case SPLIT_OR_MERGE -> null;
      case KIND_NOT_SET -> throw new IllegalStateException("operation without kind: " + operation);
    };
  }
}
