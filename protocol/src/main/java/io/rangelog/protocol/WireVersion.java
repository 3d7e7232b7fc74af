package io.rangelog.protocol;

import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.HelloResponse;
import io.rangelog.protocol.proto.StatusCode;

/** The versions of the frames and messages that clients and brokers exchange. */
public final class WireVersion {
  /** The only version of release 0.2. */
  public static final int V0_2 = 3;

  public static final int V0_3 = 4;
  public static final int V0_4 = 5;
  public static final int V0_5 = 6;

  /** The highest version of this release. */
  public static final int CURRENT = V0_5;

  /** The lowest version between a client and a broker. */
  public static final int MIN_CLIENT = V0_4;

  /** The lowest version between brokers. The cluster's feature version raises it. */
  public static final int MIN_PEER = V0_4;

  private WireVersion() {}

  public static boolean isClient(ConnectionKind kind) {
    return switch (kind) {
      case CLIENT_CONTROL,
          CLIENT_PRODUCE,
          CLIENT_CONSUME,
          CLIENT_LOOKUP,
          CLIENT_FORWARDING,
          CLIENT_DELIVERY_RELAY ->
          true;
      case PEER_CONTROL,
          PEER_REPLICATION,
          PEER_TRANSFER,
          PEER_FORWARDING,
          PEER_DELIVERY_RELAY,
          PEER_REQUESTS,
          CONNECTION_KIND_UNSPECIFIED,
          UNRECOGNIZED ->
          false;
    };
  }

  /**
   * Adds the range of a process whose highest version is {@code maxVersion}. A higher minimum in
   * {@code hello} stays.
   */
  public static Hello addOffer(Hello hello, int maxVersion) {
    return hello.toBuilder()
        .setMinVersion(Math.max(hello.getMinVersion(), getMinVersion(hello, maxVersion)))
        .setMaxVersion(maxVersion)
        .build();
  }

  /** Selects the highest offered version up to {@code maxVersion}, or refuses the offer. */
  public static HelloResponse negotiateVersion(Hello hello, int maxVersion) {
    int minVersion = getMinVersion(hello, maxVersion);
    int version = Math.min(maxVersion, hello.getMaxVersion());
    if (version >= Math.max(minVersion, hello.getMinVersion())) {
      return HelloResponse.newBuilder().setVersion(version).build();
    }
    String message =
        String.format(
            "protocol versions %d to %d were offered, but the broker supports %d to %d: upgrade %s",
            hello.getMinVersion(),
            hello.getMaxVersion(),
            minVersion,
            maxVersion,
            hello.getMaxVersion() < minVersion ? "the connecting client or broker" : "the broker");
    return HelloResponse.newBuilder()
        .setFailure(
            Failure.newBuilder().setCode(StatusCode.UNSUPPORTED_VERSION).setMessage(message))
        .build();
  }

  /** Only a simulated process of an unsupported release has a lower {@code maxVersion}. */
  private static int getMinVersion(Hello hello, int maxVersion) {
    return Math.min(isClient(hello.getKind()) ? MIN_CLIENT : MIN_PEER, maxVersion);
  }
}
