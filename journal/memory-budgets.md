# One table of memory budgets

**Problems.** A design review and a tester, both models, found four.

- The sum of 20 budgets existed only in a test that read private fields by reflection, and a static object shared the heap.
- The limits on stored state followed the whole heap if the JVM's arguments had `-Xmx`. `-Xmx1g` thus gave twice the limits of the default 4 GiB.
- Spans and consumer groups ignored the free heap. They could need 27% of an explicit heap and 168 MiB, and 10% was kept free.
- A default broker took 528 to 549 MiB under a limit of 512 MiB, because the check at its start counted only the heap and the tail cache.

`MemoryBudgets` now defines the limits, and `broker run` passes one instance to each part.

| A rule under which limits rise with the heap | Judgement |
|---|---|
| Always the whole heap | No upgrade step, but the default limits grow eightfold, and no longer fit at once. A broker of release 0.2 could not import what a new one accepts. |
| **Always the base size, with `stored-state-bytes` to raise it** | Chosen. A cluster that relied on `-Xmx` above 512 MiB must add the setting before it upgrades. |

That rule first applied to spans too. An upgrade without the setting would then have dropped stored spans for good, whereas the other limits only refuse growth.
With `-Xmx` and no setting, spans therefore keep the released limit. That is the one limit that a smaller heap can still raise; remove the exception once a release has announced the setting.

**The reserve.** Followers and imports add spans without any check, so a check at admission cannot protect the heap. Their whole hard limit is withheld from topics, ranges and producer IDs instead.
Withholding only the unused part would need a count from the data loop; the fixed reserve counts used spans twice. The groups' 168 MiB and the spans together would leave nothing of a heap of 256 MiB,
so groups get at most an eighth of the heap. By calculation, a heap of 512 MiB now holds other state up to 50% instead of 90%.

**The container.** Off-heap budgets are derived from what the heap and the JVM leave. Three brokers took 300 MB of 1 MB records and served 12 HTTP readers, with `-XX:MaxRAM` instead of a cgroup; one run each:

| Limit in MiB | Peak anonymous and shared memory of a broker |
|---|---|
| 512 | Refused at the start |
| 704 | 561 MiB |
| 1,024 | 649 MiB |

**What remains.** The JVM's 192 MiB is an estimate from these runs. The queues to peers and the gateway's socket buffers do not shrink with the container, so many stalled peers can still exceed a small one.
The table's rows for topics, seals and the HTTP API restate ratios that their owners define.
The archive has no row yet, and simulations still do not measure a heap.
