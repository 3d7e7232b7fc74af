package io.rangelog.broker.coordinator.archive;

import io.rangelog.broker.archive.ArchiveProbe;
import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.proto.ArchiveCheck;
import io.rangelog.broker.cluster.proto.BrokerChecks;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.policy.PlacementView;
import java.util.List;

/** Chooses the brokers that work with the archive. Their gossip is only a hint for that choice. */
record ArchiveBrokers(CoordinatorContext services) {
  /** Returns the running brokers whose last check of the store has passed. */
  List<Integer> listWorkingIds() {
    return listAliveIds().stream().filter(this::isWorking).toList();
  }

  List<Integer> listWorkingIdsExcept(int brokerId) {
    return listWorkingIds().stream().filter(id -> id != brokerId).toList();
  }

  /**
   * Returns the running brokers that can read the store. If none has proven it, those count that
   * see the permanent markers.
   */
  List<Integer> listReaderIds() {
    boolean hasWorkingBroker = !listWorkingIds().isEmpty();
    return listAliveIds().stream()
        .filter(
            id -> {
              ArchiveCheck check = getChecks(id).getArchive();
              return check.getWorking()
                  || (!hasWorkingBroker && (check.getReadOnly() || check.getUnconfirmed()));
            })
        .toList();
  }

  /** Returns whether the cluster has another broker than {@code brokerId}, alive or not. */
  boolean hasOtherMember(int brokerId) {
    return listMemberIds().stream().anyMatch(id -> id != brokerId);
  }

  /** Returns whether a running broker may use a copy of the store, to which the others may move. */
  boolean hasUnconfirmedStore() {
    return listMemberIds().stream()
        .anyMatch(
            id ->
                services.brokers().getView().isAlive(id)
                    && getChecks(id).getArchive().getUnconfirmed());
  }

  private List<Integer> listMemberIds() {
    return ArchiveProbe.listMembers(services.brokers().getGossip()).stream()
        .map(BrokerInfo::getBrokerId)
        .toList();
  }

  List<Integer> listAliveIds() {
    PlacementView cluster = services.brokers().getView();
    return cluster.getBrokerIds().stream().filter(cluster::isAlive).toList();
  }

  boolean isWorking(int brokerId) {
    return services.brokers().getView().isAlive(brokerId)
        && getChecks(brokerId).getArchive().getWorking();
  }

  boolean isArchiveInUse() {
    return listAliveIds().stream().anyMatch(id -> getChecks(id).hasArchive())
        || services.metadata().getTopics().stream()
            .anyMatch(topic -> topic.getArchivedStreamCount() > 0);
  }

  /** Returns an empty string if the broker's archive works, or has not been checked yet. */
  String getError(int brokerId) {
    return getChecks(brokerId).hasArchive()
        ? getChecks(brokerId).getArchive().getError()
        : "the broker was started without --archive";
  }

  int selectRandomId(List<Integer> brokerIds) {
    return brokerIds.get(services.loop().getRandom().nextInt(brokerIds.size()));
  }

  private BrokerChecks getChecks(int brokerId) {
    return services.brokers().getView().getLoad(brokerId).checks();
  }
}
