# HTTP workers evicted each other before their commits

**Found by** an independent model tester: `interfaces/03`.

**How it showed.** With a backlog, 80 workers got `WORKER_NOT_FOUND` for 2,268 of 2,307 commits, and processed the same records forever.

**Cause.** Above 64 MiB of prefetched records, the gateway removed the workers whose last request was oldest, which were those about to commit.

**Fix.** Such a worker loses only its prefetched records (`GroupConsumer.discardPrefetchedRecords`). It keeps its keys and its open batch, and its next poll reopens the consumer where the last one ended.
A smaller prefetch limit would not do, because each broker may exceed it by a record of 1 MiB.

**Test.** `WorkerMemoryTest#workerThatDiscardsItsPrefetchedRecordsCommitsAndContinuesExactly`.

**Cost.** Above the limit, records are fetched more than once, and a poll first subscribes again.
