package io.rangelog.broker.security;

import com.google.protobuf.ByteString;
import io.rangelog.broker.cluster.routing.ControlClientSession;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.Tokens;
import io.rangelog.protocol.outbox.DelegatedToken;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** The entry point of every connection to a broker that has tokens. Thread-safe. */
public final class AccessControl {
  private final EventLoop controlLoop;
  private final BiConsumer<ControlRequest, Consumer<ControlResponse>> router;
  private final TopicNames names;
  private final PendingBytes pendingBytes = new PendingBytes();
  private final TokenTraffic traffic = new TokenTraffic();
  private final Set<GuardedConnection> connections = new LinkedHashSet<>();
  private volatile TokenTable tokens;
  private volatile Set<ByteString> delegationSecretHashes = Set.of();

  /**
   * Creates the access control of one broker.
   *
   * @param router answers each request exactly once, and is called on {@code controlLoop}
   */
  public AccessControl(
      TokenTable tokens,
      EventLoop controlLoop,
      BiConsumer<ControlRequest, Consumer<ControlResponse>> router) {
    this.tokens = tokens;
    this.controlLoop = controlLoop;
    this.router = router;
    this.names = new TopicNames(controlLoop, router);
  }

  /**
   * Closes the connections of each token that was removed or whose rights differ.
   *
   * @throws IllegalArgumentException if a token's namespace would change
   */
  public synchronized void replaceTokens(TokenTable newTokens) {
    newTokens.requireNamespacesOf(tokens);
    traffic.clearOutdatedPauses(tokens.listGrants(), newTokens.listGrants());
    tokens = newTokens;
    connections.forEach(connection -> connection.closeIfGrantChanged(newTokens));
  }

  /** Returns a value that is equal on brokers with the same tokens and rights. */
  public long getTokensHash() {
    return tokens.getHash();
  }

  public static ByteString hashDelegationSecret(String secret) {
    return ByteString.fromHex(Tokens.hashToken(secret).substring("sha256:".length()));
  }

  /** Accepts the delegated tokens of the brokers that have gossiped {@code hashes}. */
  public void setDelegationSecretHashes(Set<ByteString> hashes) {
    delegationSecretHashes = hashes;
  }

  public List<Grant> listGrants() {
    return tokens.listGrants();
  }

  public void addStream(long streamId, long topicId) {
    names.addStream(streamId, topicId);
  }

  public void removeStream(long streamId) {
    names.removeStream(streamId);
  }

  /** Answers a handshake. {@code acceptor} admits the peer and data connections that pass. */
  public Network.Admission admit(
      Hello hello, BiFunction<Hello, TopicAccess, Network.Admission> acceptor) {
    return switch (hello.getKind()) {
      // The network has verified the certificate.
      case PEER_CONTROL,
          PEER_REPLICATION,
          PEER_TRANSFER,
          PEER_FORWARDING,
          PEER_DELIVERY_RELAY,
          PEER_REQUESTS ->
          acceptor.apply(hello, TopicAccess.UNRESTRICTED);
      case CLIENT_CONTROL -> admitClient(hello, (_, grant) -> acceptControlConnection(grant));
      // A channel's end receives the original handshake, and checks the token's rights itself.
      case CLIENT_FORWARDING, CLIENT_DELIVERY_RELAY ->
          admitClient(hello, (_, _) -> acceptor.apply(hello, (_, _) -> false));
      case CLIENT_PRODUCE ->
          admitClient(hello, (scopedHello, grant) -> admitProducer(scopedHello, grant, acceptor));
      case CLIENT_CONSUME, CLIENT_LOOKUP ->
          admitClient(
              hello, (scopedHello, grant) -> acceptor.apply(scopedHello, createAccess(grant)));
      case CONNECTION_KIND_UNSPECIFIED, UNRECOGNIZED ->
          createRefusal("connection kind " + hello.getKindValue() + " has no rule");
    };
  }

  /**
   * Returns the bytes of produce requests and deliveries since the broker's start. It has only the
   * topics whose health {@code token} may see.
   */
  public Map<TokenTraffic.Flow, Long> sumClientBytes(String token) {
    Grant grant = token.isEmpty() ? null : tokens.findGrant(Tokens.hashToken(token));
    return grant == null
        ? Map.of()
        : traffic.sumBytes(name -> grant.clusterAdmin() || AccessRules.isVisible(grant, name));
  }

  TokenTraffic getTraffic() {
    return traffic;
  }

  TopicNames getNames() {
    return names;
  }

  PendingBytes getPendingBytes() {
    return pendingBytes;
  }

  synchronized void removeConnection(GuardedConnection connection) {
    connections.remove(connection);
  }

  private Network.Admission admitClient(
      Hello hello, BiFunction<Hello, Grant, Network.Admission> acceptor) {
    if (hello.getToken().isEmpty()) {
      return createRefusal("the broker requires a token, but the client sent none");
    }
    String tokenHash = findTokenHash(hello.getToken());
    Grant grant = tokens.findGrant(tokenHash);
    if (grant == null) {
      return createRefusal("the token is not in the broker's tokens file");
    }
    // A produce connection supersedes others of its client ID, so IDs must differ between tokens.
    long clientId = ProducerId.fromName(hello.getClientId() + tokenHash).low();
    Network.Admission admission =
        acceptor.apply(hello.toBuilder().clearToken().setClientId(clientId).build(), grant);
    if (!(admission instanceof Network.Accept accept)) {
      return admission;
    }
    return new Network.Accept(
        accept.loop(),
        connection -> guardConnection(tokenHash, grant, accept, connection),
        grant.name());
  }

  /** A broker's delegated token stands for all tokens of the name that it states. */
  private String findTokenHash(String token) {
    DelegatedToken delegated = DelegatedToken.parse(token);
    return delegated != null
            && delegationSecretHashes.contains(hashDelegationSecret(delegated.secret()))
        ? TokenTable.formatOwnerKey(delegated.ownerId())
        : Tokens.hashToken(token);
  }

  private Network.Admission admitProducer(
      Hello hello, Grant grant, BiFunction<Hello, TopicAccess, Network.Admission> acceptor) {
    ProducerNamespace namespace = grant.isolation().namespace();
    if (namespace == null) {
      return acceptor.apply(hello, createAccess(grant));
    }
    return acceptor.apply(
        hello, new NamespacedAccess(createAccess(grant), namespace.createIdMapper()));
  }

  private TopicAccess createAccess(Grant grant) {
    long ownerId = grant.computeOwnerId();
    return new TopicAccess() {
      @Override
      public boolean allowsFrame(FrameType type, long topicId) {
        return AccessControl.this.allowsFrame(grant, type, topicId);
      }

      @Override
      public long getOwnerId() {
        return ownerId;
      }

      @Override
      public long chargeConsumeQuota(long topicId, int sizeBytes, long nowNanos) {
        String topicName = Objects.requireNonNullElse(names.findCachedName(topicId), "");
        return traffic
            .createMeter(grant, Right.CONSUME, topicName)
            .chargeBytes(sizeBytes, nowNanos);
      }
    };
  }

  private Network.Admission acceptControlConnection(Grant grant) {
    RequestGuard guard = new RequestGuard(grant, this::listGrants, names, pendingBytes, router);
    return new Network.Accept(
        controlLoop, connection -> new ControlClientSession(connection, guard::routeRequest));
  }

  private ConnectionHandler guardConnection(
      String tokenHash, Grant grant, Network.Accept accept, Connection connection) {
    GuardedConnection guarded =
        new GuardedConnection(this, tokenHash, grant, accept.loop(), connection);
    synchronized (this) {
      connections.add(guarded);
      // The table may have been replaced since the handshake.
      guarded.closeIfGrantChanged(tokens);
    }
    guarded.startHandler(accept.handlerFactory());
    return guarded;
  }

  private boolean allowsFrame(Grant grant, FrameType type, long topicId) {
    for (Right right : AccessRules.getTopicRights(type)) {
      if (allowsTopic(grant, right, topicId)) {
        return true;
      }
    }
    return false;
  }

  private boolean allowsTopic(Grant grant, Right right, long topicId) {
    if (grant.allowsWithoutName(right, topicId)) {
      return true;
    }
    String topicName = names.findOrFetchName(topicId);
    return topicName != null && grant.allowsTopic(right, topicName);
  }

  private static Network.Admission createRefusal(String message) {
    return new Network.Refuse(
        Failure.newBuilder().setCode(StatusCode.UNAUTHENTICATED).setMessage(message).build());
  }
}
