/** The benchmark of {@code bin/measure-pipelines}: exactly-once copying on Rangelog and Kafka. */
package io.rangelog.bench.kafka.pipelines;
