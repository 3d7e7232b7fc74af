# A client behind a slow link repeated the same frame forever

**Found by** independent model testers (case `reads/02`, and a later find with a producer behind 1 Mbit/s and nine brokers).

**How it showed.** A consumer behind 8 Mbit/s downloaded 50 MB and printed no record. A producer that used a forwarder never stored a
record of 200 KB. Health was `ok` both times.

**Cause.** Every timeout counted whole frames. A frame that took longer than 750 ms looked like silence, so the client closed the
connection and requested or sent the same frame again. A forwarder's standby and the periodic review of paths discarded such a frame too.

**Fix.**

- `ConnectionHandler.onPartialFrame` reports each read that completes no frame. It is counted before TLS, which holds back up to 16 KiB.
- The receiver tells the sender. A direct producer's heartbeats carry the count of such reads, and a forwarding link sends an empty
  batch every 75 ms. Either restarts the sender's timeouts, and delays a change of path.
- A lossy link can have real gaps above 750 ms. `TimeoutBackoff` doubles the timeout from the second successive connection that fails
  before it completes a transfer, up to 32 times the setting. A producer then prefers the direct path until its next acknowledgement.

**Rejected.** Smaller frames only move the threshold, and a record of 1 MiB is one frame. An allowance per outstanding byte, as
`ReceiptMonitor` has, would delay the failover from a paused forwarder by seconds, and still assumes a lowest rate.

**Tests.** `SlowLinkTest`, for which the simulated network now delivers parts of frames, and `NettyRuntimeTest.reportsEachReadThatCompletesNoFrame`.

**Cost.** One more pipeline handler per connection. After two failed connections in a row, the next failure takes longer to detect.
On a link with long gaps, each large record may be started two or more times. Replication between brokers got [a later fix](large-block-causes-recovery.md).
