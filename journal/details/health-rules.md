# How health is computed

[Monitoring](../../docs/operate/monitoring.md) explains the report.

## Copies

| Column | Meaning |
|---|---|
| `keyPercent`, `intervals` | The share of the topic's keys that is affected, and their hashes. Beyond 256 intervals, or for a very long history, both overstate it. |
| `start`, `end` | For `history`, the append times of the affected records. An empty `start` means the topic's creation. |
| `missingBrokers` | The brokers whose copies are down or incomplete |
| `awaitedBrokers`, `commandsIfLost` | The brokers whose disks may hold the only copy of some records, and the commands that [give those disks up](../../docs/operate/lost-disks.md). A broker that reaches no majority lists no command. |
| `error` | Why a shard did not answer, that copies share a rack, that the answering broker may be cut off, or which other stopped brokers an accepted loss would wait for |

A follower of an open stream counts as working while it has all records that are older than 3 s. After it has been unreachable or further behind,
it must first receive all records of that time. A copy of a closed stream counts once its broker has reported it complete.

Copies that share a rack are `under-replicated` while another rack has a live, active broker and none of them. So is a shard whose
majority lies in one rack, if the live, active brokers allow a safer spread.
To test whether a particular rack could fail, run `broker safe-to-stop --what-if` with all of its brokers.

## Delays

| `mainCause` | Column | What the broker measures |
|---|---|---|
| `pause` | `pauseMillis` | The longest time for which its whole process was stopped. It logs every pause of 100 ms or more. |
| `cpu` | `cpuMillis` | How long work waited for a core or for a busy thread |
| `disk` | `diskMillis` | How long a write waited to become durable |
| `network` | `networkMillis`, `slowPeers` | The time of a TCP handshake with another broker, twice a second. A lost packet shows as 900 ms. |

`cpuMillis`, `diskMillis` and `networkMillis` leave out the pauses, and show the second-longest measurement. Each cause also
lengthens the measurements below it in the table, so `mainCause` is the first one that reaches a third
of the longest. Only on Linux can a broker tell a wait for a core from a pause.

## Safe stops

A drain announces a stop. `safe-to-stop` therefore also counts each other drained broker as stopped, unless all of the given brokers were drained before it.
Of two scripts that drain first, the later waits until the earlier has activated its broker, if both stops together are unsafe.
Two scripts that drain several brokers each at the same time can both get no. One of them must then activate its brokers. A yes with `--what-if` reserves nothing.
[Impaired](../../docs/design/placement.md#impaired-brokers) brokers count as stopped too, and so does a rebooted broker in each shard in which it cannot vote yet. The command says no if a shard does not answer. In a cluster of three, a drained broker remains a follower, and is safe to stop all the same.
