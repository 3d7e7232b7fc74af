# A producer found a forwarder, and still waited for its direct handshake

**Found** when the simulated clients began to count as TLS clients. A send to a leader that only one other broker reaches took 6.5 s instead of under 5 s.

**Cause.** A TLS handshake gets six silence timeouts, which is 4.5 s. `ForwarderSearch` found the forwarder after 1.1 s of that, but only the next connection used it.

**Fix.** A direct connection that has not opened ends as soon as a probe has reached its leader.

**Test.** `FallbackPathTest#producerTriesEachForwarderBeforeItRepeatsOne`, which failed in 6 of 8 seeds.
