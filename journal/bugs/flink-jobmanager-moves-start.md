# A new JobManager moved a Flink job's start

Found by an independent model tester, as the remainder of `connectors/06`.

## How it showed

A job started at `latest` on a cluster with ZooKeeper, and its JobManager was replaced before the first checkpoint. Its state then had 10 of 20 records. The end of a bounded job moves in the same way.

## Cause

Only the JobManager's memory had the first cursors, and Flink stores no state of a source before a checkpoint.

## Fix

A job outlives its JobManager only with high availability, which requires a durable `high-availability.storageDir`. The enumerator stores both cursors there before it assigns a split, and a later one reads them.
Flink hides its configuration from enumerators, so each reader sends that directory when it starts. The file is among the job's blobs, which Flink deletes when the job ends.

Resolving the cursors at submission was rejected, because the submitting process need not reach the cluster or have the token. A start at the submission's time would depend on that machine's clock.

## Tests

`RangelogSourceIT.newJobManagerBeforeFirstCheckpointKeepsTheCursors` clears the JobManager's memory at a restart. `cases/frontends/new-job-manager-moves-start` kills the process.

## Cost

One small file per source and job. A job fails if it cannot write that file.

## Before the first task (no fix is possible)

A JobManager that is replaced before any task has started leaves no file, so the next one resolves `latest` again. No source can prevent that in general: Flink accepts a job before it runs any of the source's code,
and the adaptive scheduler creates the enumerator only once it has slots. A process that ends in that time leaves only the job graph, which is the same whatever the topic's end was.
So `latest` can only mean a time up to the first task's start, and nothing has been emitted before it. A job that needs the time of its submission passes a cursor, which is in the job graph.
`RangelogSourceIT.latestIsFixedOnceTheFirstTaskHasStarted` shows the limit.
