package io.rangelog.broker.coordinator.archive;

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
