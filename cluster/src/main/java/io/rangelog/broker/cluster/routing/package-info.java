/**
 * Brings client requests, stream reports and registrations to the leader of their Raft group. A
 * message is never relayed: its origin buffers it briefly while no live leader is known, and a new
 * leader announces itself to every broker. Every client request is answered exactly once.
 */
package io.rangelog.broker.cluster.routing;
