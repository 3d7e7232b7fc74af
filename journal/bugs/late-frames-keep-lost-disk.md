# `declare-lost` kept the disk of a killed broker

**Found** on three real brokers. One was killed during a partition. Seconds after the partition had healed, `declare-lost --accept-data-loss` retired no disk, and reported an acceptance.

**Cause.** The command sent a probe, and then counted any frame that arrived afterwards, or gossip, as the reply. A kernel retransmits the unacknowledged frames of a process that has exited.
`cluster restore` used the same inference, so it succeeded without a broker whose failure was not yet detected.

**Fix.** `ProcessProbe` opens a new connection, on which only a running process can reply. That needs no new field, so brokers of 0.2.0 answer too. A hint without a reply decides nothing:
`declare-lost` probes again until the hint expires. If it remains for eight rounds, as in a partial partition, the command fails with `UNAVAILABLE` and declares nothing.
The message of `ACCEPTANCE_TIMEOUT` now says when the broker keeps its disk.

**Test.** `ProcessProbeTest`; all six cases fail without the fix. On three real brokers, with the command timed just before the kernel's retransmission, the killed broker counted as running in two of three runs before the fix,
and in none of three after it. Four runs without that timing had not reproduced it.

**Other uses of the hint** (`findLikelyProcess`), which are unchanged:

| Use | Why a late frame is harmless |
|---|---|
| `WaitAdvice`, `LeaderTable` | They only word the advice of one status response. |
| The last step of a restore | It only narrows an acceptance for processes that have replied to the probe. |

A registration is refused for good only after repeated refusals, each of which needs a further frame (`repeatProbe`). `DuplicateDiskCheck` needs a link that is up, and frames 2 s apart. Either can only make a starting process exit.
