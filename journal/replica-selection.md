# Which replica and which socket serve a consumer

After a rolling restart, the three brokers of release 0.2.0 delivered 653, 409 and 0 MB/s, because a consumer selected again only after a failure, and then preferred the brokers that
it was connected to. On a shared client, 50 lagging consumers also raised the live ones' p99 to 20 s.

## Returning

Every 10 to 30 s, a consumer moves each stream to the replica that its fixed random ranking prefers.

| Option | Verdict |
|---|---|
| Move after a handshake | Built first. A replica that is starting or behind would hold the subscription for 400 ms. |
| Subscribe to one hash of the stream, and move after a delivery | Chosen (`ReplicaProbe`). An idle stream does not move, and costs nothing where it is. |
| Brokers report their load, and clients move to the lower one | Not built. It would also remove the variance of the ranking, which is 10% per broker for 200 consumers. |

A wrong guess led to the probe: a delay of 414 ms in `HealingTest.rollingRestartDelaysNoRecordByMoreThan100Millis` looked like such a held subscription, and stayed with the probe. The new random draws had exposed an old fault.
A recovery chose a broker that had just started as the leader, and that broker first waited for its peers' clocks. `SuccessorSelector` now prefers another survivor.

A consumer whose records are over 30 s old moves to each stream's first replica, so that replays share a cache. The age of the cursor would be the wrong signal, since it is old on any idle topic.
A broker that redirects as saturated is avoided for 30 s, and twice as long at each repetition.

## Sockets

Sessions that are over 2 s behind share no socket with live ones. A backlog in the socket buffers also made a healthy connection time out: the heartbeats behind it reported a credit as
missing for longer than 750 ms. That timeout now restarts while old records arrive. `ReplicaSelectionTest.heartbeatsThatWaitBehindABacklogDoNotCloseTheSocket` passed without the fix until its backlog fitted into the socket buffer, because a broker queues no heartbeat
behind its own unsent frames.

## Measurements

One run each at `a092903c`, with 200 services on four clients and three unpinned brokers, on a shared 32-core machine at a load average of about 40. Neither had a violation.

| Scenario | Result |
|---|---|
| `fan-out-rolling-restart.json` at 3,000 records/s, about a minute after the last restart | The brokers sent 35, 43 and 47 MB/s, which is within 15% of the mean. |
| `catch-up.json` at 12,000 records/s, with 50 services resuming 10 s behind | They caught up in 2 s, during which the live p99 was 73 and 22 ms. Over the whole run it was 156 ms. |

At 36,000 records/s on brokers of one core that were saturated before the resume, the live p99 was 3.2, 3.5 and 10.5 s (`a0a68b40`), against 17.6 and 22.4 s with the old client and read path. Two of the three new runs caught up, and no old one did.

The gains of the separate sockets and of the shared replica were not measured apart from the brokers' chunk cache. The count of connections on 90 brokers was not measured either; the return ignores which brokers are connected, so it may rise.
