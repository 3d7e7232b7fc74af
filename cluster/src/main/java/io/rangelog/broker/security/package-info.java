/**
 * Authenticates clients by token, and decides what each may do. {@link
 * io.rangelog.broker.security.AccessRules} holds every rule.
 *
 * <p>Invariants: a request or frame without a rule is refused; a request is checked on the broker
 * that the client is connected to, before it is forwarded; a connection's rights never change, so a
 * change of its token closes it; the data path never waits for a check, and treats a topic that is
 * not allowed like one that it does not hold. The network runtime authenticates peers.
 */
package io.rangelog.broker.security;
