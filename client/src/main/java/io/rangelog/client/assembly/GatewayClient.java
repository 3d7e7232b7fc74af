package io.rangelog.client.assembly;

import io.rangelog.client.Admin;
import io.rangelog.client.GroupAdmin;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.control.CallGuard;
import io.rangelog.client.group.GroupMembership;
import io.rangelog.client.group.JoinedWorker;
import io.rangelog.client.group.VisibleGroups;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What each client also implements for the HTTP gateway. It is no part of the public API. */
public interface GatewayClient extends RangelogClient {
  /** Returns whether a produce quota has delayed the client within the last second. */
  boolean isThrottled();

  /** Returns the total time for which the client was throttled, which no send timeout counts. */
  long getThrottledNanos();

  /** Returns whether {@link #shedUnavailableRecords} would free memory. */
  boolean hasSheddableRecords();

  /** Fails all but the oldest waiting records of unavailable keys, until their outage has ended. */
  void shedUnavailableRecords();

  /** Runs {@code onAvailable} on the I/O thread if a probe finds an available key of the topic. */
  void probeTopic(String topic, Runnable onAvailable);

  /**
   * Returns a <i>temporary</i> producer. Its caller chooses the sequences, but its ID is an
   * automatic one, which brokers may forget early. Each of its batches must therefore have a send
   * time.
   */
  CompletableFuture<SequencedProducer> createTemporaryProducerAsync(String topic, String name);

  /** Returns an admin for one change of a topic. */
  Admin createAdmin(CallGuard guard);

  /** Returns an admin for one change of a group. */
  GroupAdmin createGroupAdmin(CallGuard guard);

  CompletableFuture<VisibleGroups> listVisibleGroupsAsync();

  /** With {@code previous}, it joins only that group, and fails if the group no longer exists. */
  CompletableFuture<JoinedWorker> joinWorkerAsync(
      String topic,
      String group,
      GroupOptions options,
      CallGuard guard,
      @Nullable GroupMembership previous);
}
