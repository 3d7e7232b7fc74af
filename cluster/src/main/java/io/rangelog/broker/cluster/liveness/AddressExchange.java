package io.rangelog.broker.cluster.liveness;

import io.rangelog.broker.cluster.link.ControlLinks;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.proto.MovedAddresses;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.broker.cluster.registry.ClusterView;

/**
 * Lets brokers that have changed their addresses find each other through their seeds. The root
 * group registers a new address only once a majority of its own members are connected.
 */
public final class AddressExchange {
  private static final long REQUEST_INTERVAL_NANOS = 1_000_000_000;

  private final LocalBroker local;
  private final ControlLinks links;
  private final BrokerDirectory directory;

  public AddressExchange(LocalBroker local, ControlLinks links, BrokerDirectory directory) {
    this.local = local;
    this.links = links;
    this.directory = directory;
  }

  /**
   * Asks the seeds for as long as {@code view} lacks this broker's address. No peer dials such a
   * broker, and all addresses in its {@code view} may be outdated.
   */
  public void tick(ClusterView view) {
    Registration own = view.findBroker(local.getBrokerId());
    if ((own == null || !own.getEndpoint().getAddress().equals(local.getSender().getAddress()))
        && local.isIntervalDue(REQUEST_INTERVAL_NANOS)) {
      for (String seed : local.getConfig().seeds()) {
        links.send(
            seed,
            PeerFrame.newBuilder().setMovedAddresses(MovedAddresses.newBuilder().setRequest(true)));
      }
    }
  }

  /** An address is only a hint: its broker identifies itself in the answer to the probe. */
  public void onMessage(Sender sender, MovedAddresses message) {
    if (message.getRequest()) {
      links.send(
          sender.getAddress(),
          PeerFrame.newBuilder()
              .setMovedAddresses(
                  MovedAddresses.newBuilder().addAllAddresses(directory.listMovedAddresses())));
    }
    message.getAddressesList().stream()
        .filter(address -> !directory.hasHeardFrom(address))
        .forEach(links::probe);
  }
}
