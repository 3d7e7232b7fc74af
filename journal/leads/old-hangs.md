# Four old reports of hangs that were not reproduced

These come from the list of known bugs, where they were collected by reading the journal. None led to a change of its own.

| Report | What was run | Result |
|---|---|---|
| K37: a broker misses a topic's deletion, and `TOPIC_NOT_FOUND` comes 30 s late. | `MissedDeletionTest` drops the first `Delete` to each of the three replicas, with an idle consumer in each rack. | All consumers get the error within 5 s. A leader that misses both the fence and the `Delete` was not tested. It still reports only every 30 s, so the documented limit stays. |
| K28: a new worker gets no record under continuous splits, merges and handoffs. | An independent model tester ran six brokers with 467 forced operations. | New workers had a record within 0.3 s. The cause of the old report is unknown. |
| K32: consumers on shared connections never catch up; two runs with TLS had an unnamed violation. | `SharedConnectionBacklogTest`: 16 consumers on one client start 8 s behind, with a tiny tail cache and a link with half as much capacity again as they need. All catch up, so sharing starves none. The original needs millions of deliveries per second on an idle machine, and was not run. | [security.md](../security.md) records that the same TLS command later gave `NOT_DRAINED`, a drain timeout of the benchmark, and passed with the default timeout. The first half is a limit of throughput ([fan-out.md](../fan-out.md)), and is open. |
| K34: waits of 7 to 20 s in a rack cut among 1,000 brokers; healthy brokers take themselves for slow in rolling restarts. | Nothing. It needs 60 machines. | That run had 17 brokers per four cores, and many false verdicts, as in the [election storm](../bugs/election-storm.md). Whether that fix shortens the waits is unknown. |
