package io.rangelog.kafka;

/**
 * Describes a validated record batch of a Kafka producer.
 *
 * @param producerId is negative unless the producer is idempotent
 * @param fingerprint a hash of its records, which is 0 unless {@code producerId} is fingerprinted
 * @param sizeBytes of its uncompressed records
 * @param heapBytes an upper estimate of what its records occupy until they are acknowledged
 */
record Batch(
    long producerId,
    short producerEpoch,
    int baseSequence,
    int recordCount,
    long fingerprint,
    int sizeBytes,
    long heapBytes) {}
