package io.rangelog.simulator.history;

import java.util.Collection;
import java.util.Collections;
import java.util.List;

/**
 * A fault as an operator would log it.
 *
 * @param hosts the faulty hosts
 * @param peerHosts empty if {@code hosts} are faulty as a whole; otherwise only the links between
 *     the two lists are faulty
 */
public record Impairment(
    String description,
    List<String> hosts,
    List<String> peerHosts,
    long startNanos,
    long endNanos) {

  public boolean overlaps(long fromNanos, long toNanos) {
    return startNanos <= toNanos && endNanos >= fromNanos;
  }

  /** Returns whether the fault concerns a member of {@code group}, or a link inside it. */
  public boolean affects(Collection<String> group) {
    return !Collections.disjoint(hosts, group)
        && (peerHosts.isEmpty() || !Collections.disjoint(peerHosts, group));
  }
}
