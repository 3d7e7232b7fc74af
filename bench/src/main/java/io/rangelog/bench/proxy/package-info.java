/**
 * A frame-aware loopback proxy, which injects network faults and detects seal steps without any
 * hook in the brokers. It does only what a network or a client can: it delays frames, ends
 * connections, and repeats requests. A connection never continues after a lost frame.
 */
package io.rangelog.bench.proxy;
