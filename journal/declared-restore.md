# A restore is declared, never guessed

## The problem

Release 0.2.0 let a rolled-back majority continue without a command if no disk contradicted a restore of the whole cluster. That is a guess between executions
that no node can tell apart, and a restore then skipped everything that an accepted loss does. Four bugs came from it, each reproduced in the simulator:

| Bug | Test |
|---|---|
| Snapshots of running brokers were a few milliseconds apart. A block in the newer ones listed a dropped record as acknowledged, so its resend got `DUPLICATE` after a handoff. | `ClusterRestoreTest#droppedRecordIsStoredAgainAfterARestoreOfSnapshotsFromDifferentTimes` |
| A broker that started later on a newer snapshot answered `DUPLICATE` for a dropped record. | `ClusterRestoreTest#newerSnapshotThatStartsLaterDoesNotCountADroppedRecordAsStored` |
| Restored founders on new machines led a second history beside the running cluster. | `OldDiskTest#backupsFromBeforeTheClusterGrewDoNotLeadAloneOnNewMachines` |
| On new machines, a group that the restore had erased was created again at `latest`. | `GroupRestoreTest#groupThatIsNewerThanTheBackupNeedsAReset` |

A consumer that lagged behind the backup also missed the dropped records without an error.

## The decision

A rolled-back majority is a plain loss, and `cluster restore` accepts it for every broker at once. The existing rebuild does the rest. After a loss or a restore,
each answer is exact, is an explicit error, or lies within a span that `DATA_LOST` has reported.

It needs no new stored format, so it works before an upgrade is finalized:

- The first Raft entry has both `cluster_restored` and `entries_lost`, which 0.2.0 applies identically.
- That entry's fork lowers cursors to the highest position that any disk or machine knows. The rebuild ends its lost run above that position, so a cursor from
  after the backup falls *into* the run without a clock.
- The acceptance is one damage ID per lineage.

| Option | Why not |
|---|---|
| Accept each broker's incarnation, as `declare-lost` does | That also covers later damage of the process, and makes every broker bootstrap any group that is briefly without a leader. The command does it only for brokers that a stream awaits. |
| A new field in the declarations | Release 0.2.0 drops it. The hashes of the declarations then differ, and voters refuse each other. |
| A gossiped flag that makes groups restore although they detected nothing | A member that restarted could apply it weeks after the call. The handler asks each leader instead, which campaigns again with a jumped term. A majority suffices, since nobody is known to have lost writes. |
| Fork the timeline in that case too | Streams keep committing until they are fenced, so cursors would fall below records that they had read. |

## What went wrong on the way

- The rebuild takes the longest copy, which brought back uncommitted blocks from graceful backups. The rule for stop records therefore moved from `RecoveryRule` to
  `SurvivingCopies`. Applying it only in the planner was not enough: the copying before it had already made the longest copy a majority.
- An accepted loss records no previous term, so no term counted as abandoned any more. The entry now names the highest term that a voter knew.
- A graceful move of a majority without its state directories now needs an acceptance. So does the recorded data of 0.2.0, whose archive therefore includes them.

## What remains

`isExcludedFromRestore`, the lineage IDs of `AnnouncedTerms` and the field `damaged` of a vote keep a candidate of 0.2.0 from guessing. They no longer excuse a loss.

## One history ID per cursor

A cursor used to list the shard's last eight forks, and to guess its fork when the lists did not match. That skipped records after an older and then a newer backup, and
after nine restores with wrong clocks. A lost stream had no fork at all, so a short clock jump hid its loss. Each topic now has a random ID that every such loss replaces, and
the metadata keeps all cuts. An unknown ID is an error, because the cursor may or may not have read the records that the second restore brought back.
The tests are `TopicHistoryRestoreTest` and `LossAfterClockJumpTest`.

- The client still applies the cuts, as it did the forks. The coordinator could, but a worker has four lines to lower, and the rows of its store.
- A group stores only the ID. Storing the cuts would let it accept stale commits, but each of 1,024 groups would hold a list that a client has supplied.
- Stream copies store up to 64 cuts, so a shard that has lost its log keeps its cursors valid. Without that, every consumer would have needed an operator after a second loss.
- I expected that a stream must redirect subscribers with an earlier ID. It need not: only `Locate` leads past a lost run.
- The cost: a restore from before an earlier loss used to be exact if the clocks were right, and now refuses the cursors from after that loss.

`Timeline`'s forks remain for clusters that are not finalized, and can go with support for 0.2.0.
A declared restore adds a fork with a position and one for its loss, so the fallback to the last fork lowered nothing. My first fix changed a replicated command without a gate, and
reverting it made consumers skip records (`TimelineRestoreTest#abandonedCursorIsMergedWithAPresentOneOnlyAfterItsResolution`). My second fix gave clients the fork with the position,
and left commits the released rule. A stale worker's commit then made its group skip records (`RepeatedRestoreTest#commitFromBetweenTwoRestoresSkipsNoRecord`).

| Option | Outcome |
|---|---|
| `cluster restore` finalizes if every broker is new | Rejected. An operator who restores in mid-upgrade is the likeliest to need the rollback. |
| A second log entry repeats the fork with the position, so that it is the last | Rejected. It would also help clients of 0.2.0, but eight forks would then hold only two restores, and an older and then a newer backup would still skip records. |
| Forks that a declared restore has erased give `CURSOR_DIVERGED`, like an unknown history ID | Chosen. The group's leader demands a lookup before it proposes such a commit, so the replicated rule is exactly that of 0.2.0 again. |

## One acknowledgement in place of timers

Where all evidence is gone, 0.2.0 refused for 7 days and then guessed, and a rebuilt topic applied whatever retention had survived. `cluster acknowledge-loss` now ends
these refusals, and retention waits for it. The tests are `LossAcknowledgementTest`, `RetryAfterStateLossTest`,
`MetadataRebuildTest#retentionThatWasRaisedWhileTheSurvivorWasDownDeletesNothing` and `GroupRestoreTest#storeWithoutRowsOfAGroupThatIsNewerThanTheBackupNeedsAReset`.

- Only a leader knows that producer state was lost, so the acknowledgement must say which losses it covers. A position does not work: on an idle topic, a later loss has the
  same one. Raising the loss epoch would change topics without a loss. A loss happens in an Open, so it is the highest operation ID below which no Open is pending.
- An automatic producer's retry was compared with the age of the last deleted record on the wall clock. It is now refused if its first transmission preceded the loss, whose age the
  tables accumulate from monotonic clocks. Sending the loss epoch with each record would be exact too, but changes the produce frame. The cost is that retries which span the outage get `STALE_SEQUENCE`.
- The state is no health finding, since everything serves, and scripts wait for the health `ok` after a restore. An alert covers a forgotten acknowledgement.

## Keys do not wait for the replay

A new producer scope is rebuilt from the keys' whole retained history, and every restore now starts one. The old rows list a superset of the surviving records, so a sequence
that they lack is new. The leader therefore opens the keys at once, and rejects only listed sequences until the replay has ended (`ScopeReplayTest`).

- At first, the Open stayed pending during the replay. That needs no new metadata, so it remains the rule before the finalization. But those ranges could not split or move, their brokers could
  not be drained, and a new leader started the replay again.
- An Open now completes with the earlier rows, and leaves a *replay* in its stream's metadata. A handoff removes its keys from that replay, so only their owner can mark a scope as rebuilt.
  Leaving the replay on the old stream would have been simpler, but after two handoffs no source of the owner would have had the rows.
- The progress is one position per interval in the table's coverage (`ReplayProgress`). Followers and successors therefore get it together with the rows, in the released format.
  Progress in the shard's metadata would have needed a round of durability reports for each step.
- My first version shared a source's pass only among scopes with one mask, but started all scopes at once. Two scopes with different earlier losses then overwrote each other's keys, and 3 of
  about 150 loss seeds stored a retry twice.
- A further loss still starts again. The partly rebuilt rows also list the records since the first loss, which the second may have destroyed, and a row does not say which sequence came from where.
- By reading, each finished interval leaves a scope change of its own. Above 64, stream copies no longer record them, so a later loss of the whole shard gives up the streams that it has forgotten.
  Merging them needs another order of the records than their count.
- Retention no longer waits for the replay. The resend of a record that expires before its replay gets `STALE_SEQUENCE`.
- I first held only the resending producer's records. That gained nothing: a client probes a rejected interval with its oldest record, so its other producers waited anyway.

## Runs

| Code | Loss seeds | Failures |
|---|---|---|
| With `cluster restore` | 120 from 30,400,001 | None |
| With history IDs | 250 from 30,410,001 | None |
| With acknowledgements, and with retention, partitions, clock steps and repeated restores in the runs | 700 from 31,000,001 | 31000346, at commit `3903c918` |
| Commit `08c1d7f9` | 2,000 from 31,100,001 | 31100110, 31100712, 31100837 and 31101989 |
| Commit `47f06cc3`, before its last rebase | 500 from 31,400,001, and 40 with an archive | None |
| Commits `47f06cc3` and `433a8b21` | 1,423 from 31,500,001, and the next 77 | None |

| Seeds | Cause |
|---|---|
| 31000346, 31100110 | The checker. All replicas of a stream were destroyed at 8.8 s, and a later resend of one of its records got `DUPLICATE`. Added logging showed that retention had removed the stream at 24.8 s, before the acceptance was complete at 25.3 s, so the record had simply expired. The checker compared the expiry with the destruction. `ExpiredLossTest` has both orders. |
| 31300027 | [An accepted loss reused stream IDs.](bugs/accepted-loss-reuses-stream-ids.md) |
| 31200768, 31300027, 38100035 | The checker, on later commits. It did not wait for a paused reader's `CURSOR_EXPIRED`. It also counted two kinds of surviving blocks as destroyed: those that a partition had delayed, and those that were archived but not released. |
| 31100712 | [A returned tail that a handoff had sealed](bugs/loss-starts-above-lost-record.md) lay below the reported span. |
| 31100837, 31101989 | [The reported span started at the consumer's cursor](bugs/loss-starts-above-lost-record.md). I first blamed that seed's wrong clocks, until a run with real processes showed it with right ones. |

On real processes, the schedules `cluster_restore`, `return_to_smaller_cluster`, `backup_before_growth` and `expired_retries_after_loss` pass. 

## Duration

One broker held 8 ranges with records of 1,000 bytes from one named producer, on a virtual disk without an added fsync delay. It shared a 32-core machine whose load average was 100 to 250, so only the
comparison counts. Each column is the seconds from the start of `cluster restore`, in three runs, and each step follows the previous one.

| History | Command | First read | New records | A split | Resends |
|---|---|---|---|---|---|
| 1 GB | 2.6, 2.7, 2.6 | 3.4, 3.2, 3.8 | 3.5, 3.5, 3.9 | 3.7, 3.6, 4.2 | 8, 12, 11 |
| 10 GB | 2.6, 2.9, 2.7 | 3.2, 3.9, 3.4 | 3.3, 4.0, 3.5 | 3.4, 4.2, 3.6 | 67, 66, 67 |

Only resends wait longer. At 10 GB they exceeded the send timeout of 60 s once, and then got `DUPLICATE`. The replay has one request in flight per stream, and transfers whole blocks although it needs only their summaries.
