package io.rangelog.client.forwarding;

import io.rangelog.client.common.LoopContext;
import io.rangelog.client.common.TimeoutBackoff;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ChannelOpen;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects the path of each successive produce connection to one leader. The preferred path is the
 * leader's ingress group, or direct if there is no group or the client fills its own packets. After
 * a failure, the next connection takes another path:
 *
 * <pre>
 * INGRESS  -- the channel failed ------------------> DIRECT
 * INGRESS  -- the link and its standby failed -----> FALLBACK
 * DIRECT   -- no handshake, or silence ------------> FALLBACK
 * FALLBACK -- the channel or its link failed ------> DIRECT
 * any      -- another cause -----------------------> the preferred path
 * </pre>
 *
 * <p>While the {@link TimeoutBackoff} is active, the preferred path is direct, because the timeouts
 * of a link are shared and do not grow.
 *
 * <p>A working connection leaves its path only after a probe has opened on the preferred one, or on
 * one that the {@link SlowPathDetector} finds clearly faster.
 */
public final class LeaderPath {
  private static final int REVIEW_TICK_COUNT = 8;
  private static final int EXPIRY_TICK_COUNT = 60 * REVIEW_TICK_COUNT;

  /** An older failure says nothing about the path to a leader that has since returned. */
  private static final int FAILURE_EXPIRY_TICK_COUNT = 10 * REVIEW_TICK_COUNT;

  /** Per review of 1 s. This fills 8 KiB in a flush interval of 8 ms. */
  private static final long FULL_BATCH_BYTES = 1 << 20;

  /** The gap to {@link #FULL_BATCH_BYTES} keeps a varying rate from changing the path often. */
  private static final long SMALL_BATCH_BYTES = FULL_BATCH_BYTES / 4;

  private enum Kind {
    INGRESS,
    DIRECT,
    FALLBACK
  }

  /** The handler of a produce connection. */
  public interface Handler extends ConnectionHandler {
    boolean isOpen();

    /** Returns the size of the records that are queued or unanswered. */
    long getBacklogBytes();

    boolean hasUnsentRecords();

    long getAcknowledgementDelayNanos();

    /** Asks for the connection's close, so that the next one takes another path. */
    void requestPathChange();
  }

  private final LoopContext context;
  private final LeaderPaths paths;
  private final String address;
  private final ForwarderSearch search;
  private final Set<String> triedForwarderAddresses = new HashSet<>();

  private final TimeoutBackoff backoff = new TimeoutBackoff();
  private final SlowPathDetector slowPath = new SlowPathDetector();

  // The current connection. The link is null if it is direct.
  private @Nullable Handler handler;
  private @Nullable ForwarderLink link;
  private Kind kind = Kind.DIRECT;
  private boolean hasOpened;

  /** Null selects the preferred path. */
  private @Nullable Kind nextKind;

  private @Nullable Connection probe;

  /** The probe whose path replaces a slow one at the next connection. */
  private @Nullable ProbeHandler fasterPath;

  private boolean wasOfferedRecords;
  private int tickCount;
  private long offeredBytes;
  private boolean sendsFullBatches;

  LeaderPath(LoopContext context, LeaderPaths paths, String address, ForwarderSearch search) {
    this.search = search;
    this.context = context;
    this.paths = paths;
    this.address = address;
  }

  /** Starts the next connection. The previous one must have reported {@link #onClose}. */
  public Connection connect(Hello hello, Handler connectionHandler) {
    if (tickCount > FAILURE_EXPIRY_TICK_COUNT) {
      nextKind = null;
      backoff.reset();
    }
    ForwarderLink foundLink = search.takeFoundLink();
    if (fasterPath != null && (fasterPath.firstHop == null || fasterPath.firstHop.isOpen())) {
      link = fasterPath.firstHop;
      kind = link == null ? Kind.DIRECT : Kind.FALLBACK;
    } else if (foundLink != null || nextKind == Kind.FALLBACK) {
      link =
          foundLink != null
              ? foundLink
              : paths.selectFallbackLink(address, triedForwarderAddresses);
      kind = Kind.FALLBACK;
    } else {
      link = nextKind == Kind.DIRECT ? null : findPreferredLink();
      kind = link == null ? Kind.DIRECT : Kind.INGRESS;
    }
    fasterPath = null;
    handler = connectionHandler;
    tickCount = 0;
    offeredBytes = 0;
    return connectThrough(link, hello, /* allowsRelay= */ foundLink != null, connectionHandler);
  }

  /** Returns whether the client has recently left a slow path to this leader. */
  public boolean avoidsSlowPath() {
    return slowPath.holdsPath();
  }

  /** Returns whether a probe has reached the leader since the current connection started. */
  public boolean hasFoundForwarder() {
    return search.hasFoundLink();
  }

  /** Returns the backoff of the connections that have failed since the last acknowledgement. */
  public TimeoutBackoff getBackoff() {
    return backoff;
  }

  /** Counts queued records, since credit may keep the transmitted rate below any threshold. */
  public void addOfferedBytes(long sizeBytes) {
    offeredBytes += sizeBytes;
  }

  /** Takes the delay of an acknowledgement, and the part of it that its leader may have caused. */
  public void addDelaySample(long delayNanos, long residenceNanos) {
    slowPath.addSample(delayNanos, residenceNanos);
  }

  /**
   * Ends the current connection.
   *
   * @param pathSuspected whether it failed in a way that another path might avoid
   */
  public void onClose(boolean pathSuspected) {
    if (!pathSuspected) {
      nextKind = null;
    } else if (kind == Kind.FALLBACK) {
      nextKind = Kind.DIRECT;
    } else {
      nextKind = link != null && link.isOpen() ? Kind.DIRECT : Kind.FALLBACK;
    }
    handler = null;
    hasOpened = false;
    link = null;
    tickCount = 0;
    slowPath.onClose();
    closeProbe();
  }

  boolean isBusy() {
    return handler != null && (wasOfferedRecords || handler.hasUnsentRecords());
  }

  long getAcknowledgementDelayNanos() {
    return Objects.requireNonNull(handler).getAcknowledgementDelayNanos();
  }

  /** Returns null if the connection is direct. */
  @Nullable ForwarderLink getLink() {
    return link;
  }

  boolean hasConnection() {
    return handler != null;
  }

  boolean isExpired() {
    return handler == null && tickCount > EXPIRY_TICK_COUNT;
  }

  void onTick() {
    if (!hasOpened) {
      hasOpened = handler != null && handler.isOpen();
      if (hasOpened || (handler == null && tickCount > FAILURE_EXPIRY_TICK_COUNT)) {
        search.reset();
      } else if (handler != null && !triedForwarderAddresses.isEmpty()) {
        search.onHandshakeTick();
      }
    }
    if (++tickCount % REVIEW_TICK_COUNT != 0 || handler == null || !hasOpened) {
      return;
    }
    triedForwarderAddresses.clear();
    // A forwarder's new connection would count the backlog as offered, and be replaced in turn.
    sendsFullBatches =
        sendsFullBatches
            ? Math.max(offeredBytes, handler.getBacklogBytes()) >= SMALL_BATCH_BYTES
            : offeredBytes >= FULL_BATCH_BYTES;
    wasOfferedRecords = offeredBytes > 0;
    offeredBytes = 0;
    if (fasterPath != null) {
      return;
    }
    closeProbe();
    slowPath.reviewSamples(handler.hasUnsentRecords());
    if (slowPath.needsProbe() && paths.mayHaveFasterPath(this, slowPath::isClearlyFaster)) {
      ForwarderLink otherLink =
          link == null ? paths.selectFallbackLink(address, new HashSet<>()) : null;
      if (!Objects.equals(otherLink, link)) {
        startProbe(new ProbeHandler(otherLink, /* replacesSlowPath= */ true));
      }
    } else if (!slowPath.holdsPath()) {
      ForwarderLink preferredLink = findPreferredLink();
      if (!Objects.equals(preferredLink, link)) {
        startProbe(new ProbeHandler(preferredLink, /* replacesSlowPath= */ false));
      }
    }
  }

  private void startProbe(ProbeHandler probeHandler) {
    probe =
        connectThrough(
            probeHandler.firstHop,
            ForwarderSearch.createProbeHello(context),
            /* allowsRelay= */ false,
            probeHandler);
  }

  private @Nullable ForwarderLink findPreferredLink() {
    return sendsFullBatches || backoff.isActive() ? null : paths.findIngressLink(address);
  }

  private Connection connectThrough(
      @Nullable ForwarderLink firstHop,
      Hello hello,
      boolean allowsRelay,
      ConnectionHandler connectionHandler) {
    return firstHop == null
        ? context.network().connect(context.loop(), address, hello, connectionHandler)
        : firstHop.connectChannel(
            ChannelOpen.newBuilder()
                .setLeaderAddress(address)
                .setHello(hello)
                .setAllowsRelay(allowsRelay)
                .setUsesGrid(!allowsRelay && paths.isGridLink(firstHop))
                .build(),
            connectionHandler);
  }

  private void closeProbe() {
    if (probe != null) {
      probe.close();
      probe = null;
    }
  }

  private final class ProbeHandler implements ConnectionHandler {
    final @Nullable ForwarderLink firstHop;
    private final boolean replacesSlowPath;
    private final long startNanos = context.loop().getMonotonicNanos();

    ProbeHandler(@Nullable ForwarderLink firstHop, boolean replacesSlowPath) {
      this.firstHop = firstHop;
      this.replacesSlowPath = replacesSlowPath;
    }

    @Override
    public void onOpen() {
      if (!replacesSlowPath) {
        closeProbe();
        Objects.requireNonNull(handler).requestPathChange();
      } else if (slowPath.isClearlyFaster(context.loop().getMonotonicNanos() - startNanos)) {
        // The open probe keeps its link in use until the slow connection has drained.
        fasterPath = this;
        slowPath.onMove();
        Objects.requireNonNull(handler).requestPathChange();
      } else {
        closeProbe();
      }
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {}

    @Override
    public void onClose(Failure failure) {}
  }
}
