package io.rangelog.client.consume;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.RelayMode;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.common.RelayLink;
import io.rangelog.client.common.Ticker;
import io.rangelog.protocol.proto.DeliveryStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Moves the live sessions of a consumer with a filter to the relay of its loop. Every session
 * starts directly, and moves only once its channel is open, so no failover waits for a relay.
 *
 * <p>The relay is the less busy one of two of the consumer's own sources. Workers with the same
 * keys thus share few relays, and each source writes to few (journal/delivery-relay.md).
 */
final class RelayRouter {
  private static final int MIN_AUTOMATIC_SOURCE_COUNT = 8;

  /** A faster session fills its packets anyway. It leaves the relay at twice this rate. */
  private static final long MAX_BYTES_PER_SECOND = 2 << 20;

  private static final int TICKS_PER_SECOND = (int) (1_000_000_000 / Ticker.INTERVAL_NANOS);

  // The longest time between two rounds, which doubles after a failure and halves otherwise.
  private static final int MIN_INTERVAL_TICK_COUNT = 2 * TICKS_PER_SECOND;
  private static final int MAX_INTERVAL_TICK_COUNT = 64 * TICKS_PER_SECOND;

  private static final int STATUS_TICK_COUNT = 3;
  private static final int CHOICE_COUNT = 2;

  /** One in this many rounds reviews a working relay, so that a restarted broker gets clients. */
  private static final int ROUNDS_PER_REVIEW = 30;

  private static final int MIN_CLIENT_COUNT_GAIN = 3;

  private record Move(ReplicaConnection session, RelayLink relay, ReplicaProbe probe) {}

  private final LoopContext context;
  private final boolean isEnabled;
  private final SourceTable sources;
  private final ReplicaProbe.Factory probeFactory;
  private final List<ReplicaConnection> relayCandidates = new ArrayList<>();
  private final List<Move> moves = new ArrayList<>();
  private int intervalTickCount = MIN_INTERVAL_TICK_COUNT;

  /** Until the next round's moves, or 0 if none is scheduled. */
  private int remainingTickCount;

  private boolean hasRecentFailure;

  /** The link that this consumer has chosen last. Others on the loop may have different sources. */
  private @Nullable RelayLink ownRelay;

  RelayRouter(
      LoopContext context,
      ConsumerOptions options,
      SourceTable sources,
      ReplicaProbe.Factory probeFactory) {
    this.context = context;
    this.isEnabled =
        !options.filter().matchesAll() && context.config().relayMode() != RelayMode.NEVER;
    this.sources = sources;
    this.probeFactory = probeFactory;
  }

  /** Reopens a session that has lost its relay, and delays the next attempt. */
  void onRelayClose(ReplicaConnection session) {
    hasRecentFailure = true;
    sources.replaceSession(session, /* relay= */ null);
  }

  void onTick() {
    if (!isEnabled) {
      return;
    }
    if (!moves.isEmpty()) {
      moves.forEach(move -> move.probe().onTick());
      moves.stream().filter(move -> move.probe().isFinished()).toList().forEach(this::finishMove);
    } else if (remainingTickCount == 0) {
      if (hasEnoughSources()) {
        scheduleRound();
      }
    } else if (--remainingTickCount == STATUS_TICK_COUNT) {
      requestStatuses();
    } else if (remainingTickCount == 0 && !hasRecentFailure) {
      selectRelay();
      findRelay().ifPresent(this::startMoves);
    }
  }

  void cancelMoves() {
    moves.forEach(move -> move.probe().close());
    moves.clear();
  }

  private boolean hasEnoughSources() {
    return sources.getConnections().size()
        >= (context.config().relayMode() == RelayMode.ALWAYS ? 1 : MIN_AUTOMATIC_SOURCE_COUNT);
  }

  private void scheduleRound() {
    intervalTickCount =
        hasRecentFailure
            ? Math.min(4 * intervalTickCount, MAX_INTERVAL_TICK_COUNT)
            : Math.max(intervalTickCount / 2, MIN_INTERVAL_TICK_COUNT);
    hasRecentFailure = false;
    remainingTickCount =
        context.loop().getRandom().nextInt(intervalTickCount / 4, intervalTickCount);
  }

  private Optional<RelayLink> findRelay() {
    return context.consumeConnections().getRelay().filter(relay -> !relay.isClosed());
  }

  /** Omits a relay that is no longer a source, as after the consumer's return to its rack. */
  private Optional<RelayLink> findSuitableRelay() {
    return findRelay()
        .filter(
            relay ->
                relay != ownRelay
                    || sources.listUsedConnections().stream()
                        .anyMatch(session -> session.getAddress().equals(relay.getAddress())));
  }

  private void requestStatuses() {
    relayCandidates.clear();
    if (findSuitableRelay().isPresent()
        && context.loop().getRandom().nextInt(ROUNDS_PER_REVIEW) > 0) {
      return;
    }
    List<ReplicaConnection> usable =
        new ArrayList<>(
            sources.listUsedConnections().stream().filter(RelayRouter::isRelayable).toList());
    Optional<String> failedAddress =
        context
            .consumeConnections()
            .getRelay()
            .filter(RelayLink::hasFailed)
            .map(RelayLink::getAddress);
    if (usable.size() > 1) {
      usable.removeIf(session -> failedAddress.equals(Optional.of(session.getAddress())));
    }
    while (relayCandidates.size() < CHOICE_COUNT && !usable.isEmpty()) {
      relayCandidates.add(usable.remove(context.loop().getRandom().nextInt(usable.size())));
    }
    relayCandidates.forEach(ReplicaConnection::requestStatus);
  }

  /** A replaced link closes by itself, once its sessions have moved. */
  private void selectRelay() {
    int maxClientCount =
        findSuitableRelay()
            .map(relay -> relay.getRelayClientCount() - MIN_CLIENT_COUNT_GAIN)
            .orElse(Integer.MAX_VALUE - 1);
    relayCandidates.stream()
        .filter(session -> session.isOpen() && getRelayClientCount(session) <= maxClientCount)
        .min(Comparator.comparingInt(RelayRouter::getRelayClientCount))
        .ifPresent(
            session -> {
              ownRelay = new RelayLink(context, session.getAddress());
              context.consumeConnections().setRelay(ownRelay);
            });
  }

  private void startMoves(RelayLink relay) {
    for (ReplicaConnection session : List.copyOf(sources.getConnections())) {
      if (session.getRelay() != relay && isRelayable(session)) {
        ReplicaProbe probe =
            probeFactory.startProbe(
                session.getAddress(), relay, Map.of(), ReplicaProbe.Scope.HANDSHAKE);
        moves.add(new Move(session, relay, probe));
      } else if (session.getRelay() != null
          && session.getPathMeter().getSessionBytesPerSecond() > 2 * MAX_BYTES_PER_SECOND) {
        sources.replaceSession(session, /* relay= */ null);
      }
    }
  }

  private void finishMove(Move move) {
    moves.remove(move);
    hasRecentFailure |= move.probe().hasFailed();
    if (!move.probe().hasFailed()
        && isRelayable(move.session())
        && sources.getConnections().contains(move.session())) {
      sources.replaceSession(move.session(), move.relay());
    }
    // Closing it last keeps the channel open.
    move.probe().close();
  }

  private static boolean isRelayable(ReplicaConnection session) {
    return session.supportsStatus()
        && !session.getLagMeter().isLagging()
        && !session.getPathMeter().isSlow()
        && session.getPathMeter().getSessionBytesPerSecond() <= MAX_BYTES_PER_SECOND;
  }

  /** A broker that has not answered is no candidate. */
  private static int getRelayClientCount(ReplicaConnection session) {
    return session.getStatus().map(DeliveryStatus::getRelayClientCount).orElse(Integer.MAX_VALUE);
  }
}
