/** What clients and brokers share about the outboxes of consumer groups. */
package io.rangelog.protocol.outbox;
