# The simulator's loss checkers excused real defects, and rejected two correct outcomes

An independent model tester gave faulty histories to `LossChecker` and `RefusalChecker`, and five passed once a further step was added. Seed 38800994 passed at commit `1071f3f4` although a resend was dropped.

## Allowances that excused too much

| Defect | What hid it | Now | Test |
|---|---|---|---|
| The resend of a destroyed record gets `DUPLICATE`. | Any later accepted loss | A copy that an earlier incident had removed explains no acknowledgement. | `LossCheckerTest#detectsADuplicateOfALostRecordBeforeASecondLoss` |
| An accepted loss discards a record that a disk holds. | A later loss, or the record's expiry by the end of the run | `DiskLedger` records when a lost run first covers a record. Only an earlier loss or expiry explains it. | `#acceptsASecondLossOnlyAs...` and `#acceptsAnExpiryOnlyOf...` |
| The resend of a record that a restore has dropped gets `DUPLICATE`. | `ClusterRestore.mayAdopt` | It is deleted with `wasAdoptedAgain`, because a restore of directories adopts no later record. | `#detectsADuplicateOfADroppedRecordThatExpires` |
| A resend stores an archived record again. | Any disk loss of the run | The loss must precede the resend, and an archived record must have expired by then. | `RefusalCheckerTest#detectsASecondCopyOfAnUnexpiredRecordThatTheArchiveHeld` |

## Correct outcomes that failed

| Seeds | Outcome | Change |
|---|---|---|
| 9100075 and 9100104 at `88cb9830` | A rebuild [replaces idle streams](machine-restore-hides-span.md) with a lost run. The model kept their last tiles, which were open. | `TilingChecker` omits the part of a removed stream's tile that a lost tile of a rebuild replaces, if no valid record lies there. |
| 7500015 | A recovery after an accepted loss keeps the intact blocks behind a damaged one, on one disk. | `DiskChecker` allows that as in a rebuild, only at a closure that follows an acceptance and reports a loss. |
| 32700470 at `1071f3f4` | The run ended before a reader had its error for a delivered, unacknowledged record. | The final wait covers delivered records too. |

The first three seeds pass at `88cb9830` with only the checkers replaced. The last one was not run again, because its schedule has shifted.

An independent model reviewer found the first versions of these two allowances too wide, and a third one unchecked. That one admitted the retry of an expired record after `acknowledge-loss`, as seeds 32700472 and 32700484 did at `1071f3f4`.
It is withdrawn, because the checker cannot see whether the key's producer state was lost. Such a seed can therefore fail again.
