/**
 * A Flink source. A split is the cursor of a key slice, and a reader merges its splits into one
 * consumer. Every key is in exactly one split of each checkpoint.
 */
package io.rangelog.flink;
