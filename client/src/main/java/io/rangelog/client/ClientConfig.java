package io.rangelog.client;

import io.rangelog.protocol.ClusterIds;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Settings of a client. Create one with {@link #createBuilder}.
 *
 * @param bootstrapAddresses {@code HOST:PORT} of one or more brokers; the client learns the rest
 * @param rack consumers prefer replicas in this rack; empty (the default) for no preference
 * @param ioThreadCount threads that share the consumers; producers use the first (default 1)
 * @param sendBufferBytes memory for the incomplete sends of all producers (default 64 MiB)
 * @param connectionWindowBytes the most unacknowledged bytes per broker (default 4 MiB). The client
 *     sends less to a broker whose acknowledgements are late. A topic may exceed it until it has an
 *     equal share.
 * @param sendTimeout how long a record is retried, and how long a send blocks (default 60 s)
 * @param requestTimeout how long creation and admin calls are retried (default 30 s)
 * @param silenceTimeout how long a broker may send nothing, not even a heartbeat, before the client
 *     closes the connection (default 750 ms)
 * @param minFlushInterval the minimum time between produce requests to a broker. An idle client
 *     sends at once, and a busy one batches for this long (default 500 microseconds)
 * @param alwaysLinger whether records for directly connected brokers always wait for a commit cycle
 *     of 5 ms, which saves up to 40% of the brokers' CPU time. It is off by default, because it
 *     slows a producer that waits for acknowledgements, and a client above 10,000 records/s lingers
 *     by itself. Turn it on in all of many slower clients (journal/commit-cycle.md).
 * @param forwardingMode how many forwarders the producers use (default {@link
 *     ForwardingMode#LINK_PER_RACK})
 * @param relayMode whether consumers with a filter read through a relay (default {@link
 *     RelayMode#NEVER})
 * @param security TLS trust and the token (default: plaintext, without a token)
 * @param clusterId the only cluster that the client uses, as {@code cluster status} shows it; empty
 *     (the default) for the first cluster that answers
 * @param maxTimeNanos an upper bound of the present Unix time, which overrides a local clock that
 *     is ahead when a read decides whether a time has passed (default: no bound)
 */
public record ClientConfig(
    List<String> bootstrapAddresses,
    String rack,
    int ioThreadCount,
    long sendBufferBytes,
    long connectionWindowBytes,
    Duration sendTimeout,
    Duration requestTimeout,
    Duration silenceTimeout,
    Duration minFlushInterval,
    boolean alwaysLinger,
    ForwardingMode forwardingMode,
    RelayMode relayMode,
    ClientSecurity security,
    String clusterId,
    LongSupplier maxTimeNanos) {
  private static final Pattern ADDRESS = Pattern.compile("\\S+:(\\d{1,5})");
  private static final int MAX_PORT = 65_535;
  private static final Duration MAX_DURATION = Duration.ofDays(3650);

  public ClientConfig {
    bootstrapAddresses = List.copyOf(bootstrapAddresses);
    Objects.requireNonNull(relayMode, "relayMode");
    requirePositive("bootstrap address count", bootstrapAddresses.size());
    for (String address : bootstrapAddresses) {
      Matcher matcher = ADDRESS.matcher(address);
      if (!matcher.matches() || Integer.parseInt(matcher.group(1)) > MAX_PORT) {
        throw new IllegalArgumentException(
            "bootstrap address must have the form HOST:PORT, but is '" + address + "'");
      }
    }
    Objects.requireNonNull(forwardingMode, "forwardingMode");
    requirePositive("ioThreadCount", ioThreadCount);
    requirePositive("sendBufferBytes", sendBufferBytes);
    requirePositive("connectionWindowBytes", connectionWindowBytes);
    requireAtLeast("sendTimeout", sendTimeout, Duration.ofMillis(1));
    requireAtLeast("requestTimeout", requestTimeout, Duration.ofMillis(1));
    requireAtLeast("silenceTimeout", silenceTimeout, Duration.ofMillis(500));
    requireAtLeast("minFlushInterval", minFlushInterval, Duration.ZERO);
    if (!clusterId.isEmpty()) {
      ClusterIds.parseId(clusterId);
    }
  }

  /** Returns the defaults for {@code bootstrap}, which has the form {@code HOST:PORT[,...]}. */
  public static ClientConfig createDefault(String bootstrap) {
    return createBuilder(bootstrap).build();
  }

  /** Starts from the defaults; {@code bootstrap} has the form {@code HOST:PORT[,...]}. */
  public static Builder createBuilder(String bootstrap) {
    return createBuilder(Arrays.stream(bootstrap.split(",", -1)).map(String::strip).toList());
  }

  public static Builder createBuilder(List<String> bootstrapAddresses) {
    return new Builder(bootstrapAddresses);
  }

  private static void requirePositive(String name, long value) {
    if (value < 1) {
      throw new IllegalArgumentException(name + " must be positive, but is " + value);
    }
  }

  private static void requireAtLeast(String name, Duration value, Duration minimum) {
    if (value.compareTo(minimum) < 0 || value.compareTo(MAX_DURATION) > 0) {
      throw new IllegalArgumentException(
          name + " must be from " + minimum + " to " + MAX_DURATION + ", but is " + value);
    }
  }

  /** Sets the components of a {@link ClientConfig}. */
  public static final class Builder {
    private final List<String> bootstrapAddresses;
    private String rack = "";
    private int ioThreadCount = 1;
    private long sendBufferBytes = 64 << 20;
    private long connectionWindowBytes = 4 << 20;
    private Duration sendTimeout = Duration.ofMinutes(1);
    private Duration requestTimeout = Duration.ofSeconds(30);
    private Duration silenceTimeout = Duration.ofMillis(750);
    private Duration minFlushInterval = Duration.ofNanos(500_000);
    private boolean alwaysLinger;
    private ForwardingMode forwardingMode = ForwardingMode.LINK_PER_RACK;
    private RelayMode relayMode = RelayMode.NEVER;
    private ClientSecurity security = ClientSecurity.PLAINTEXT;
    private String clusterId = "";
    private LongSupplier maxTimeNanos = () -> Long.MAX_VALUE;

    private Builder(List<String> bootstrapAddresses) {
      this.bootstrapAddresses = bootstrapAddresses;
    }

    public Builder setRack(String rack) {
      this.rack = rack;
      return this;
    }

    public Builder setIoThreadCount(int ioThreadCount) {
      this.ioThreadCount = ioThreadCount;
      return this;
    }

    public Builder setSendBufferBytes(long sendBufferBytes) {
      this.sendBufferBytes = sendBufferBytes;
      return this;
    }

    public Builder setConnectionWindowBytes(long connectionWindowBytes) {
      this.connectionWindowBytes = connectionWindowBytes;
      return this;
    }

    public Builder setSendTimeout(Duration sendTimeout) {
      this.sendTimeout = sendTimeout;
      return this;
    }

    public Builder setRequestTimeout(Duration requestTimeout) {
      this.requestTimeout = requestTimeout;
      return this;
    }

    public Builder setSilenceTimeout(Duration silenceTimeout) {
      this.silenceTimeout = silenceTimeout;
      return this;
    }

    public Builder setMinFlushInterval(Duration minFlushInterval) {
      this.minFlushInterval = minFlushInterval;
      return this;
    }

    public Builder setAlwaysLinger(boolean alwaysLinger) {
      this.alwaysLinger = alwaysLinger;
      return this;
    }

    public Builder setForwardingMode(ForwardingMode forwardingMode) {
      this.forwardingMode = forwardingMode;
      return this;
    }

    public Builder setRelayMode(RelayMode relayMode) {
      this.relayMode = relayMode;
      return this;
    }

    public Builder setSecurity(ClientSecurity security) {
      this.security = security;
      return this;
    }

    public Builder setClusterId(String clusterId) {
      this.clusterId = clusterId;
      return this;
    }

    public Builder setMaxTimeNanos(LongSupplier maxTimeNanos) {
      this.maxTimeNanos = maxTimeNanos;
      return this;
    }

    public ClientConfig build() {
      return new ClientConfig(
          bootstrapAddresses,
          rack,
          ioThreadCount,
          sendBufferBytes,
          connectionWindowBytes,
          sendTimeout,
          requestTimeout,
          silenceTimeout,
          minFlushInterval,
          alwaysLinger,
          forwardingMode,
          relayMode,
          security,
          clusterId,
          maxTimeNanos);
    }
  }
}
