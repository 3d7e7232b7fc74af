/**
 * Carries produce connections from clients to leaders as channels, so that a broker's packets do
 * not grow with the count of clients (journal/forwarding.md). A forwarder copies frames: it parses
 * no record, acknowledges nothing and never reopens a channel. The leader admits a channel with the
 * client's own handshake, so attempts, deduplication and rights stay between client and leader.
 */
package io.rangelog.broker.dataplane.forwarding;
