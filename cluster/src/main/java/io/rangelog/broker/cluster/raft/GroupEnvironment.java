package io.rangelog.broker.cluster.raft;

import io.rangelog.broker.cluster.link.ControlLinks;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.liveness.BrokerDirectory;
import io.rangelog.broker.cluster.registry.MembershipStore;
import io.rangelog.broker.cluster.registry.StateSync;

/** The parts of the control plane that exist from the start, and that the Raft groups build on. */
public record GroupEnvironment(
    LocalBroker local,
    ControlLinks links,
    MembershipStore store,
    StateSync stateSync,
    BrokerDirectory directory) {}
