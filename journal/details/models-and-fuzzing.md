# Models and fuzzing

## Spin models

```sh
apt-get install spin gcc libc6-dev
bin/check-model                                            # also part of bin/test
MAX_BLOCK_COUNT=4 MEMORY_LIMIT_MIB=4096 bin/check-model    # a larger seal model
MAX_FAULT_COUNT=2 bin/check-model                          # a larger election model
```

The models cover safety only. They are written from the code, and nothing checks that the two stay
equal.

### Seals

`model/seal.pml` follows one hash interval on one stream with three replicas. The interval is handed
to the stream, receives records, is handed away and may return, while two coordinators compete to
recover the stream. Any step may be delayed forever, so the leader may be stale. Any replica may
crash any number of times and lose its unsynced writes. In every state, a subscriber tries each view
that a replica has or once had. `model/properties.pml` and `model/subscriber.pml` assert I1, I3, I4
and I7, and that each acknowledged or sealed record is durable on a majority.

| Blocks | States | Transitions | Time on one core | Memory | Result |
|---|---|---|---|---|---|
| 3 | 3,221,022 | 35 M | 11 s | 0.6 GiB | Complete search, no violation |
| 4 | 24,943,867 | 291 M | 101 s | 3 GiB | Complete search, no violation |

The script also fails if a statement is unreachable, or if a planted bug does not violate its property:

| Switch (`-DBUG_...`) | Violates |
|---|---|
| `SHORTEST_LOG`, `NO_FENCE`, `ACKNOWLEDGEMENT_BEFORE_FSYNC`, `FENCE_REPORT_BEFORE_FSYNC`, `RESTART_WITHOUT_FENCE`, `NO_COMPARE_AND_SET` | I4 |
| `NO_COPY` | Durability |
| `SEAL_BELOW_SEGMENT_START` | I1 |
| `SEAL_AT_UNCOMMITTED_MARKER`, `SERVE_UNCOMMITTED_BLOCKS` | I3 |
| `ADVANCE_WITHOUT_OWNERSHIP`, `ADVANCE_WITHOUT_BLOCKS` | I7 |

This model takes Raft as one atomic log, and has the other stream of a handoff only as metadata. It
omits splits and merges, producer state and retention.

### Handoffs at a promised position

`model/handoff.pml` has a producer that sends two records of one key to the source and the target of a handoff, and
repeats them at any time. The source's leader promises an end position, and the coordinator may seal there before the
end marker exists. Either stream may be recovered at any step. The model asserts that every acknowledged record is
stored (I4), only once (I5) and in send order (I6). The complete search has 2,335 states. Three planted bugs fail: a block
that passes the promised position, and a target that takes records at the seal or at an uncommitted marker.

### Recovery on disks that lose writes

`model/recovery.pml` has one block on three replicas. Each replica may be killed, rebooted, rolled
back or damaged any number of times, and may be declared lost. The coordinator decides from replies
of any age. The model asserts that the sealed end includes an acknowledged block as long as a disk
that is not declared lost holds it. It also asserts that a block is omitted only with a reported
loss or after a rollback that the disk does not detect. The complete search has 5.6 M states. Ten planted bugs fail, among
them a timeout in place of a reply, an acknowledgement from a disk generation that the stream does not
name, and a seal without a second round of replies.

A broker that was already lost when the stream opened cannot acknowledge a block, so no recovery
waits for it. The model treats its disk as declared lost unless it has replied.

### Elections on disks that lose writes

`model/election.pml` has one Raft group on four disks, with majority and unanimous elections,
learners, promotions and removals. A fault is a reboot, a restore of an older log, or a lost disk.
The model asserts that every new leader holds each entry that a majority has acknowledged, and all
entries before it, as long as that entry survives on a disk that is not declared lost. Eight planted
bugs fail, among them a timeout in place of a vote. It does not model when an election needs an
accepted loss; `RestoreTest` covers that.

| `MAX_ENTRY_COUNT` | `MAX_FAULT_COUNT` | States | Result |
|---|---|---|---|
| 2 | 1 | 591,631 | Complete search, no violation |
| 2 | 2 | 8,881,384 | Complete search, no violation |
| 3 | 1 | 15,220,199 | Complete search, no violation |
| 3 | 2 | 174 million | No violation, with hash compaction (`-DHC4`, 10 GiB), which may skip a few states |

An election is one atomic step, the process on a lost disk stops at once, and a leader keeps at least
two voters. The faults may be of any kinds. The model has one change of the group's placement, and does not count the log
of a member that has been removed as a copy.

## Fuzzing

The normal build replays the seeds and the inputs under `fuzz/src/test/resources`. This generates new
inputs, for four targets at a time:

```sh
JAZZER_FUZZ=1 mvn -pl fuzz -am test -Dtest='*FuzzTest' -DforkCount=4 -DreuseForks=false \
  -Djazzer.max_duration=3m
```

The runs of `BrokerFuzzTest` below added `-Djazzer.trace=cov`. Jazzer saves a failing input among the
resources, where it becomes a regression test. All targets run in a 256 MiB heap. A parser may throw
only `MalformedDataException` or the API's error, and allocate only in proportion to its input.

| Target | Input, and further checks | Minutes | Inputs |
|---|---|---|---|
| `FrameFuzzTest` | Frames and both sides of the handshake; the same result for two chunk sizes | 3 | 3.9 M |
| `ProduceRequestFuzzTest` | An accepted request makes a readable block | 3 | 1.8 M |
| `DeliveryFuzzTest` | Deliveries and record headers; positions are within bounds | 3 | 12.2 M |
| `DeliveryFuzzTest#decompressDelivery` | Compressed deliveries; the native LZ4 code gives no coverage feedback | 1 | 4.3 M |
| `BlockFuzzTest` | Also with corrected checksums | 3 | 4.6 M |
| `SpanSetFuzzTest` | Accepted spans are sorted, and survive encoding | 3 | 7.2 M |
| `HeaderFilterFuzzTest` | Text and encoded filters; the match equals that on decoded headers | 0.5 | 1.0 M |
| `CursorFuzzTest` | Text and bytes, also with corrected checksums; split and merge | 3 | 0.7 M |
| `ProducerStatePageFuzzTest` | The state can be exported afterwards | 3 | 3.4 M |
| `StorageFuzzTest` | A mutated data directory opens, and returns only what was written. With corrected checksums, it may refuse to open | 3 | 0.5 M |
| `BrokerFuzzTest` | Frames on produce, consume and control connections of 1 or 3 simulated brokers. No broker fails, and other clients keep their connections and their service | 5 + 3 | 42,749 + 10,783 |

These runs were recorded at commit `fe81c22b`, before release 0.1.0. They used one core each of a shared 32-core machine, and found nothing.
`ForwardingFuzzTest`, which sends channel frames to a forwarder, has no recorded run. Its target for relays has passed 400 random inputs of 600 bytes.
`DeliveryFuzzTest#decompressBatch` and `readBatchContent` have each passed 0.9 M inputs in 20 s.

Inputs are at most 4 KiB, and `BrokerFuzzTest` limits a topic to 64 ranges, so fuzzing does not test
the cost of large valid requests. Frames between brokers are not fuzzed,
apart from blocks and producer state pages.
