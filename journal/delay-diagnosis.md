# Naming the cause of a delay

## Problem

A leader that paused for 300 ms every 2 s raised `write_delay_seconds`, and logged nothing. The runbook asked the
operator to subtract histogram buckets of two scrapes for each broker. Even then it could not tell a pause from
a lack of CPU, or slow followers from a slow network, and neither the CLI nor the console showed any of it.

## Options

The rejected options were rejected by reasoning, and not built.

| Question | Rejected | Chosen |
|---|---|---|
| Pause or CPU? | `loop_delay` alone, which both lengthen | A thread sleeps for 25 ms at a time. Its lateness minus its wait in the run queue, from `/proc/thread-self/schedstat`, is a pause. `loop_delay` outside pauses is CPU. |
| Disk | A histogram of fsyncs, which records nothing while one hangs | The same thread samples the age of the oldest write that is not durable. |
| Network | The time of a request, which includes the peer's pauses. The kernel's RTT estimate, which includes delayed ACKs. | The time of a TCP handshake, which the peer's kernel answers |
| Collection | Asking every broker, which takes 90 connections per console refresh and blocks on a paused broker | About 15 bytes in each broker's gossip |
| Hot keys | A sketch per leader, which costs time per record and must hide keys from tokens without `consume` | A consumer that counts the keys of 2 s, on request. Metrics therefore name no key. |

## Results

Three broker processes ran in separate network namespaces with 2,000 records/s, on a machine with a load average
of about 100 on 32 cores. Each fault hit broker 1, and `cluster status` asked broker 0 about 13 s later. One run each.

| Fault | `mainCause` | Pause, CPU, disk and network, in ms |
|---|---|---|
| None | No row | 0, 20, 31, 1 |
| `SIGSTOP` for 300 ms every 2 s | `pause`, and a log line for each | 307, 17, 4, 2 |
| 150 ms added to each fsync | `disk` | 0, 13, 236, 0 |
| 40 busy loops on its only core | `cpu` | 0, 200, 71, 19 |
| Its link limited to 20 Mbit/s, and saturated | `network`; brokers 0 and 2 name only peer 1 | 0, 10, 3, 122 |

On that overloaded machine, brokers without an injected fault also had rows at times, with 50 to 60 ms for the
disk or the CPU. The cost of the two threads, 40 wake-ups and 2 connections per second, was not measured.
Packet loss was not injected, because the kernel had no `netem`.
