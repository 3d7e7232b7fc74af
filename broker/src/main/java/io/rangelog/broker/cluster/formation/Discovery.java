package io.rangelog.broker.cluster.formation;

import io.rangelog.broker.cluster.MembershipException;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.link.PeerLinks;
import io.rangelog.broker.cluster.proto.ClusterState;
import io.rangelog.broker.cluster.proto.DiscoveryRequest;
import io.rangelog.broker.cluster.proto.DiscoveryResponse;
import io.rangelog.broker.cluster.proto.FormedCluster;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.broker.cluster.registry.GroupPlanner;
import io.rangelog.broker.cluster.registry.MembershipStore;
import io.rangelog.protocol.Hashes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the seeds for their cluster, answers the same question, and forms the first cluster. */
public final class Discovery {
  /**
   * How long a broker that knows no peer waits to be contacted. A sole founder cannot ask anyone
   * whether brokers joined it before its disk was wiped or restored, so they probe it instead.
   */
  public static final long SOLE_BROKER_DELAY_NANOS = 1_000_000_000;

  private static final Logger LOG = LoggerFactory.getLogger(Discovery.class);
  private static final long REQUEST_INTERVAL_NANOS = 100_000_000;
  private static final long ANSWER_LIFETIME_NANOS = 5_000_000_000L;
  private static final long PROGRESS_LOG_INTERVAL_NANOS = 10_000_000_000L;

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
  private final PeerLinks links;
  private final MembershipStore store;
  private final Listener listener;
  private final List<String> seeds;
  private final long seedsHash;
  private final Map<String, DiscoveryResponse> answersBySeed = new TreeMap<>();
  private boolean proposer;
  private int nextSeedIndex;

  /** The latest broker of some cluster that has contacted this one. */
  private @Nullable String memberAddress;

  private long memberContactNanos;

  /** The proposer process that was last told that this broker has no cluster, and when. */
  private long promisedIncarnation;

  private long promisedNanos = Long.MIN_VALUE;

  public Discovery(LocalBroker local, PeerLinks links, MembershipStore store, Listener listener) {
    this.local = local;
    this.links = links;
    this.store = store;
    this.listener = listener;
    this.seeds = local.getConfig().seeds();
    this.seedsHash = Hashes.hashKey(String.join(",", seeds).getBytes(StandardCharsets.UTF_8));
  }

  public void tick() {
    if (store.hasCluster() || !local.isIntervalDue(REQUEST_INTERVAL_NANOS)) {
      return;
    }
    if (local.getUptimeNanos() - memberContactNanos > ANSWER_LIFETIME_NANOS) {
      memberAddress = null;
    }
    if (proposer) {
      seeds.forEach(this::sendRequest);
    } else {
      sendRequest(seeds.getFirst());
      nextSeedIndex = (nextSeedIndex + 1) % seeds.size();
      sendRequest(seeds.get(nextSeedIndex));
    }
    // The proposer cannot see a cluster that only other brokers than the seeds know, so a founder
    // that it counts on must not join one.
    if (memberAddress != null && (proposer || promisedIncarnation == 0)) {
      sendRequest(memberAddress);
    }
    if (local.getUptimeNanos() > 0 && local.isIntervalDue(PROGRESS_LOG_INTERVAL_NANOS)) {
      logProgress();
    }
  }

  /** Notes the sender of any frame. */
  public void observeSender(Sender sender) {
    if (!store.hasCluster() && sender.getClusterId() != 0) {
      memberAddress = sender.getAddress();
      memberContactNanos = local.getUptimeNanos();
    }
  }

  public void onRequest(Sender sender, DiscoveryRequest request) {
    DiscoveryResponse.Builder response = DiscoveryResponse.newBuilder().setRequest(request);
    if (store.isDurable()) {
      response.setCluster(store.getCluster());
    } else if (store.hasCluster()) {
      return;
    } else {
      if (request.getFromProposer() && request.getRequesterIncarnation() != promisedIncarnation) {
        promisedIncarnation = request.getRequesterIncarnation();
        promisedNanos = local.getLoop().getMonotonicNanos();
      }
      response
          .getFounderBuilder()
          .setSeedsHash(seedsHash)
          .getRegistrationBuilder()
          .setEndpoint(local.getEndpoint())
          .setFounderLineageId(local.getMemberId().lineageId())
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
    if (response.hasCluster()) {
      // An answer from before the promise may come from a proposer that has since been wiped, and
      // whose successor is about to form another cluster with this broker in it.
      if (request.getSentNanos() > promisedNanos) {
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
    return memberAddress == null
        && (seeds.size() > 1 || local.getUptimeNanos() >= SOLE_BROKER_DELAY_NANOS)
        && seeds.stream().allMatch(this::isFounderReady);
  }

  private boolean isFounderReady(String seed) {
    DiscoveryResponse answer = answersBySeed.get(seed);
    return answer != null
        && answer.getFounder().getSeedsHash() == seedsHash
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
    ClusterState state =
        GroupPlanner.createInitialState(
            LocalBroker.createRandomId(local.getLoop()),
            List.copyOf(founders.values()),
            local.getConfig().shardCount());
    store.adoptCluster(FormedCluster.newBuilder().setInitialState(state).setState(state).build());
    LOG.info("Formed cluster {} with {} founders", formatClusterId(), founders.size());
    listener.onClusterFound(true);
  }

  private DiscoveryResponse getAnswer(String seed) {
    return answersBySeed.getOrDefault(seed, DiscoveryResponse.getDefaultInstance());
  }

  private String formatClusterId() {
    return Long.toHexString(store.getView().getClusterId());
  }

  private void logProgress() {
    if (!proposer) {
      LOG.warn("No cluster found yet; the seed {} forms it once all seeds run", seeds.getFirst());
      return;
    }
    for (String seed : seeds) {
      DiscoveryResponse answer = getAnswer(seed);
      if (answer.hasFounder() && answer.getFounder().getSeedsHash() != seedsHash) {
        LOG.warn("Cannot form a cluster: the seed {} has another seed list than {}", seed, seeds);
      } else if (!isFounderReady(seed)) {
        LOG.warn("Cannot form a cluster: the seed {} does not answer", seed);
      }
    }
  }
}
