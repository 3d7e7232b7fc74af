# Many long polls of large records filled the heap

**Found by** an independent model tester, by reading: K30.

**How it showed.** 120 clients long-polled records of 1 MB through one broker. With Base64 values on 8 cores the broker survived. With values of control characters, which JSON
escapes sixfold, and a JVM that saw 32 cores, it ran out of heap within seconds.

**Cause.** Only idle consumers were charged for their prefetched records. Each running poll took up to 16 records at once, and as many polls encoded at a time as there were cores.

**Fix.** Running polls are charged too, and the newest ones above 128 MiB get `OVERLOADED`. A poll starts with one record, and polls and encodes only within `EncodingBudget`, so that its records count as
prefetched while it waits. Workers followed later (`bugs/uncharged-connection-state.md`).

**Tests.** `HttpConsumerPoolTest#closesTheNewestRunningPollsAboveTheMemoryLimit` and `EncodingBudgetTest`.

**Cost.** About five polls of 1 MB records encode at a time, or twenty of full batches of small ones.

## The rest of lead L21

A disk read is queued before its credit is taken, and the first subscription of a connection is served first. 2,000 consumers at 1,000 different positions in 1.2 GB of 1 MB records halted no broker,
because a delivery loop runs eight reads at a time and `ClientAccounts` bounds the unsent frames. The starvation is in [bugs/subscription-starves-others.md](subscription-starves-others.md).
