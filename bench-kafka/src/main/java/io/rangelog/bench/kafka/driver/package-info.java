/**
 * Kafka behind the benchmark's driver interface. A partition holds one interval of the key hashes,
 * so that slices and the checker work as on Rangelog.
 */
package io.rangelog.bench.kafka.driver;
