/** Measures the throughput of one broker's HTTP API, and checks every record that it reads back. */
package io.rangelog.bench.http;
