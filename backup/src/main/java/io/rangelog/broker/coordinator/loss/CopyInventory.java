package io.rangelog.broker.coordinator.loss;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.archive.ListedCopies;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.proto.CopyList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Collects, page by page, what each broker's present disk holds of a shard's fenced streams. */
public final class CopyInventory {
  private final CoordinatorContext services;
  private final List<Long> openStreamIds;
  private final Map<ReplicaId, List<CopyList>> pagesByDisk = new HashMap<>();

  /** Lists the streams that the shard has forgotten, and those in {@code openStreamIds}. */
  public CopyInventory(CoordinatorContext services, List<Long> openStreamIds) {
    this.services = services;
    this.openStreamIds = openStreamIds;
  }

  public boolean isComplete(int brokerId) {
    List<CopyList> pages = getPages(brokerId);
    return !pages.isEmpty() && pages.getLast().getIsLast();
  }

  /** Requests the broker's next page, if it has one. */
  public void requestPage(int brokerId) {
    if (!isComplete(brokerId)) {
      services.sender().sendListCopies(brokerId, getListedStreamId(brokerId), openStreamIds);
    }
  }

  /** Takes a page unless it is repeated or late, and returns whether it did. */
  public boolean addPage(int brokerId, CopyList page) {
    if (page.getFloorId() != services.metadata().getLossFloorId()
        || isComplete(brokerId)
        || page.getAfterStreamId() != getListedStreamId(brokerId)) {
      return false;
    }
    getPages(brokerId).add(page);
    return true;
  }

  /** Discards all pages, so that the brokers list their copies again. */
  void clearPages() {
    pagesByDisk.clear();
  }

  public List<CopyList.Copy> listCopies(List<Integer> brokerIds) {
    return brokerIds.stream()
        .flatMap(id -> getPages(id).stream())
        .flatMap(page -> page.getCopiesList().stream())
        .toList();
  }

  /** The inventory must be complete for {@code brokerIds}. */
  ListedCopies describeCopies(List<Integer> brokerIds) {
    Map<ReplicaId, Long> maxDeletedNumbersByDisk = new HashMap<>();
    for (int brokerId : brokerIds) {
      CopyList page = getPages(brokerId).getLast();
      maxDeletedNumbersByDisk.put(
          services.brokers().getReplicaId(brokerId),
          page.hasMaxDeletedStreamNumber() ? page.getMaxDeletedStreamNumber() : Long.MAX_VALUE);
    }
    return new ListedCopies(listCopies(brokerIds), maxDeletedNumbersByDisk);
  }

  List<CopyList> getPages(int brokerId) {
    return pagesByDisk.computeIfAbsent(
        services.brokers().getReplicaId(brokerId), _ -> new ArrayList<>());
  }

  private long getListedStreamId(int brokerId) {
    List<CopyList> pages = getPages(brokerId);
    return pages.isEmpty()
        ? 0
        : pages.getLast().getCopiesList().getLast().getStream().getStreamId();
  }
}
