package io.rangelog.broker.archive;

import io.rangelog.runtime.ObjectStore;
import io.rangelog.runtime.ObjectStoreQueue;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Writes the markers that are due, and lists those of all brokers.
 *
 * @param lastMarker the latest that this process has written, or one of round 0
 * @param requestedRound the highest that any broker is known to ask for
 * @param startsRound whether to write a marker above every known round
 * @param testsWrite whether to write {@code lastMarker} again if no other is due
 */
record ProbeRequest(
    ArchiveStore archive,
    Admission admission,
    RoundMarker lastMarker,
    long requestedRound,
    boolean startsRound,
    boolean testsWrite)
    implements ObjectStoreQueue.Request<ProbeRequest.Result> {
  /** The marker of another process with this broker's ID may be that of a drill's original. */
  private static final int RETAINED_ROUND_COUNT = 16;

  /** Tells in which stores the broker may create its permanent marker. */
  enum Admission {
    NO_STORE,
    STORE_WITH_MARKERS,
    ANY_STORE
  }

  /**
   * The state of the store after the request.
   *
   * @param marker the latest that this process has written
   * @param isNewRound whether no other broker has asked for the round of {@code marker}
   * @param hadLastMarker false if the store is another one than at the previous request
   * @param writeError empty unless the store has refused a marker
   */
  record Result(
      List<String> keys,
      RoundMarker marker,
      boolean isNewRound,
      boolean hadLastMarker,
      String writeError) {
    List<RoundMarker> listRoundMarkers() {
      return parseMarkers(keys);
    }
  }

  @Override
  public Result run(ObjectStore store) throws IOException {
    String permanentKey = archive.getMarkerKey(lastMarker.brokerId());
    List<String> keys = archive.listMarkerKeys(store);
    if (!keys.contains(permanentKey)
        && admission != Admission.NO_STORE
        && (admission == Admission.ANY_STORE || !keys.isEmpty())) {
      store.putObject(permanentKey, new byte[1]);
      keys = archive.listMarkerKeys(store);
    }
    String lastKey = lastMarker.formatKey(archive);
    boolean hadLastMarker = keys.contains(lastKey);
    boolean isNewRound = startsRound || !hadLastMarker;
    long round = Math.max(lastMarker.round(), requestedRound);
    if (isNewRound) {
      round =
          parseMarkers(keys).stream().mapToLong(RoundMarker::round).reduce(round, Math::max) + 1;
    }
    RoundMarker marker = new RoundMarker(lastMarker.brokerId(), round, lastMarker.incarnation());
    if (!keys.contains(permanentKey) || (marker.equals(lastMarker) && !testsWrite)) {
      return new Result(keys, lastMarker, /* isNewRound= */ false, hadLastMarker, "");
    }
    try {
      store.putObject(marker.formatKey(archive), new byte[1]);
    } catch (IOException e) {
      return new Result(
          keys,
          lastMarker,
          /* isNewRound= */ false,
          hadLastMarker,
          ArchiveStore.describeFailure(e));
    }
    deleteOldMarkers(store, parseMarkers(keys), round);
    keys = archive.listMarkerKeys(store);
    return new Result(keys, marker, isNewRound, hadLastMarker && keys.contains(lastKey), "");
  }

  /** {@code lastMarker} stays, because running requests test for it. */
  private void deleteOldMarkers(ObjectStore store, List<RoundMarker> markers, long round) {
    try {
      for (RoundMarker marker : markers) {
        long minRound =
            marker.incarnation() == lastMarker.incarnation()
                ? lastMarker.round()
                : round - RETAINED_ROUND_COUNT;
        if (marker.brokerId() == lastMarker.brokerId() && marker.round() < minRound) {
          store.deleteObject(marker.formatKey(archive));
        }
      }
    } catch (IOException _) {
      // The next round tries again. A store that refuses deletions can still hold a backup.
    }
  }

  private static List<RoundMarker> parseMarkers(List<String> keys) {
    return keys.stream()
        .map(RoundMarker::parseKey)
        .flatMap(Optional::stream)
        .sorted(Comparator.comparingLong(RoundMarker::round))
        .toList();
  }
}
