# The Flink source

**Problem.** Stream jobs run on Flink. A spike had shown that a source whose splits are `Cursor.split` slices survives a failure. It had
no rescaling and no watermarks.

## Splits

| Option | Cost | Built |
|---|---|---|
| One consumer per split | Rescaling needs many more splits than tasks, and each has its own subscriptions and prefetch buffer. | No |
| One split per reader, divided again at a restore | The enumerator must take all splits back at each restore. | No |
| 720 splits, which a reader merges into one consumer and divides again at each checkpoint | After a rescale, a reader's keys are many small intervals. | Yes |

720 has many divisors, so most parallelisms get equal shares. The other two options were rejected by reasoning, not by measurement.

## Watermarks

Flink's bounded out-of-orderness assumes that a split is roughly in time order. A key slice is not: in a replay, one stream can be hours
ahead of another. The lowest position of the cursor is exact instead, by invariants I3, I4 and I7. The source does not emit it by default,
because a job that assigns its own, older timestamps would then lose records as late without having asked for watermarks.

A cursor does not advance on an idle stream. The enumerator therefore looks up the topic's end once a second, which appends a barrier to
each stream. It does that once per job, not once per reader.

An accepted data loss fails the job by default. Without `setContinueAfterDataLoss`, the only way on would be to drop the job's source state.

## Evidence

`RangelogSourceIT` runs a MiniCluster against three broker processes, with parallelisms 2, 5 and 3, two job failures, two broker kills, and
continual splits and handoffs. Three planted bugs each failed it:

| Planted bug | Result |
|---|---|
| The checkpoint holds the start cursor. | "expected record 9014, but received 14" |
| No lookup of the topic's end | The last event-time timer did not fire within 60 s. |
| The watermark is 300 ms early. | Late records in two tests |

One task on JDK 17 read 2,000,000 records of 212 B in 3.3, 3.4 and 3.7 s, and 100 records in 0.5 s once the JVM was warm. The times include the job's
start. The topic had 12 ranges on three brokers, and the 32-core machine had a load average of 40 to 80, so these are lower bounds of the speed.

Not tested: a real Flink cluster, TLS, watermark alignment, and `DATA_LOST` from real brokers (`CursorReaderTest` uses a fake).
