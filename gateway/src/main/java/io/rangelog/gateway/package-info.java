/**
 * Assembles the HTTP API and the web console that every broker process serves.
 *
 * <p>The gateway is an ordinary client of the cluster: it shares no thread and no state with the
 * broker, and holds nothing that a restart could lose.
 */
package io.rangelog.gateway;
