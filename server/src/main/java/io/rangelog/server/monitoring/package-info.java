/** The health probes and Prometheus metrics of a broker process. */
package io.rangelog.server.monitoring;
