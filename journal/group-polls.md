# Sizing a group's polls

**Problem.** A poll returned everything that was prefetched, about 70,000 records. At 2 ms per record
that outlasts the processing timeout of 60 s, so the commit was refused and the work repeated forever.
`GroupStartTest` reproduced it with 800 records at 100 ms each.

| Option | Result |
|---|---|
| A fixed limit, such as Kafka's 500 | Not built. It fails above 120 ms per record, and with a commit of 20 ms it caps a fast worker at 25,000 records/s. |
| A fixed time per batch | Not built. An application whose cost per batch exceeds that time shrinks to one record per batch. |
| Twice the fixed cost plus a thirtieth of the timeout, at most two thirds of the timeout | Chosen. The fixed cost is the shortest batch time since the last batch of at most 16 records. |

In `BatchSizeLimitTest`, which uses modelled times, no batch exceeds the timeout from 2 ms to 3 s per
record, a fast worker is unlimited from its fifth poll, and a sudden slowdown costs one timeout.

On three broker processes with a backlog of 2 M records, the documented loop with default options had no commit refused.
The machine was busy, so the last row's times are rough.

| Cost per record | Batch sizes | Progress |
|---|---|---|
| 100 ms | 16, 51, then 52 | 899 records in 91 s |
| 2 ms | 16, 256, then about 1,000 | 41,755 records in 91 s |
| None | 16, 256, 4,096, 63,982, then all that was prefetched | All in 1.4, 1.4 and 1.6 s, with the join and about 45 commits. A plain consumer took 1.6, 1.0 and 1.1 s. |
