# Deleting a topic whose streams still commit

## Problem

Deletion was one Raft command, followed by unanswered `Delete` commands. A leader and one follower
behind a partition kept committing. After the name was reused, 500 of 500 records sent to that name
were acknowledged by the old stream and then deleted.

## Options

| Option | Result |
|---|---|
| Fence first, then propose the deletion | Rejected by reasoning: each fence starts a recovery, which opens a successor. It needs committed state anyway. |
| A `deleting` flag on the topic | Every driver and request would have to check it. |
| Remove the topic at once, and keep its name and open streams in a `PendingDeletion` | Chosen. No other driver changes, and the closed streams free their space at once. |

`DeletionDriver` repeats `Fence` until each stream's leader, or enough followers to leave no majority,
have replied or are declared lost. `TopicDeletionTest` has the fault's steps, and
`mutations/deletion-waits-for-fences.patch` restores the old behavior.

## What remains

- Requiring the leader's own reply would make one dead broker block a deletion. Without it, a cut-off
  leader can still answer `DUPLICATE` for a sequence of the deleted topic, because that needs no commit,
  until it notices that its followers are gone. A client that reaches no coordinator falls back to the
  topic that it knows, and could get that answer. Acknowledging duplicates only after a later commit
  would close this.
- The client reused a resolved name for one second, so a new producer could bind to a topic that
  another client had just replaced, and fail with `TOPIC_NOT_FOUND`. It now asks each time, except after
  64 creations in a row: a round trip for each would slow programs that create 100,000 producers.

## A wait that nobody saw

In five simulator seeds, a deletion waited for two destroyed disks, as it should. But a deleted topic is in no health report, so only
the caller learned which brokers to declare lost, and the simulated operator never did. The wait is now the finding `DELETION_PENDING`,
with a metric and a warning. It does not count for `safe-to-stop`, since it holds no data.
