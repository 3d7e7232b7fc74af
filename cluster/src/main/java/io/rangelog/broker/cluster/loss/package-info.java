/**
 * An operator's declarations that disks are lost, which alone end a wait for a disk. They form a
 * set that only grows. Each broker stores it and exchanges it with its peers directly, because the
 * root group may be waiting too. See journal/old-disk-detection.md.
 */
package io.rangelog.broker.cluster.loss;
