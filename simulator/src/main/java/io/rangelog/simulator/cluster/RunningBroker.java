package io.rangelog.simulator.cluster;

import io.rangelog.broker.Broker;
import io.rangelog.runtime.EventLoop;
import io.rangelog.storage.engine.LogStorage;

/** The parts of one broker process that the simulator inspects. */
public record RunningBroker(Broker broker, LogStorage storage, EventLoop dataLoop) {}
