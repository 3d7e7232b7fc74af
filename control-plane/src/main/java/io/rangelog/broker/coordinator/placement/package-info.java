/**
 * Decides which brokers hold which ranges and copies, and when a handoff or a repair starts.
 *
 * <p>This package only proposes plans, which the metadata validates. A wrong decision costs latency
 * or balance, but never a record.
 */
package io.rangelog.broker.coordinator.placement;
