package io.rangelog.broker.dataplane.leader;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.proto.Operation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The replicas of a stream that lack the producer state of an Open. An Open completes with a
 * majority, so this outlasts the operation.
 */
final class StateCopies {
  /** A replica that has prepared a handoff lacks only the rows of its last blocks. */
  private static final long PREPARED_GRACE_NANOS = 2_000_000_000;

  private record PendingOpen(
      Operation operation, Set<Integer> lackingIds, Set<Integer> preparedIds, long startNanos) {}

  private final List<Integer> brokerIds;
  private final Map<Long, PendingOpen> opensById = new LinkedHashMap<>(0);
  private long tickedNanos;

  StateCopies(List<Integer> brokerIds) {
    this.brokerIds = brokerIds;
  }

  void addOpen(Operation operation, Set<Integer> preparedIds) {
    if (operation.getOpen().getStartPosition() > 0) {
      opensById.put(
          operation.getOperationId(),
          new PendingOpen(operation, new TreeSet<>(brokerIds), preparedIds, tickedNanos));
    }
  }

  void onCovered(long operationId, int brokerId) {
    PendingOpen open = opensById.get(operationId);
    if (open != null && open.lackingIds().remove(brokerId) && open.lackingIds().isEmpty()) {
      opensById.remove(operationId);
    }
  }

  void onTick() {
    tickedNanos += DataPlaneConfig.TICK_NANOS;
  }

  List<Operation> listMissingOpens(int brokerId) {
    return opensById.values().stream()
        .filter(open -> open.lackingIds().contains(brokerId))
        .map(PendingOpen::operation)
        .toList();
  }

  List<Integer> listLackingBrokerIds() {
    return opensById.isEmpty() ? List.of() : brokerIds.stream().filter(this::lacksState).toList();
  }

  private boolean lacksState(int brokerId) {
    return opensById.values().stream()
        .anyMatch(
            open ->
                open.lackingIds().contains(brokerId)
                    && (!open.preparedIds().contains(brokerId)
                        || tickedNanos - open.startNanos() > PREPARED_GRACE_NANOS));
  }
}
