# A worker trusted outdated answers of its coordinator

An independent model tester suspected these from reading. Simulator tests confirmed the first two.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `commit` returned true, and nothing was stored. | After a leave that timed out, the session kept what it believed to be stored, although a reset had lowered it. | Each new generation takes the cluster's cursor as it is. | `GroupSessionTest.commitIsStoredAfterALeaveThatTimedOutAndAReset` |
| `isAtEnd` was true while keys were moving to the worker. | It used the last heartbeat, which could be a second older than the end. | The end counts only once a heartbeat that was sent after it has been answered, and while the lease holds. | `GroupSessionTest.workerIsNotAtItsEndWhileItHasNotHeardOfKeysThatMovedToIt` |
| A join could pair one topic's name with another's ID. | Nothing compared them. Such a group reads nothing more than its token allows, but no list shows it. | Routes carry the name, and the group is dropped like one of a deleted topic. | `GroupShardTest.groupIsDroppedIfItsTopicIdHasAnotherName` |

`isAtEnd` now comes up to 125 ms and one round trip later. It describes one worker at one moment: keys can still move to a worker after it has reported its end.
