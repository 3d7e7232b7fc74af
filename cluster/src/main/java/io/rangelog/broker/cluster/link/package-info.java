/**
 * PEER_CONTROL connections. A broker sends messages only on connections that it dialled, and the
 * accepting end only acknowledges them. The accepting end never closes a connection that is in use,
 * so a reset, a refusal or a missing acknowledgement is evidence about the peer. Delivery is best
 * effort.
 */
package io.rangelog.broker.cluster.link;
