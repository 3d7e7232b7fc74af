# The final check of client histories for release 0.3.0

A model that wrote none of the product ran unchanged brokers as separate processes, each in its own network namespace. It extended the checkers of the [earlier independent tests](leads/untested-in-0.3.md), which check each answer as it arrives.
The data directories were on tmpfs. The S3 server was SeaweedFS 4.18, behind a proxy that added 5 to 30 ms.
*S3 faults* means that 2 to 3% of the requests got a 503, no response, half a body or a delay of up to 2 s, or took effect up to 25 s after their connection had closed.
The machine had 32 cores and a load average of 100 to 400, so the runs have few faults, and say nothing about latency.

## Runs

Each row is one run of 2.5 to 7 minutes, with forced splits, merges and handoffs. None had an unreported loss, a gap, a repeat, a reordering or a record that was stored twice.

| Commit | Cluster and faults | Clients |
|---|---|---|
| `330b9a47` | 5 brokers with small caches and S3 faults. A power loss of all, a kill of two, two partitions, a pause and a graceful stop. | 485,000 native and 145,000 Kafka records, and 181,000 concurrent resends. Live, lagging, rewinding and filtered consumers, time windows, key reads, and four groups with stores and skips. |
| `330b9a47` | 3 brokers and a retention of 30 s. A kill of one, a kill of all, and a wiped disk. | 283,000 records and 354,000 resends. Four cursors got `CURSOR_EXPIRED`. |
| `330b9a47` | TLS, two token namespaces and S3 faults. Twice, all brokers and disks were destroyed under load, and restored from S3 on new addresses, with a broker fault before and during each restore. | 134,000 records, each stored once after the resends. Every consumer and group got one `DATA_LOST` per restore, and every stored record. |
| `330b9a47` | Two such restores without other faults | 140,000 records with the same result, and the billing example (below) |
| `99b21f0c` | Three such restores without other faults | 210,000 records with the same result. The billing workers did not start, because the harness lacked their libraries. |
| `99b21f0c` | 4 brokers, upgraded from 0.2.0 under load, finalized, and then archived with S3 faults. Ten kills, partitions, client pauses and periods of dropped responses. | 1.19 M records, 1.66 M resends, and requests for 1,534 splits and 1,740 merges. Filtered consumers ran throughout. Two lagging filtered groups started after the finalization, at a cursor of 0.2.0. At the end, the brokers held 3 MB and the archive 85 MB. |

## The billing example bills a resent charge again

Two unchanged workers billed 8,888 charges into PostgreSQL through two restores and worker kills. A trigger recorded each charge.
None was missing or out of order, but **897 were billed more than once**. Each of them had been billed after the last restore point, was lost with the cluster, and was resent as the manual instructs.
The manual says so ("A consumer that had read a lost record gets its resend too"), and the promise after a restore allows it. The example's README promises exactly once without that exception.
A checkpoint store cannot prevent it. The application needs an ID in each charge and a unique constraint on it, or must restore its database to the same time.

## Coverage

- **Covered:** the five guarantees, as far as answers show them; cursors with splits, merges, filters, keys, ends and time windows; groups with and without a store; skips; order and deduplication through the Kafka listener;
  reads across the archive; the rolling upgrade; the time that `cluster restore` prints; and `DATA_LOST` once per restore.
- **Not covered:** all delay limits; that other ranges keep serving; that a cursor expires no earlier than its retention; 3,000 splits with 600 consumers; a stall at a chosen step of a seal; real disks and direct I/O; damaged or full disks;
  clock steps; accepted losses and restores of data directories; the backup's reported age; HTTP, the Python and TypeScript clients and Flink; refusals for missing rights; and resource limits.

## Leads

- Records were delayed by up to 56 s in the run with the power loss, and by 31 s in the run with the kill of all brokers. The restart of the processes on the overloaded machine was not separated from the recovery.
- `S3ObjectStore` reads a body after `getObject` has returned, so its call timeout of 30 s probably does not bound a body that arrives slowly. This was neither run nor confirmed in the SDK's source.
- The assumptions about Kafka's protocol, TLS and direct I/O were not compared with their documents.
- Except for S3, the [earlier leads](leads/untested-in-0.3.md#leads-that-nobody-has-run) remain.
