# A worker kept its keys without reading them

Found by an independent model tester.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a shortage of sockets, each poll of a running worker threw `RESOURCE_EXHAUSTED` for good. | A change of keys opens a new plain consumer. That counted as a new client, and its failure is permanent. | `SliceReader` logs the refusal, and opens another consumer at the same cursor. | `SliceReaderTest` |
| An interrupted `joinGroup` still joined, and its unreachable worker held half of the keys. | The future stayed open, so nobody closed its result. | A blocking call that gives up closes the worker or consumer that it later yields. | `GroupSessionTest.workerOfAnInterruptedJoinLeavesItsGroup` |

Cancelling the future was rejected, because it can complete between the interrupt and the cancellation. The first fix has a cost: a new
worker whose join was admitted now waits for connections too, instead of failing.
