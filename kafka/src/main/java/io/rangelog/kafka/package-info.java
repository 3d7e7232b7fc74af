/**
 * A listener that takes records from Kafka producers, and sends them on through the Java client.
 *
 * <p>It stores nothing itself, so any broker's listener can take any request. A Kafka partition
 * only scopes a producer's sequences: records are routed by their keys, like all others.
 */
package io.rangelog.kafka;
