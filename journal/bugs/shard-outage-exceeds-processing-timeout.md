# An outage of a group's shard cost a waiting worker its keys

**Found by** a model that read the code (lead L26).

**How it showed.** A worker with a processing timeout of 5 s waited 10 s for a commit, while the brokers were down. It then left its group, against G9.

**Cause.** The wait counted as processing time, both since the last poll and since the start of a move of its keys.

**Fix.** Both timeouts exclude the time for which a commit waits for the cluster. A worker that has committed the moving keys no longer counts as blocking their move.

**Test.** `GroupOutageTest`.

**Cost.** A worker that hangs after a commit is replaced later by the duration of that commit.
