package io.rangelog.broker.policy;

import io.rangelog.broker.cluster.BrokerLoad;

/**
 * A registered broker as the policies see it.
 *
 * @param suspected whether it failed as a leader a short time ago
 */
public record BrokerState(
    int brokerId, String rack, boolean alive, boolean suspected, BrokerLoad load) {}
