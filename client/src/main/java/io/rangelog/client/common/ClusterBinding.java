package io.rangelog.client.common;

import io.rangelog.client.ClientConfig;
import io.rangelog.protocol.ClusterIds;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The one cluster that a client uses in its life: the configured one, or the first that answers a
 * control request. Every other connection follows such an answer. All loops of a client share it.
 */
public final class ClusterBinding {
  private final AtomicLong clusterId;
  private volatile boolean hasAnswer;

  public ClusterBinding(ClientConfig config) {
    clusterId =
        new AtomicLong(
            config.clusterId().isEmpty()
                ? ClusterIds.NONE
                : ClusterIds.parseId(config.clusterId()));
  }

  /** Returns {@link ClusterIds#NONE} until the client is bound. */
  public long getClusterId() {
    return clusterId.get();
  }

  /** Binds an unbound client to {@code id}, and returns whether that is the client's cluster. */
  public boolean tryBind(long id) {
    if (!clusterId.compareAndSet(ClusterIds.NONE, id) && clusterId.get() != id) {
      return false;
    }
    hasAnswer = true;
    return true;
  }

  /** Returns whether the client's cluster has answered a control request. */
  public boolean hasAnswer() {
    return hasAnswer;
  }
}
