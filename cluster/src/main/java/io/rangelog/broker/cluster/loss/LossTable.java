package io.rangelog.broker.cluster.loss;

import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.cluster.MembershipException;
import io.rangelog.broker.cluster.link.ControlLinks;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.proto.LossDeclarations;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.protocol.Messages;
import io.rangelog.storage.StateLog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores this broker's set of declarations, and sends it to each peer whose set differs. */
public final class LossTable {
  private static final Logger LOG = LoggerFactory.getLogger(LossTable.class);
  private static final String LOG_NAME = "cluster-lost-disks-v1";
  private static final long RESEND_INTERVAL_NANOS = 200_000_000;

  private final LocalBroker local;
  private final ControlLinks links;
  private final Runnable onChange;
  private final StateLog log;
  private final Set<String> recentRecipientAddresses = new HashSet<>();

  private final Map<Integer, Long> hashesByBrokerId = new HashMap<>();

  /** Includes the declarations that are not durable yet, and therefore not in effect. */
  private DeclaredLosses writtenLosses = DeclaredLosses.NONE;

  /**
   * Recovers the declarations into {@code local}.
   *
   * @throws MembershipException if this broker's disk is among the lost ones
   */
  public LossTable(LocalBroker local, ControlLinks links, Runnable onChange) {
    this.local = local;
    this.links = links;
    this.onChange = onChange;
    this.log = local.getStorage().openStateLog(LOG_NAME, local.getLoop());
    for (byte[] entry : log.takeRecoveredEntries()) {
      writtenLosses =
          writtenLosses.addDeclarations(Messages.parse(LossDeclarations.parser(), entry));
      applyLosses(writtenLosses);
    }
  }

  /** Notes the sender of any frame of this cluster. */
  public void observeSender(Sender sender) {
    hashesByBrokerId.put(sender.getIdentity().getBrokerId(), sender.getLossDeclarationsHash());
    long ownHash = local.getSender().getLossDeclarationsHash();
    if (ownHash != 0
        && sender.getLossDeclarationsHash() != ownHash
        && recentRecipientAddresses.add(sender.getAddress())) {
      sendDeclarations(sender.getAddress());
    }
  }

  public void onDeclarations(LossDeclarations declarations) {
    if (!writtenLosses.addDeclarations(declarations).equals(writtenLosses)) {
      addDeclarations(declarations, () -> {});
    }
  }

  public void tick() {
    if (local.isIntervalDue(RESEND_INTERVAL_NANOS)) {
      recentRecipientAddresses.clear();
    }
  }

  void addDeclarations(LossDeclarations declarations, Runnable onApplied) {
    DeclaredLosses losses = writtenLosses.addDeclarations(declarations);
    writtenLosses = losses;
    log.replace(
        List.of(losses.declarations().toByteArray()),
        () -> {
          applyLosses(losses);
          onChange.run();
          onApplied.run();
        });
  }

  /** Returns whether the broker's last frame showed that it has stored the same declarations. */
  boolean isSharedWith(int brokerId) {
    return hashesByBrokerId.getOrDefault(brokerId, 0L)
        == local.getSender().getLossDeclarationsHash();
  }

  void sendDeclarations(String address) {
    links.send(
        address, PeerFrame.newBuilder().setLossDeclarations(local.getLosses().declarations()));
  }

  private void applyLosses(DeclaredLosses losses) {
    // Its logs may contradict what the others have decided without it.
    if (losses.isLost(local.getDiskId())) {
      throw new MembershipException(
          ("the data directory of broker %d (disk %x) was declared lost with 'broker declare-lost';"
                  + " move it away, and start the broker with an empty one")
              .formatted(local.getBrokerId(), local.getDiskId()));
    }
    LOG.info(
        "Disks declared lost: {}; with accepted data loss: {}",
        losses.declarations().getLostDiskIdsList().stream().map(Long::toHexString).toList(),
        losses.declarations().getAcceptedDiskIdsList().stream().map(Long::toHexString).toList());
    local.setLosses(losses);
  }
}
