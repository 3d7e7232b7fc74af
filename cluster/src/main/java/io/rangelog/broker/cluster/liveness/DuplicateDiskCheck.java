package io.rangelog.broker.cluster.liveness;

import io.rangelog.broker.cluster.link.ControlLinks;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.broker.cluster.proto.RegistrationRefusal;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.broker.cluster.registry.ClusterView;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a copy of a data directory from displacing its running original. A registered disk may send
 * from another address only once it no longer answers at the registered one.
 */
public final class DuplicateDiskCheck {
  /** Exceeds the time for which a frame of a process that has ended can be on its way. */
  private static final long MIN_OVERLAP_NANOS = 2_000_000_000;

  /** {@code probeNanos} is the time of the oldest probe that the original has not answered. */
  private record Claim(long incarnation, long firstNanos, long probeNanos) {}

  private record Frame(long diskId, long receiveNanos) {}

  private final LocalBroker local;
  private final ControlLinks links;
  private final Map<String, Frame> lastFramesByAddress = new HashMap<>();
  private final Map<Integer, Claim> claimsByBrokerId = new HashMap<>();

  public DuplicateDiskCheck(LocalBroker local, ControlLinks links) {
    this.local = local;
    this.links = links;
  }

  /** Returns false if the frame must be dropped, and refuses a sender that is certainly a copy. */
  public boolean admitSender(Sender sender, ClusterView view) {
    int brokerId = sender.getIdentity().getBrokerId();
    long diskId = sender.getIdentity().getDiskId();
    long nowNanos = local.getUptimeNanos();
    lastFramesByAddress.put(sender.getAddress(), new Frame(diskId, nowNanos));
    Registration registration = view.findBroker(brokerId);
    if (registration == null || registration.getDiskId() != diskId) {
      return true;
    }
    String address = registration.getEndpoint().getAddress();
    Frame original =
        address.equals(local.getSender().getAddress())
            ? new Frame(local.getDiskId(), nowNanos)
            : lastFramesByAddress.get(address);
    if (address.equals(sender.getAddress())
        || original == null
        || original.diskId() != diskId
        || links.isDown(address)) {
      return true;
    }
    Claim claim =
        claimsByBrokerId.merge(
            brokerId,
            new Claim(sender.getIdentity().getIncarnation(), nowNanos, nowNanos),
            (first, next) ->
                first.incarnation() != next.incarnation()
                    ? next
                    : new Claim(
                        first.incarnation(),
                        first.firstNanos(),
                        original.receiveNanos() < first.probeNanos()
                            ? first.probeNanos()
                            : nowNanos));
    // The link is also up if the old address leads to the sender itself.
    if (nowNanos - claim.probeNanos() >= MIN_OVERLAP_NANOS) {
      return true;
    }
    links.probe(address);
    if (original.receiveNanos() - claim.firstNanos() >= MIN_OVERLAP_NANOS) {
      links.send(
          sender.getAddress(),
          PeerFrame.newBuilder()
              .setRegistrationRefusal(
                  RegistrationRefusal.newBuilder().setRegisteredAddress(address).setAlive(true)));
    }
    return false;
  }
}
