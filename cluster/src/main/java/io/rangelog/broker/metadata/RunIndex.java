package io.rangelog.broker.metadata;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds a topic's sealed runs by hash and position, in time logarithmic in the history's length.
 *
 * <p>It is a binary trie of buddy intervals. A run is stored at the smallest one that contains it.
 * The runs of a node all contain the node's middle hash, so by I1 they are disjoint in position and
 * one lookup per node finds the only run that can contain a given position.
 */
final class RunIndex {
  private record Search(HashInterval interval, long position) {}

  private static final class Node {
    final HashInterval interval;

    /** In position order. A list takes a tenth of a tree's memory, and runs arrive in order. */
    final List<Run> runs = new ArrayList<>(0);

    @Nullable Node lower;
    @Nullable Node upper;

    Node(HashInterval interval) {
      this.interval = interval;
    }

    @Nullable Node findChild(long hash) {
      if (lower != null && lower.interval.contains(hash)) {
        return lower;
      }
      return upper != null && upper.interval.contains(hash) ? upper : null;
    }

    /** Returns the index of the first run that ends above {@code position}, or the run count. */
    int findIndexAbove(long position) {
      int lowIndex = 0;
      int highIndex = runs.size();
      if (highIndex > 0 && runs.getLast().endPosition() <= position) {
        return highIndex;
      }
      while (lowIndex < highIndex) {
        int middleIndex = (lowIndex + highIndex) >>> 1;
        if (runs.get(middleIndex).endPosition() > position) {
          highIndex = middleIndex;
        } else {
          lowIndex = middleIndex + 1;
        }
      }
      return lowIndex;
    }
  }

  private final Node root = new Node(HashInterval.ALL);

  void add(Run run) {
    if (run.isEmpty()) {
      return;
    }
    Node node = root;
    while (!node.interval.equals(run.interval())) {
      if (node.interval.getLowerHalf().contains(run.interval())) {
        node =
            node.lower = node.lower != null ? node.lower : new Node(node.interval.getLowerHalf());
      } else if (node.interval.getUpperHalf().contains(run.interval())) {
        node =
            node.upper = node.upper != null ? node.upper : new Node(node.interval.getUpperHalf());
      } else {
        break;
      }
    }
    int index = node.findIndexAbove(run.endPosition());
    if (index > 0 && node.runs.get(index - 1).endPosition() == run.endPosition()) {
      throw new IllegalStateException(
          "I1 violated: " + run + " overlaps " + node.runs.get(index - 1));
    }
    node.runs.add(index, run);
  }

  void remove(Run run) {
    removeFromSubtree(root, run);
  }

  /**
   * Puts the location of the records after {@code position} into {@code locations}, skipping the
   * gaps that retention left.
   *
   * @param active where the sealed history of all of {@code interval} ends
   */
  void locate(
      HashInterval interval, long position, Location active, IntervalMap<Location> locations) {
    ArrayDeque<Search> searches = new ArrayDeque<>(List.of(new Search(interval, position)));
    while (!searches.isEmpty()) {
      Search search = searches.removeFirst();
      if (search.position() >= active.position()) {
        locations.put(search.interval(), active);
        continue;
      }
      List<Run> candidates = new ArrayList<>();
      collectCandidates(root, search, candidates);
      List<HashInterval> located = new ArrayList<>();
      long nextBoundary = active.position();
      for (Run run : candidates) {
        boolean containsPosition = run.startPosition() <= search.position();
        nextBoundary =
            Math.min(nextBoundary, containsPosition ? run.endPosition() : run.startPosition());
        if (containsPosition && run.interval().overlaps(search.interval())) {
          HashInterval part = run.interval().intersect(search.interval());
          locations.put(part, new Location(search.position(), run.streamId(), false, run.lost()));
          located.add(part);
        }
      }
      for (HashInterval gap :
          IntervalSet.of(search.interval()).subtract(IntervalSet.copyOf(located))) {
        searches.add(new Search(gap, nextBoundary));
      }
    }
  }

  /** Returns the last run of {@code hash} that starts below {@code position}. */
  @Nullable Run findRunBefore(long hash, long position) {
    // Each round passes at least one run, unless it finds the one that contains the position.
    while (position > 0) {
      long nextPosition = 0;
      for (Node node = root; node != null; node = node.findChild(hash)) {
        int index = node.findIndexAbove(position - 1);
        if (index < node.runs.size()) {
          Run run = node.runs.get(index);
          if (run.startPosition() < position && run.interval().contains(hash)) {
            return run;
          }
        }
        if (index > 0) {
          nextPosition = Math.max(nextPosition, node.runs.get(index - 1).endPosition());
        }
      }
      position = nextPosition;
    }
    return null;
  }

  private static void collectCandidates(@Nullable Node node, Search search, List<Run> candidates) {
    if (node == null || !node.interval.overlaps(search.interval())) {
      return;
    }
    collectCandidates(node.lower, search, candidates);
    int index = node.findIndexAbove(search.position());
    if (index < node.runs.size()) {
      candidates.add(node.runs.get(index));
    }
    collectCandidates(node.upper, search, candidates);
  }

  /** Returns {@code node}, or null if its subtree has become empty. */
  private static @Nullable Node removeFromSubtree(@Nullable Node node, Run run) {
    if (node == null || !node.interval.contains(run.interval())) {
      return node;
    }
    int index = node.findIndexAbove(run.endPosition()) - 1;
    if (index >= 0 && node.runs.get(index).equals(run)) {
      node.runs.remove(index);
    }
    node.lower = removeFromSubtree(node.lower, run);
    node.upper = removeFromSubtree(node.upper, run);
    return node.runs.isEmpty() && node.lower == null && node.upper == null ? null : node;
  }
}
