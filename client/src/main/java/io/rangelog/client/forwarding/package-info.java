/**
 * Internal: the network path of each produce connection. In a large cluster, a client keeps one
 * link per <i>ingress group</i> of brokers, and that link's broker forwards to the group's leaders.
 * Paths affect only delay: a change of path closes one connection and opens another, after which
 * the client resends its unanswered records in order.
 */
package io.rangelog.client.forwarding;
