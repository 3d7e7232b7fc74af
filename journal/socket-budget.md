# Descriptors, socket memory and settings

## Problem

Connections and storage took descriptors from one pool, and a failed `open` halts a broker. Three brokers
under `ulimit -n 1024` and one client that leaked consumers ended with all three halted. Separately, each
consumer that stopped reading held a send buffer of several MiB in the kernel.

## Descriptors

A limit per listener would have missed the HTTP server and the gateway's own clients, so one
`SocketBudget` counts every socket of the process. A single threshold would let a leak keep out the
operator and the other brokers, and a limit per client does not help on one host, where all clients have
one address. Accounts are therefore per client and connection kind, and large accounts are refused first.

The first test still refused the operator. A refused consumer marked the broker as suspected, which made
its client replace the control connection, and each replaced connection lingered for 5 s. A refusal now
causes no suspicion.

## Socket memory

| Option | Outcome |
|---|---|
| A fixed `SO_SNDBUF` | Not built: it turns off autotuning, and so limits a distant consumer's rate. |
| A buffer that shrinks with the connection count | Not built: the same, for late connections. |
| **`TCP_NOTSENT_LOWAT` of 128 KiB** | A stalled reader has a zero window, so all of its bytes are unsent. Bytes in flight stay unlimited. |

The HTTP server moved from NIO to epoll for this option. Its effect on throughput was not measured.

## Results

One run each, with three broker processes on loopback.

| Run | Release 0.1.0 | With the budget |
|---|---|---|
| Up to 3,500 leaked consumers, `ulimit -n 1024` | All brokers halt with `Too many open files` | 2,618 consumers get `RESOURCE_EXHAUSTED`. Brokers hold 391 descriptors, and produce and topic creation work. |
| 1,500 consumers in a stopped process, then 12,000 records of 1,000 bytes: the sum of the brokers' send queues in `/proc/net/tcp` | 4,136 MiB | 185 MiB |

## Settings

Checks in each configuration record would also bind the simulator, which draws tiny values on purpose, and
a record does not know the JVM's limits. `TuningBounds` therefore checks what an operator passes: positive
unless a rule says otherwise, so that a new setting is never unchecked. The documented example, a tail
cache of 256 MiB beside the default heap, left no off-heap memory for replication once the clients' buffers
were full. Refusing it would have broken that example, so the clients' default buffers now shrink instead.
