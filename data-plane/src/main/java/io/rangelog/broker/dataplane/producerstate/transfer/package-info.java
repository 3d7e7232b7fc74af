/** Writes producer state to disk, and transfers it between brokers in pages. */
package io.rangelog.broker.dataplane.producerstate.transfer;
