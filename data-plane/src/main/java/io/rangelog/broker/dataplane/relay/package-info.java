/**
 * Carries consume connections as channels, so that a worker with many sources needs one socket, and
 * a source writes once per relay instead of once per worker (journal/delivery-relay.md).
 *
 * <ul>
 *   <li>A relay only copies frames. The source checks the client's token, rights and quota, and
 *       decides every position, as on a direct connection.
 *   <li>A delivery states no start position, so no frame is ever dropped from an open channel. At
 *       any limit, the channel or its link closes, and the client continues from its cursor.
 *   <li>A link is never compressed, because it mixes the records and tokens of different clients.
 * </ul>
 */
package io.rangelog.broker.dataplane.relay;
