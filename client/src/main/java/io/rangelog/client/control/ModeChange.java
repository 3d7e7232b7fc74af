package io.rangelog.client.control;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.protocol.proto.SetBrokerMode;
import io.rangelog.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Sets a broker's mode, and waits until every shard knows it and has moved the broker's roles. The
 * cluster moves them by itself, so the wait holds no state that a repeated call would lack.
 */
final class ModeChange {
  private static final long MIN_POLL_DELAY_NANOS = 100_000_000;
  private static final long MAX_POLL_DELAY_NANOS = 2_000_000_000;

  /** Each poll scans all metadata, so the delay grows to this fraction of the time waited. */
  private static final int POLL_DELAY_DIVISOR = 10;

  private static final int REGISTRY_SHARD = -1;

  private final EventLoop loop;
  private final ControlClient control;
  private final int brokerId;
  private final Consumer<Health> onProgress;
  private final CompletableFuture<Void> future;
  private final long startNanos;

  ModeChange(
      EventLoop loop,
      ControlClient control,
      int brokerId,
      Consumer<Health> onProgress,
      CompletableFuture<Void> future) {
    this.loop = loop;
    this.control = control;
    this.brokerId = brokerId;
    this.onProgress = onProgress;
    this.future = future;
    this.startNanos = loop.getMonotonicNanos();
  }

  static ControlRequest.Builder createModeRequest(int brokerId, BrokerMode mode) {
    return ControlRequest.newBuilder()
        .setSetBrokerMode(SetBrokerMode.newBuilder().setBrokerId(brokerId).setMode(mode));
  }

  static ControlRequest.Builder createHealthRequest(List<Integer> brokerIds) {
    return ControlRequest.newBuilder()
        .setGetHealth(GetHealth.newBuilder().addAllBrokerIds(brokerIds));
  }

  void drainBroker() {
    setMode(BrokerMode.DRAINED);
  }

  /** A copy on a dead broker cannot be replaced if it may be the only one. */
  void decommissionBroker() {
    sendRequest(
        createHealthRequest(List.of()),
        response -> {
          for (Finding finding : response.getHealth().getFindingsList()) {
            if (Findings.isUnavailable(finding)
                && finding.getMissingBrokerIdsList().contains(brokerId)) {
              fail(
                  ErrorCode.INSUFFICIENT_REDUNDANCY,
                  String.format(
                      "cannot decommission broker %d: %s in shard %d, topic '%s', until one of the brokers %s returns",
                      brokerId,
                      finding.getKind(),
                      finding.getShard(),
                      finding.getTopicName(),
                      finding.getMissingBrokerIdsList()));
              return;
            }
          }
          setMode(BrokerMode.DECOMMISSIONING);
        });
  }

  private void setMode(BrokerMode mode) {
    sendRequest(createModeRequest(brokerId, mode), response -> pollRoles(response.getBrokerMode()));
  }

  private void pollRoles(BrokerMode mode) {
    sendRequest(
        createHealthRequest(List.of(brokerId)), response -> onHealth(mode, response.getHealth()));
  }

  private void onHealth(BrokerMode mode, Health health) {
    onProgress.accept(health);
    boolean isDone =
        health.getFindingsList().stream().allMatch(finding -> finding.getError().isEmpty());
    for (Health.Shard shard : health.getShardsList()) {
      boolean knowsMode = shard.getRoles().getModeValue() >= mode.getNumber();
      if (!knowsMode && shard.getShard() == REGISTRY_SHARD) {
        fail(
            ErrorCode.INVALID_ARGUMENT,
            String.format(
                "another call changed the mode of broker %d from %s to %s",
                brokerId, mode, shard.getRoles().getMode()));
        return;
      }
      isDone &= knowsMode && !hasRoles(mode, shard.getRoles());
    }
    if (!isDone) {
      long delayNanos = (loop.getMonotonicNanos() - startNanos) / POLL_DELAY_DIVISOR;
      loop.schedule(
          Math.max(MIN_POLL_DELAY_NANOS, Math.min(delayNanos, MAX_POLL_DELAY_NANOS)),
          () -> pollRoles(mode));
    } else if (mode == BrokerMode.DECOMMISSIONING) {
      // Until every shard knows the final mode, a fault could put a new stream on the broker.
      setMode(BrokerMode.DECOMMISSIONED);
    } else {
      future.complete(null);
    }
  }

  private static boolean hasRoles(BrokerMode mode, Health.Roles roles) {
    if (mode == BrokerMode.DRAINED) {
      return roles.getLedStreamCount() > 0
          || roles.getMovableFollowerCount() > 0
          || roles.getMovableRaftLeader();
    }
    return roles.getLedStreamCount() > 0
        || roles.getFollowedStreamCount() > 0
        || roles.getClosedStreamCount() > 0
        || roles.getProducerStateSourceCount() > 0
        || roles.getRaftMember();
  }

  private void sendRequest(ControlRequest.Builder request, Consumer<ControlResponse> onResponse) {
    if (!future.isDone()) {
      control.sendRequest(request, onResponse, future::completeExceptionally);
    }
  }

  private void fail(ErrorCode code, String detail) {
    future.completeExceptionally(new RangelogException(code, detail));
  }
}
