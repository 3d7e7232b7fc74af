/**
 * The open-loop generator. Send times, topics, keys and sizes follow from the scenario's seed alone
 * and never from the cluster's speed: a thread that falls behind sends late, and the lateness
 * counts as latency. Threads share the key spaces but no mutable state.
 */
package io.rangelog.bench.load;
