package io.rangelog.broker.cluster.routing;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.LossProof;
import io.rangelog.broker.cluster.liveness.BrokerDirectory;
import io.rangelog.broker.cluster.liveness.ImpairmentDetector;
import io.rangelog.broker.cluster.proto.BrokerChecks.Impairment;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.protocol.proto.StatusCode;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Asks several Raft groups for their health, once each, and combines the answers. */
public final class HealthCollector {
  private final SortedMap<Integer, ControlResponse> responsesByGroup = new TreeMap<>();

  private HealthCollector() {}

  /** Calls {@code responder} once, possibly inline. A group that fails becomes a finding. */
  public static void collectHealth(
      GetHealth request,
      List<Integer> groups,
      BiConsumer<ControlRequest, Consumer<ControlResponse>> router,
      Consumer<ControlResponse> responder) {
    HealthCollector collector = new HealthCollector();
    if (groups.isEmpty()) {
      responder.accept(collector.combineResponses());
    }
    for (int group : groups) {
      router.accept(
          ControlRequest.newBuilder().setShard(group).setGetHealth(request).build(),
          response -> {
            collector.responsesByGroup.put(group, response);
            if (collector.responsesByGroup.size() == groups.size()) {
              responder.accept(collector.combineResponses());
            }
          });
    }
  }

  /**
   * Completes the waits, and names the brokers that are impaired or short of file descriptors. A
   * request about a stop gets only the impaired ones, as unreliable.
   */
  static ControlResponse addBrokerFindings(
      GetHealth request, BrokerDirectory directory, ControlResponse response) {
    if (!response.hasHealth()) {
      return response;
    }
    Health.Builder health = response.getHealth().toBuilder();
    List<BrokerInfo> brokers = directory.getBrokers();
    if (request.getBrokerIdsCount() > 0) {
      listLiveBrokerIds(brokers, load -> load.checks().getImpairment() != Impairment.NONE).stream()
          .filter(brokerId -> !request.getBrokerIdsList().contains(brokerId))
          .forEach(health::addUnreliableBrokerIds);
      return response.toBuilder().setHealth(health).build();
    }
    directory.createWaitAdvice().completeWaits(health);
    if (!LossProof.listUnknownShards(response.getHealth()).isEmpty()) {
      LossProof proof = directory.createLossProof();
      health.getFindingsBuilderList().stream()
          .filter(Finding.Builder::hasWait)
          .forEach(finding -> finding.setWait(proof.addUnprovenBrokers(finding.getWait())));
    }
    health.getFindingsBuilderList().forEach(HealthCollector::addMinorityToError);
    addFinding(
        health,
        Finding.Kind.DESCRIPTORS_LOW,
        listLiveBrokerIds(brokers, BrokerLoad::shortOfDescriptors),
        "short of file descriptors: close unused consumers, or raise ulimit -n");
    addAdvisory(
        health,
        Finding.Kind.DELIVERY_SATURATED,
        listLiveBrokerIds(brokers, load -> load.checks().getDeliverySaturated()),
        "lagging consumers wait for delivery threads: if this lasts, add brokers or cores");
    addAdvisory(
        health,
        Finding.Kind.FILE_REFUSED,
        listLiveBrokerIds(brokers, load -> load.checks().getHasRefusedFile()),
        "the tokens file or a TLS file is not in use: correct the error that the broker has logged");
    for (Impairment impairment : Impairment.values()) {
      if (impairment != Impairment.NONE) {
        addFinding(
            health,
            Finding.Kind.BROKER_IMPAIRED,
            listLiveBrokerIds(brokers, load -> load.checks().getImpairment() == impairment),
            ImpairmentDetector.describeImpairment(impairment));
      }
    }
    return response.toBuilder().setHealth(health).build();
  }

  private static void addMinorityToError(Finding.Builder finding) {
    if (finding.getWait().hasMinority()) {
      String prefix = finding.getError().isEmpty() ? "" : finding.getError() + "; ";
      finding.setError(prefix + Findings.describeMinority(finding.getWait().getMinority()));
    }
  }

  private static List<Integer> listLiveBrokerIds(
      List<BrokerInfo> brokers, Predicate<BrokerLoad> filter) {
    return brokers.stream()
        .filter(broker -> broker.alive() && filter.test(broker.load()))
        .map(BrokerInfo::getBrokerId)
        .toList();
  }

  private static void addFinding(
      Health.Builder health, Finding.Kind kind, List<Integer> brokerIds, String error) {
    if (!brokerIds.isEmpty()) {
      health.addFindings(createFinding(kind, brokerIds, error));
    }
  }

  private static void addAdvisory(
      Health.Builder health, Finding.Kind kind, List<Integer> brokerIds, String error) {
    if (!brokerIds.isEmpty()) {
      health.addAdvisories(createFinding(kind, brokerIds, error));
    }
  }

  private static Finding createFinding(Finding.Kind kind, List<Integer> brokerIds, String error) {
    return Finding.newBuilder()
        .setKind(kind)
        .setShard(ClusterView.ROOT_GROUP)
        .addAllMissingBrokerIds(brokerIds)
        .setError(error)
        .build();
  }

  private ControlResponse combineResponses() {
    // Only the registry can tell that a broker ID is unknown.
    ControlResponse rootResponse = responsesByGroup.get(ClusterView.ROOT_GROUP);
    if (rootResponse != null
        && rootResponse.getFailure().getCode() == StatusCode.INVALID_ARGUMENT) {
      return rootResponse;
    }
    Health.Builder health = Health.newBuilder();
    responsesByGroup.forEach(
        (group, response) -> {
          if (response.hasHealth()) {
            health.mergeFrom(response.getHealth());
          } else {
            health
                .addFindingsBuilder()
                .setKind(Finding.Kind.METADATA_UNAVAILABLE)
                .setShard(group)
                .setError(response.getFailure().getMessage());
          }
        });
    List<Finding> advisories = health.getAdvisoriesList().stream().distinct().toList();
    health.clearAdvisories().addAllAdvisories(advisories);
    return ControlResponse.newBuilder().setHealth(health).build();
  }
}
