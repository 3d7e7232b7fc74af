package io.rangelog.client.control;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.common.SlowBrokers;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.GroupLimits;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.CallerKey;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.protocol.version.RequestFeatures;
import io.rangelog.protocol.version.VersionFailures;
import io.rangelog.runtime.Backoff;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends control requests to one broker at a time, and retries them until the request timeout. It
 * moves to another broker when its broker closes the connection, is silent or stays unavailable.
 */
public final class ControlClient {
  private static final long LOOKUP_ATTEMPT_TIMEOUT_NANOS = 500_000_000;
  private static final long ADMIN_ATTEMPT_TIMEOUT_NANOS = 2_000_000_000;

  /** A broker that has not finished the handshake by then has probably failed silently. */
  private static final long HANDSHAKE_TIMEOUT_NANOS = 200_000_000;

  /** A replaced link stays open this long, so that a slow response still completes its call. */
  private static final long LINK_LINGER_NANOS = 5_000_000_000L;

  private static final long LINGER_CHECK_INTERVAL_NANOS = 500_000_000;
  private static final long SLOW_REFUSAL_NANOS = 200_000_000;

  /** After this, no broker is likely to have a coordinator, and new connections only add load. */
  private static final long BROKER_SEARCH_NANOS = 2_000_000_000;

  /** During an outage, a link whose broker answers is kept for a quarter of it, up to this. */
  private static final long MAX_OUTAGE_LINK_NANOS = 4_000_000_000L;

  private static final int OUTAGE_DIVISOR = 4;
  private static final int MAX_SLOW_HANDSHAKE_COUNT = 32;
  private static final int UNAVAILABLE_RESPONSES_PER_LINK = 4;

  /** One misconfigured broker must not fail a call that the others would serve. */
  private static final int FINAL_REFUSAL_COUNT = 3;

  /** TLS adds a round trip, and a cold JVM needs several hundred milliseconds for it. */
  private static final int TLS_HANDSHAKE_TIMEOUT_FACTOR = 2;

  private static final Hello HELLO =
      Hello.newBuilder().setKind(ConnectionKind.CLIENT_CONTROL).build();

  private final LoopContext context;
  private final EventLoop loop;
  private final SlowBrokers slowBrokers;
  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private final Set<Link> links = new LinkedHashSet<>();
  private @Nullable Link currentLink;
  private String previousAddress = "";
  private long nextRequestId = 1;
  private int slowHandshakeCount;

  /** The refused handshakes since a link last opened. */
  private int refusalCount;

  /** The time since which calls have waited without any success. */
  private long outageStartNanos;

  private long lastTimeoutNanos;

  private boolean hasConnected;
  private boolean closed;

  public ControlClient(LoopContext context) {
    this.context = context;
    this.loop = context.loop();
    this.slowBrokers = context.brokers().getSlowBrokers();
    this.lastTimeoutNanos = loop.getMonotonicNanos() - 2 * BROKER_SEARCH_NANOS;
  }

  /**
   * Starts a call, and fills in its request ID and, if absent, its idempotency key. Exactly one
   * callback runs later, unless this client is closed first.
   */
  public void sendRequest(
      ControlRequest.Builder request,
      Consumer<ControlResponse> onResponse,
      Consumer<RangelogException> onFailure) {
    sendChange(request, /* guard= */ null, onResponse, onFailure);
  }

  /** Like {@link #sendRequest}. With {@code guard}, the request must be one that needs a ticket. */
  public void sendChange(
      ControlRequest.Builder request,
      @Nullable CallGuard guard,
      Consumer<ControlResponse> onResponse,
      Consumer<RangelogException> onFailure) {
    if (closed) {
      return;
    }
    request.setRequestId(nextRequestId++);
    if (guard != null) {
      request.setIdempotencyKey(guard.getIdempotencyKey()).setTicket(guard.getTicket());
      if (guard.getIdempotencyKey() != 0) {
        request.setCallerKey(guard.getCallerKey());
      } else {
        request.setRevocable(true);
      }
    }
    if (request.getIdempotencyKey() == 0) {
      request.setIdempotencyKey(loop.getRandom().nextLong());
    }
    if (calls.isEmpty() && loop.getMonotonicNanos() - lastTimeoutNanos > BROKER_SEARCH_NANOS) {
      outageStartNanos = loop.getMonotonicNanos();
    }
    Call call = new Call(request.build(), guard, onResponse, onFailure);
    calls.put(request.getRequestId(), call);
    call.startAttempt();
  }

  /** Stops retrying a lookup that {@link #sendRequest} has started. Neither callback runs. */
  public void cancelLookup(ControlRequest.Builder request) {
    Call call = calls.get(request.getRequestId());
    if (call != null) {
      call.finish();
    }
  }

  public void close() {
    closed = true;
    List.copyOf(calls.values()).forEach(Call::finish);
    List.copyOf(links).forEach(Link::close);
  }

  private Link getOrOpenLink() {
    // The link's broker may be the one that failed, or in its rack. A new link's handshake shows
    // that sooner than an attempt's timeout.
    if (currentLink != null
        && currentLink.open
        && !currentLink.isKeptForOutage()
        && (currentLink.suspicionCount != context.brokers().getSuspicionCount()
            || context.brokers().isSuspected(currentLink.address))) {
      currentLink.retire();
    }
    // A link from before the client was bound may lead to another cluster.
    if (currentLink != null && currentLink.clusterId != context.cluster().getClusterId()) {
      currentLink.retire();
    }
    if (currentLink == null) {
      previousAddress = context.brokers().selectAddress(Set.of(previousAddress));
      currentLink = new Link(previousAddress);
      links.add(currentLink);
    }
    return currentLink;
  }

  /** Returns the time that a slow network adds to a handshake and the request that follows it. */
  private long getNetworkDelayNanos() {
    return 2 * context.network().getMinHandshakeNanos() + loop.getTimeoutExtensionNanos();
  }

  private static RangelogException toException(Failure failure) {
    ErrorCode code =
        switch (failure.getCode()) {
          case TOPIC_NOT_FOUND -> ErrorCode.TOPIC_NOT_FOUND;
          case TOPIC_ALREADY_EXISTS -> ErrorCode.TOPIC_ALREADY_EXISTS;
          case INVALID_ARGUMENT -> ErrorCode.INVALID_ARGUMENT;
          case UNSUPPORTED_VERSION -> ErrorCode.UNSUPPORTED_VERSION;
          case UNAUTHENTICATED -> ErrorCode.UNAUTHENTICATED;
          case PERMISSION_DENIED -> ErrorCode.PERMISSION_DENIED;
          case TLS_FAILED -> ErrorCode.TLS_FAILED;
          case INSUFFICIENT_REDUNDANCY -> ErrorCode.INSUFFICIENT_REDUNDANCY;
          case DATA_LOSS_NOT_ACCEPTED -> ErrorCode.DATA_LOSS_NOT_ACCEPTED;
          case ACCEPTANCE_TIMEOUT -> ErrorCode.TIMEOUT;
          case RESOURCE_EXHAUSTED -> ErrorCode.RESOURCE_EXHAUSTED;
          case WRONG_CLUSTER -> ErrorCode.WRONG_CLUSTER;
          case ARCHIVE_DAMAGED -> ErrorCode.ARCHIVE_DAMAGED;
          default -> ErrorCode.INTERNAL;
        };
    return new RangelogException(code, failure.getMessage());
  }

  private final class Call {
    private ControlRequest request;
    private final @Nullable CallGuard guard;
    private final Consumer<ControlResponse> onResponse;
    private final Consumer<RangelogException> onFailure;
    private final Backoff backoff = Backoff.createForRequests(loop);
    private final EventLoop.Timer deadlineTimer;
    private EventLoop.Timer attemptTimer = () -> {};

    /** Carries the current attempt; null during backoff. */
    private @Nullable Link link;

    private final long startNanos = loop.getMonotonicNanos();
    private long attemptStartNanos;

    /** The addresses of the latest attempts, if another cluster refused each of them. */
    private final Set<String> foreignAddresses = new LinkedHashSet<>();

    private int silentAttemptCount;
    private String lastError = "no response";

    /** A broker's reason for the wait, which a later attempt at a dead broker must not hide. */
    private String lastRefusal = "";

    Call(
        ControlRequest request,
        @Nullable CallGuard guard,
        Consumer<ControlResponse> onResponse,
        Consumer<RangelogException> onFailure) {
      this.request = request;
      this.guard = guard;
      this.onResponse = onResponse;
      this.onFailure = onFailure;
      this.deadlineTimer =
          loop.schedule(context.config().requestTimeout().toNanos(), this::failWithTimeout);
    }

    void startAttempt() {
      Link attemptLink = getOrOpenLink();
      link = attemptLink;
      attemptStartNanos = loop.getMonotonicNanos();
      attemptLink.sendRequest(request);
      long timeoutNanos = computeAttemptTimeoutNanos();
      long deadlineNanos = attemptStartNanos + timeoutNanos;
      attemptTimer = loop.schedule(timeoutNanos, () -> checkAttempt(attemptLink, deadlineNanos));
    }

    private void checkAttempt(Link attemptLink, long deadlineNanos) {
      long graceNanos = slowBrokers.computeGraceNanos(attemptLink.address, deadlineNanos);
      if (graceNanos > 0 && links.contains(attemptLink)) {
        attemptTimer = loop.schedule(graceNanos, () -> checkAttempt(attemptLink, deadlineNanos));
        return;
      }
      silentAttemptCount++;
      foreignAddresses.clear();
      lastError = "no response from " + attemptLink.address;
      // A link that this client has closed says nothing about its broker.
      if (links.contains(attemptLink)) {
        context.brokers().markSuspected(attemptLink.address);
      }
      attemptLink.retire();
      startAttempt();
    }

    void recordResponseTime(Link source) {
      if (!request.getGroupRequest().hasWatch()) {
        slowBrokers.addResponse(source.address, link == source ? attemptStartNanos : startNanos);
      }
    }

    void setKeyAnchor(long anchor) {
      if (guard != null) {
        CallerKey callerKey = CallerKey.newBuilder().setAnchor(anchor).build();
        request = request.toBuilder().setCallerKey(callerKey).build();
        guard.setCallerKey(callerKey);
      }
    }

    /** Repeats the request with the ticket that {@code source} has delivered. */
    void useTicket(Link source, long ticket) {
      if (isDeclaration() && link != source) {
        return;
      }
      attemptTimer.cancel();
      setTicket(ticket);
      if (isPinnedToLink()) {
        lastError = "no response from " + source.address;
        source.sendRequest(request);
      } else if (guard == null) {
        startAttempt();
      } else {
        link = null;
        var unused =
            guard
                .checkTicket(ticket)
                .thenAccept(isAllowed -> loop.execute(() -> applyTicketCheck(isAllowed)));
      }
    }

    private void applyTicketCheck(boolean isAllowed) {
      if (!calls.containsKey(request.getRequestId())) {
        return;
      }
      if (isAllowed) {
        startAttempt();
      } else {
        finish();
        onFailure.accept(
            new RangelogException(ErrorCode.CLOSED, "the request's caller has disconnected"));
      }
    }

    /**
     * Returns whether the current attempt must not be repeated. A declaration is handled by the
     * broker that receives it, so no other broker can invalidate its ticket.
     */
    boolean isPinnedToLink() {
      return isDeclaration() && request.getTicket() != 0;
    }

    private boolean isDeclaration() {
      return request.hasDeclareBrokerLost()
          || request.hasRestoreCluster()
          || request.hasAcknowledgeLoss();
    }

    /** The new request ID discards the answers to earlier tickets, which do not cover this one. */
    private void setTicket(long ticket) {
      calls.remove(request.getRequestId());
      request = request.toBuilder().setRequestId(nextRequestId++).setTicket(ticket).build();
      calls.put(request.getRequestId(), this);
    }

    /**
     * Fails or retries the call.
     *
     * @param isTicketConsumed whether no copy of the request can still use its ticket
     */
    void handleFailure(String address, Failure failure, boolean isTicketConsumed) {
      boolean mayApplyLater = request.getTicket() != 0 && !isTicketConsumed;
      if (isFinalFailure(address, failure.getCode()) && !mayApplyLater) {
        finish();
        onFailure.accept(toException(failure));
        return;
      }
      if (isPinnedToLink()) {
        if (mayApplyLater) {
          finish();
          String detail =
              "declare_broker_lost request to %s has an unknown outcome: %s"
                  .formatted(address, failure.getMessage());
          onFailure.accept(new RangelogException(ErrorCode.TIMEOUT, detail));
          return;
        }
        setTicket(0);
      }
      lastError = address + ": " + failure.getMessage();
      link = null;
      attemptTimer.cancel();
      attemptTimer = loop.schedule(backoff.computeNextDelayNanos(), this::startAttempt);
    }

    /** Returns whether the broker has waited for a coordinator that other brokers may reach. */
    boolean isBrokerCutOff() {
      long nowNanos = loop.getMonotonicNanos();
      return nowNanos - attemptStartNanos >= SLOW_REFUSAL_NANOS + getNetworkDelayNanos()
          && nowNanos - startNanos < BROKER_SEARCH_NANOS;
    }

    void finish() {
      calls.remove(request.getRequestId());
      link = null;
      attemptTimer.cancel();
      deadlineTimer.cancel();
    }

    private boolean isFinalFailure(String address, StatusCode code) {
      if (code == StatusCode.WRONG_CLUSTER) {
        foreignAddresses.add(address);
        return context.brokers().hasOnlyAddresses(foreignAddresses);
      }
      foreignAddresses.clear();
      return code != StatusCode.UNAVAILABLE;
    }

    /** The timeout grows, so that retries do not keep an overloaded coordinator overloaded. */
    private long computeAttemptTimeoutNanos() {
      // A heartbeat needs several attempts within a session timeout.
      boolean isLookup =
          request.hasGetRoutes()
              || request.hasLocate()
              || request.hasLocateKey()
              || request.getGroupRequest().hasHeartbeat();
      return (isLookup ? LOOKUP_ATTEMPT_TIMEOUT_NANOS : ADMIN_ATTEMPT_TIMEOUT_NANOS)
              * Math.min(3, 1 + silentAttemptCount / 4)
          + (request.getGroupRequest().hasWatch() ? GroupLimits.MAX_WATCH_TIME.toNanos() : 0)
          + getNetworkDelayNanos();
    }

    private void failWithTimeout() {
      lastTimeoutNanos = loop.getMonotonicNanos();
      finish();
      String detail =
          String.format(
              "%s request did not complete within %d ms; last error: %s",
              request.getBodyCase().name().toLowerCase(Locale.ROOT),
              context.config().requestTimeout().toMillis(),
              lastError.endsWith(lastRefusal)
                  ? lastError
                  : lastError + "; last refusal: " + lastRefusal);
      onFailure.accept(new RangelogException(ErrorCode.TIMEOUT, detail));
    }
  }

  private final class Link implements ConnectionHandler {
    private final String address;
    private final Connection connection;
    private final long startNanos = loop.getMonotonicNanos();
    private final long handshakeDeadlineNanos;

    /** They wait for the handshake, which shows the broker's version. */
    private final List<ControlRequest> unsentRequests = new ArrayList<>();

    private boolean open;
    private boolean retired;
    private int unavailableCount;

    /** The directory's count when the broker last answered. */
    private long suspicionCount;

    /** The cluster that the handshake requires, or that a response has named. */
    private long clusterId = context.cluster().getClusterId();

    Link(String address) {
      this.address = address;
      this.connection = context.network().connect(loop, address, HELLO, this);
      // The timeout grows, so that an overloaded cluster does not receive ever more connections.
      long timeoutNanos = HANDSHAKE_TIMEOUT_NANOS * (1 + slowHandshakeCount / 4);
      int tlsFactor = context.network().usesTls() ? TLS_HANDSHAKE_TIMEOUT_FACTOR : 1;
      handshakeDeadlineNanos = startNanos + tlsFactor * timeoutNanos + getNetworkDelayNanos();
      loop.schedule(handshakeDeadlineNanos - startNanos, this::checkHandshake);
    }

    @Override
    public void onOpen() {
      open = true;
      refusalCount = 0;
      hasConnected = true;
      suspicionCount = context.brokers().getSuspicionCount();
      if (!retired) {
        slowHandshakeCount = 0;
      }
      context.brokers().markReachable(address);
      slowBrokers.addResponse(address, startNanos);
      unsentRequests.forEach(this::sendRequest);
      unsentRequests.clear();
    }

    void sendRequest(ControlRequest request) {
      if (!open) {
        unsentRequests.add(request);
        return;
      }
      Optional<RequestFeatures.Feature> missingFeature =
          RequestFeatures.findNewFeature(
              request, FeatureVersion.fromWireVersion(connection.getWireVersion()));
      if (missingFeature.isPresent()) {
        loop.execute(() -> refuseRequest(request, missingFeature.get()));
      } else {
        connection.send(FrameType.CONTROL_REQUEST, request);
      }
    }

    private void refuseRequest(ControlRequest request, RequestFeatures.Feature feature) {
      Call call = calls.get(request.getRequestId());
      if (call != null && call.link == this) {
        call.handleFailure(
            address,
            VersionFailures.createBrokerTooOld(address, feature),
            /* isTicketConsumed= */ false);
      }
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      switch (type) {
        case HEARTBEAT -> {}
        case CONTROL_RESPONSE -> handleResponse(Messages.parse(ControlResponse.parser(), payload));
        default ->
            throw new MalformedDataException("unexpected " + type + " on a control connection");
      }
    }

    @Override
    public void onClose(Failure failure) {
      context.brokers().markSuspected(address);
      links.remove(this);
      stopNewAttempts();
      if (failure.getCode() == StatusCode.WRONG_CLUSTER) {
        context.brokers().removeForeignAddress(address);
      }
      // Any other cause may be local to this broker.
      boolean keepsCode =
          switch (failure.getCode()) {
            case UNSUPPORTED_VERSION, WRONG_CLUSTER -> true;
            // A client that is at work waits for a free connection instead.
            case RESOURCE_EXHAUSTED -> !hasConnected && ++refusalCount >= FINAL_REFUSAL_COUNT;
            case UNAUTHENTICATED, TLS_FAILED -> ++refusalCount >= FINAL_REFUSAL_COUNT;
            default -> false;
          };
      Failure callFailure =
          keepsCode ? failure : failure.toBuilder().setCode(StatusCode.UNAVAILABLE).build();
      for (Call call : List.copyOf(calls.values())) {
        if (call.link == this) {
          call.handleFailure(address, callFailure, /* isTicketConsumed= */ false);
        }
      }
    }

    /** Every other broker would answer the same, and each new link costs it a handshake. */
    boolean isKeptForOutage() {
      long outageNanos = startNanos - outageStartNanos - BROKER_SEARCH_NANOS;
      return loop.getMonotonicNanos() - startNanos
          < Math.min(outageNanos / OUTAGE_DIVISOR, MAX_OUTAGE_LINK_NANOS);
    }

    void retire() {
      if (!retired) {
        if (!open) {
          context.brokers().markSuspected(address);
        }
        stopNewAttempts();
        long retirementNanos = loop.getMonotonicNanos();
        loop.schedule(LINK_LINGER_NANOS, () -> closeAfterLinger(retirementNanos));
      }
    }

    /**
     * While calls wait, the oldest link may finish its handshake within the request timeout. A
     * network that is slower than {@link #LINK_LINGER_NANOS} would otherwise never be measured.
     */
    private void closeAfterLinger(long retirementNanos) {
      if (!links.contains(this)) {
        return;
      }
      long lingerNanos =
          !open && links.iterator().next() == this
              ? context.config().requestTimeout().toNanos()
              : LINK_LINGER_NANOS + context.network().getMaxUsualHandshakeNanos();
      // No other link can deliver the response to a pinned call.
      boolean hasPinnedCall =
          calls.values().stream().anyMatch(call -> call.link == this && call.isPinnedToLink());
      if (hasPinnedCall
          || (!calls.isEmpty() && loop.getMonotonicNanos() - retirementNanos < lingerNanos)) {
        loop.schedule(LINGER_CHECK_INTERVAL_NANOS, () -> closeAfterLinger(retirementNanos));
      } else {
        close();
      }
    }

    void close() {
      if (links.remove(this)) {
        connection.close();
      }
    }

    private void checkHandshake() {
      if (open || retired || closed) {
        return;
      }
      long graceNanos = slowBrokers.computeGraceNanos(address, handshakeDeadlineNanos);
      if (graceNanos > 0) {
        loop.schedule(graceNanos, this::checkHandshake);
        return;
      }
      slowHandshakeCount = Math.min(slowHandshakeCount + 1, MAX_SLOW_HANDSHAKE_COUNT);
      retire();
      for (Call call : List.copyOf(calls.values())) {
        if (call.link == this) {
          call.lastError = "no response from " + address;
          call.foreignAddresses.clear();
          call.attemptTimer.cancel();
          call.startAttempt();
        }
      }
    }

    private void stopNewAttempts() {
      retired = true;
      if (currentLink == this) {
        currentLink = null;
      }
    }

    private void closeAsForeign() {
      close();
      String message =
          "the broker at %s does not belong to cluster %s"
              .formatted(address, ClusterIds.formatId(context.cluster().getClusterId()));
      onClose(Failure.newBuilder().setCode(StatusCode.WRONG_CLUSTER).setMessage(message).build());
    }

    private void handleResponse(ControlResponse response) {
      if (response.getClusterId() != ClusterIds.NONE) {
        clusterId = response.getClusterId();
        if (!context.cluster().tryBind(clusterId)) {
          closeAsForeign();
          return;
        }
      }
      suspicionCount = context.brokers().getSuspicionCount();
      Call call = calls.get(response.getRequestId());
      if (call == null) {
        return;
      }
      if (!response.hasFailure()) {
        call.recordResponseTime(this);
      }
      if (response.hasKeyAnchor()) {
        call.setKeyAnchor(response.getKeyAnchor());
      }
      if (response.hasNewTicket()) {
        call.useTicket(this, response.getNewTicket());
      } else if (!response.hasFailure()) {
        ControlResponses.checkResponse(call.request, response);
        ControlResponses.listAddresses(response).forEach(context.brokers()::addAddress);
        unavailableCount = 0;
        outageStartNanos = loop.getMonotonicNanos();
        call.finish();
        call.onResponse.accept(response);
      } else if (call.link == this) {
        if (response.getFailure().getCode() == StatusCode.UNAVAILABLE
            && (++unavailableCount >= UNAVAILABLE_RESPONSES_PER_LINK || call.isBrokerCutOff())
            && !isKeptForOutage()) {
          retire();
        }
        call.lastRefusal = response.getFailure().getMessage();
        call.handleFailure(address, response.getFailure(), response.getTicketConsumed());
      }
    }
  }
}
