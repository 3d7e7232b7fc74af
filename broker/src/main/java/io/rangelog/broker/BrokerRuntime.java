package io.rangelog.broker;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import java.util.List;

/** The threads, network and disk on which one broker runs, real or simulated. */
public record BrokerRuntime(
    EventLoop controlLoop,
    EventLoop dataLoop,
    List<EventLoop> deliveryLoops,
    Network network,
    Disk disk) {}
