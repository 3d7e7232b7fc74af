package io.rangelog.broker.cluster.formation;

import io.rangelog.broker.cluster.MembershipException;
import io.rangelog.broker.cluster.link.ControlLinks;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.proto.ClusterState;
import io.rangelog.broker.cluster.proto.DiscoveryRequest;
import io.rangelog.broker.cluster.proto.DiscoveryResponse;
import io.rangelog.broker.cluster.proto.FormedCluster;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.broker.cluster.registry.MembershipStore;
import io.rangelog.broker.cluster.registry.RaftGroupPlanner;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.Hashes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the seeds for their cluster, answers the same question, and forms one on request. */
public final class Discovery {
  private static final Logger LOG = LoggerFactory.getLogger(Discovery.class);
  private static final long REQUEST_INTERVAL_NANOS = 100_000_000;
  private static final long ANSWER_LIFETIME_NANOS = 5_000_000_000L;
  private static final long PROGRESS_LOG_INTERVAL_NANOS = 10_000_000_000L;
  private static final long FIRST_PROGRESS_LOG_NANOS = 1_000_000_000;

  /** Receives the outcome. */
  public interface Listener {
    /**
     * The store has adopted a cluster.
     *
     * @param formedHere whether this process created the cluster
     */
    void onClusterFound(boolean formedHere);
  }

  private final LocalBroker local;
  private final ControlLinks links;
  private final MembershipStore store;
  private final Listener listener;
  private final List<String> seeds;
  private final long configurationHash;
  private final Map<String, DiscoveryResponse> answersBySeed = new TreeMap<>();

  /** A new cluster would take the streams of an earlier one for its own, whose IDs it repeats. */
  private final boolean holdsStreams;

  private boolean proposer;
  private int nextSeedIndex;

  /** Never stored, so that no restart and no copy of the disk repeats the operator's request. */
  private boolean formationRequested;

  /** A seed may be an alias of the address that its broker advertises. */
  private final Map<String, String> advertisedAddressesBySeed = new TreeMap<>();

  /** The latest member of any cluster that has sent a frame to this address. */
  private @Nullable Sender lastMember;

  /** Why the latest offer of a cluster was refused. */
  private @Nullable String refusalReason;

  /** The proposer process that was last told that this broker has no cluster, and when. */
  private long promisedIncarnation;

  private long promisedNanos = Long.MIN_VALUE;

  public Discovery(
      LocalBroker local, ControlLinks links, MembershipStore store, Listener listener) {
    this.local = local;
    this.links = links;
    this.store = store;
    this.listener = listener;
    this.seeds = local.getConfig().seeds();
    this.holdsStreams = !store.hasCluster() && !local.getStorage().getRecoveredStreams().isEmpty();
    String configuration = String.join(",", seeds) + "/" + local.getConfig().clusterId();
    this.configurationHash = Hashes.hashKey(configuration.getBytes(StandardCharsets.UTF_8));
  }

  /** Lets the first seed form a cluster, if this broker is a seed and no seed has a cluster. */
  public void requestFormation() {
    formationRequested = true;
  }

  /** Notes the sender of a frame. It may be addressing an earlier owner of this address. */
  public void observeMember(Sender member) {
    lastMember = member;
  }

  /** Returns why the broker has no cluster yet, and what the operator can do about it. */
  public String describeWait() {
    String prefix = "broker " + local.getBrokerId() + " belongs to no cluster yet: ";
    if (refusalReason != null) {
      return prefix + refusalReason;
    }
    if (holdsStreams) {
      return prefix
          + "its data directory has lost its membership, and still holds records. It can rejoin their"
          + " cluster through a running member in its seeds %s. To form a new cluster, empty the directory"
              .formatted(seeds);
    }
    if (formationRequested) {
      return prefix
          + "it must be one of the seeds %s, and all of them must run with the same seeds and cluster-id"
              .formatted(seeds);
    }
    if (lastMember != null && local.getConfig().clusterId() == ClusterIds.NONE) {
      return prefix
          + "none of its seeds %s has offered one, but %s connects to it. %s"
              .formatted(seeds, lastMember.getAddress(), describeJoin(lastMember.getClusterId()));
    }
    return prefix
        + "none of its seeds %s has offered one. To join a cluster, list a running member in seeds"
            .formatted(seeds)
        + (local.getConfig().clusterId() == ClusterIds.NONE
            ? ". To form a new one, run once: rangelog cluster init --bootstrap " + seeds.getFirst()
            : "");
  }

  public void tick() {
    if (store.hasCluster() || !local.isIntervalDue(REQUEST_INTERVAL_NANOS)) {
      return;
    }
    if (proposer) {
      seeds.forEach(this::sendRequest);
    } else {
      sendRequest(seeds.getFirst());
      nextSeedIndex = (nextSeedIndex + 1) % seeds.size();
      sendRequest(seeds.get(nextSeedIndex));
    }
    if (lastMember != null && lastMember.getClusterId() == local.getConfig().clusterId()) {
      sendRequest(lastMember.getAddress());
    }
    if (local.getUptimeNanos() % PROGRESS_LOG_INTERVAL_NANOS == FIRST_PROGRESS_LOG_NANOS) {
      logProgress();
    }
  }

  public void onRequest(Sender sender, DiscoveryRequest request) {
    DiscoveryResponse.Builder response = DiscoveryResponse.newBuilder().setRequest(request);
    if (store.isDurable()) {
      response.setCluster(store.getCluster());
    } else if (store.hasCluster()) {
      return;
    } else if (!holdsStreams) {
      if (request.getFromProposer() && request.getRequesterIncarnation() != promisedIncarnation) {
        promisedIncarnation = request.getRequesterIncarnation();
        promisedNanos = local.getLoop().getMonotonicNanos();
      }
      response
          .getFounderBuilder()
          .setConfigurationHash(configurationHash)
          .setFormationRequested(formationRequested)
          .setSupportedFeatureVersion(local.getFeatures().getSupportedVersion().getNumber())
          .getRegistrationBuilder()
          .setEndpoint(local.getEndpoint())
          .setFounderDiskGenerationId(local.getMemberId().diskGenerationId())
          .setDiskId(local.getDiskId());
    }
    links.send(sender.getAddress(), PeerFrame.newBuilder().setDiscoveryResponse(response));
  }

  public void onResponse(Sender sender, DiscoveryResponse response) {
    DiscoveryRequest request = response.getRequest();
    long incarnation = local.getIdentity().getIncarnation();
    if (store.hasCluster() || request.getRequesterIncarnation() != incarnation) {
      return;
    }
    advertisedAddressesBySeed.put(request.getTargetAddress(), sender.getAddress());
    if (response.hasCluster()) {
      refusalReason = findRefusalReason(request.getTargetAddress(), response.getCluster());
      // An answer from before the promise may come from a proposer that has since been wiped, and
      // whose successor is about to form another cluster with this broker in it.
      if (refusalReason == null && request.getSentNanos() > promisedNanos) {
        store.adoptCluster(response.getCluster());
        LOG.info("Found cluster {} through {}", formatClusterId(), sender.getAddress());
        listener.onClusterFound(false);
      }
    } else if (request.getFromProposer()) {
      answersBySeed.put(request.getTargetAddress(), response);
      if (canFormCluster()) {
        formCluster();
      }
    } else if (request.getTargetAddress().equals(seeds.getFirst())) {
      // Comparing processes and not address strings lets a seed be an alias, such as localhost.
      proposer = sender.getIdentity().getIncarnation() == incarnation;
    }
  }

  /**
   * Returns null if the configuration names {@code cluster}: by its ID, or else because every seed
   * is one of its brokers. A cluster that has taken over only some of the addresses is refused.
   */
  private @Nullable String findRefusalReason(String offeringSeed, FormedCluster cluster) {
    long configuredId = local.getConfig().clusterId();
    long offeredId = cluster.getState().getClusterId();
    if (configuredId != ClusterIds.NONE) {
      return configuredId == offeredId
          ? null
          : "the seed %s belongs to another cluster than the configured cluster-id %s"
              .formatted(offeringSeed, ClusterIds.formatId(configuredId));
    }
    Set<String> memberAddresses =
        Stream.of(cluster.getInitialState(), cluster.getState())
            .flatMap(state -> state.getBrokersList().stream())
            .map(broker -> broker.getEndpoint().getAddress())
            .collect(Collectors.toSet());
    List<String> unknownSeeds =
        seeds.stream()
            .filter(seed -> !memberAddresses.contains(seed))
            .filter(seed -> !memberAddresses.contains(advertisedAddressesBySeed.get(seed)))
            .filter(
                seed ->
                    memberAddresses.stream().noneMatch(member -> links.isSameSocket(seed, member)))
            .toList();
    return unknownSeeds.isEmpty()
        ? null
        : "the seed %s belongs to a cluster of which the seeds %s are not brokers. %s"
            .formatted(offeringSeed, unknownSeeds, describeJoin(offeredId));
  }

  private static String describeJoin(long clusterId) {
    return "To join that broker's cluster, restart with cluster-id = "
        + ClusterIds.formatId(clusterId);
  }

  private void sendRequest(String address) {
    DiscoveryRequest.Builder request =
        DiscoveryRequest.newBuilder()
            .setTargetAddress(address)
            .setRequesterIncarnation(local.getIdentity().getIncarnation())
            .setSentNanos(local.getLoop().getMonotonicNanos())
            .setFromProposer(proposer);
    links.send(address, PeerFrame.newBuilder().setDiscoveryRequest(request));
  }

  private boolean canFormCluster() {
    return seeds.stream().allMatch(this::isFounderReady)
        && seeds.stream().anyMatch(seed -> getAnswer(seed).getFounder().getFormationRequested());
  }

  private boolean isFounderReady(String seed) {
    DiscoveryResponse answer = answersBySeed.get(seed);
    return answer != null
        && answer.getFounder().getConfigurationHash() == configurationHash
        && local.getLoop().getMonotonicNanos() - answer.getRequest().getSentNanos()
            < ANSWER_LIFETIME_NANOS;
  }

  private void formCluster() {
    Map<Integer, Registration> founders = new TreeMap<>();
    for (String seed : seeds) {
      Registration founder = getAnswer(seed).getFounder().getRegistration();
      Registration other = founders.put(founder.getEndpoint().getBrokerId(), founder);
      if (other != null && !other.equals(founder)) {
        throw new MembershipException(
            "the seeds %s and %s both have broker ID %d; broker IDs must be unique"
                .formatted(
                    other.getEndpoint().getAddress(), seed, founder.getEndpoint().getBrokerId()));
      }
    }
    long configuredId = local.getConfig().clusterId();
    int featureVersion =
        seeds.stream()
            .mapToInt(seed -> getAnswer(seed).getFounder().getSupportedFeatureVersion())
            .min()
            .orElseThrow();
    ClusterState state =
        RaftGroupPlanner.createInitialState(
                configuredId == ClusterIds.NONE
                    ? LocalBroker.createRandomId(local.getLoop())
                    : configuredId,
                List.copyOf(founders.values()),
                local.getConfig().shardCount())
            .toBuilder()
            .setFeatureVersion(featureVersion)
            .build();
    store.adoptCluster(FormedCluster.newBuilder().setInitialState(state).setState(state).build());
    LOG.info("Formed cluster {} with {} founders", formatClusterId(), founders.size());
    listener.onClusterFound(true);
  }

  private DiscoveryResponse getAnswer(String seed) {
    return answersBySeed.getOrDefault(seed, DiscoveryResponse.getDefaultInstance());
  }

  private String formatClusterId() {
    return ClusterIds.formatId(store.getView().getClusterId());
  }

  private void logProgress() {
    LOG.warn("Waiting, because {}", describeWait());
    if (!proposer) {
      return;
    }
    for (String seed : seeds) {
      DiscoveryResponse answer = getAnswer(seed);
      if (answer.hasFounder() && answer.getFounder().getConfigurationHash() != configurationHash) {
        LOG.warn("The seed {} is configured with other seeds or another cluster-id", seed);
      } else if (!isFounderReady(seed)) {
        LOG.warn("The seed {} does not answer", seed);
      }
    }
  }
}
