package io.rangelog.broker.cluster.witness;

import io.rangelog.broker.cluster.MembershipException;
import io.rangelog.broker.cluster.formation.Discovery;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.link.PeerLinks;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.broker.cluster.proto.WitnessRequest;
import io.rangelog.broker.cluster.proto.WitnessResponse;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.cluster.registry.MembershipStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the peers whether they have seen a higher sync counter of this disk (I8). The disk is
 * confirmed by all peers that were recently alive, or by a majority of the brokers or of the root
 * group, counting this broker, once the rest have been silent for the witness timeout. Otherwise
 * the broker takes a new disk ID.
 */
public final class DiskConfirmation {
  private static final Logger LOG = LoggerFactory.getLogger(DiskConfirmation.class);
  private static final long RETRY_INTERVAL_NANOS = 200_000_000;
  private static final long REFRESH_INTERVAL_NANOS = 1_000_000_000;
  private static final long PROGRESS_LOG_INTERVAL_NANOS = 5_000_000_000L;

  private record Answer(long diskId, long stateVersion, WitnessResponse response) {}

  private final LocalBroker local;
  private final PeerLinks links;
  private final MembershipStore store;
  private final Runnable onDone;
  private final long frozenCounter;
  private final long startNanos;
  private final Map<Integer, Answer> answersByBrokerId = new TreeMap<>();
  private final Set<String> foreignSeeds = new TreeSet<>();
  private boolean done;

  /**
   * Creates the check for a broker that has a cluster.
   *
   * @param onDone runs once the broker's disk ID, the old or a new one, is safe to use
   */
  public DiskConfirmation(
      LocalBroker local, PeerLinks links, MembershipStore store, Runnable onDone) {
    this.local = local;
    this.links = links;
    this.store = store;
    this.onDone = onDone;
    this.frozenCounter = local.getStorage().getSyncCounter();
    this.startNanos = local.getUptimeNanos();
  }

  public void start() {
    sendRequests(true);
  }

  public void tick() {
    evaluateAnswers();
    if (done) {
      return;
    }
    if (local.isIntervalDue(RETRY_INTERVAL_NANOS)) {
      sendRequests(local.isIntervalDue(REFRESH_INTERVAL_NANOS));
    }
    if (local.isIntervalDue(PROGRESS_LOG_INTERVAL_NANOS)) {
      LOG.warn(
          "Waiting for brokers {} to confirm that the data directory is current",
          findMissingPeers().stream().map(DiskConfirmation::getBrokerId).toList());
    }
  }

  public void onResponse(Sender sender, long stateVersion, WitnessResponse response) {
    if (done || !response.getRequester().equals(local.getIdentity())) {
      return;
    }
    int brokerId = sender.getIdentity().getBrokerId();
    if (response.getSyncCounter() > frozenCounter) {
      replaceDisk(
          "broker %d has seen sync counter %d, but the disk has %d"
              .formatted(brokerId, response.getSyncCounter(), frozenCounter));
      return;
    }
    answersByBrokerId.put(
        brokerId, new Answer(sender.getIdentity().getDiskId(), stateVersion, response));
    // A quick filter that keeps the work linear in large clusters. The tick covers the rest.
    if (answersByBrokerId.size() + 1 >= store.getView().getBrokers().size()) {
      evaluateAnswers();
    }
  }

  /** Stops the broker if most seeds belong to another cluster than its data directory does. */
  public void onForeignCluster(String address, long clusterId) {
    List<String> seeds = new ArrayList<>(local.getConfig().seeds());
    seeds.remove(local.getSender().getAddress());
    if (!done && seeds.contains(address)) {
      foreignSeeds.add(address);
      if (2 * foreignSeeds.size() > seeds.size()) {
        throw new MembershipException(
            "the data directory belongs to cluster %x, but the seeds %s belong to cluster %x"
                .formatted(store.getView().getClusterId(), foreignSeeds, clusterId));
      }
    }
  }

  /** Peers that have answered are asked again now and then, for their account of the silence. */
  private void sendRequests(boolean toAll) {
    List<Registration> peers = toAll ? store.getView().getBrokers() : findMissingPeers();
    Set<String> addresses = new TreeSet<>(toAll ? local.getConfig().seeds() : List.of());
    for (Registration peer : peers) {
      if (getBrokerId(peer) != local.getBrokerId()) {
        addresses.add(peer.getEndpoint().getAddress());
      }
    }
    addresses.remove(local.getSender().getAddress());
    for (String address : addresses) {
      links.send(
          address, PeerFrame.newBuilder().setWitnessRequest(WitnessRequest.getDefaultInstance()));
    }
  }

  private void evaluateAnswers() {
    if (done) {
      return;
    }
    if (store.getView().isRetired(local.getBrokerId(), local.getDiskId())) {
      replaceDisk("the registry lists a newer disk for this broker ID");
    } else if (isConfirmed()) {
      finish();
    }
  }

  private boolean isConfirmed() {
    ClusterView view = store.getView();
    // A cached registry may be as old as the disk, and may lack the only witness. A newer one is
    // being fetched; if its holder has failed, the answer expires with the witness timeout.
    long waitedNanos = local.getUptimeNanos() - startNanos;
    boolean timedOut = waitedNanos >= local.getTimeouts().witnessTimeoutNanos();
    if (!timedOut
        && answersByBrokerId.values().stream()
            .anyMatch(answer -> answer.stateVersion() > view.getVersion())) {
      return false;
    }
    if (view.getBrokers().size() == 1 && view.findBroker(local.getBrokerId()) != null) {
      return waitedNanos >= Discovery.SOLE_BROKER_DELAY_NANOS;
    }
    List<Registration> missingPeers = findMissingPeers();
    if (missingPeers.isEmpty()) {
      return true;
    }
    // Peers that others believe to be down still get the time to answer.
    if (waitedNanos < local.getTimeouts().peerTimeoutNanos()) {
      return false;
    }
    missingPeers.removeIf(Registration::getAbsent);
    return missingPeers.isEmpty()
        || ((hasMajority() || hasRootMajority())
            && (timedOut || missingPeers.stream().allMatch(this::isReportedSilent)));
  }

  private List<Registration> findMissingPeers() {
    List<Registration> peers = new ArrayList<>(store.getView().getBrokers());
    peers.removeIf(
        peer ->
            getBrokerId(peer) == local.getBrokerId()
                || answersByBrokerId.containsKey(getBrokerId(peer)));
    return peers;
  }

  /**
   * A peer that has lost its registered disk has lost what it witnessed. It counts neither for the
   * majority nor against it, since it can never become a witness.
   */
  private boolean hasMajority() {
    int brokerCount = 0;
    int witnessCount = 0;
    for (Registration broker : store.getView().getBrokers()) {
      Answer answer = answersByBrokerId.get(getBrokerId(broker));
      boolean witness = isWitness(getBrokerId(broker));
      witnessCount += witness ? 1 : 0;
      brokerCount += witness || (answer == null && !broker.getAbsent()) ? 1 : 0;
    }
    return 2 * witnessCount > brokerCount;
  }

  /**
   * Had this broker not restarted, such a majority would have marked the silent peers absent after
   * the same timeout. Refusing it would make the loss of half of the brokers a permanent outage.
   */
  private boolean hasRootMajority() {
    List<Integer> memberIds = store.getView().getPlacement(ClusterView.ROOT_GROUP);
    long witnessCount = memberIds.stream().filter(this::isWitness).count();
    // A placement of one may be older than all peers, like the rest of a restored disk.
    return witnessCount > 1 && 2 * witnessCount > memberIds.size();
  }

  private boolean isWitness(int brokerId) {
    Answer answer = answersByBrokerId.get(brokerId);
    return brokerId == local.getBrokerId()
        || (answer != null && answer.diskId() == store.getView().getDiskId(brokerId));
  }

  /** Returns whether all running peers, at least one, have found it silent for the timeout. */
  private boolean isReportedSilent(Registration peer) {
    List<WitnessResponse> reports =
        answersByBrokerId.values().stream()
            .map(Answer::response)
            .filter(WitnessResponse::hasSilence)
            .toList();
    return !reports.isEmpty()
        && reports.stream()
            .allMatch(report -> report.getSilence().getBrokerIdsList().contains(getBrokerId(peer)));
  }

  private void replaceDisk(String reason) {
    LOG.warn("The data directory is out of date ({}); joining as a new member", reason);
    store.replaceDiskId();
    finish();
  }

  private void finish() {
    done = true;
    onDone.run();
  }

  private static int getBrokerId(Registration broker) {
    return broker.getEndpoint().getBrokerId();
  }
}
