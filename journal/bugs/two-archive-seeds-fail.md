# Two seeds with an archive failed because of their checkers

Of 63 seeds from 28,000,100, these two failed at commit `145e5bd5`. Neither is a defect of the product, and both pass there with the corrected checker.

## 28000119: a group was said to skip a record

The group's filter excludes that record. `GroupHistory.changeStartToEarliest` forgot the filter.

## 28000107: an unresolved send got `STALE_SEQUENCE`

The first guesses, a coarse watermark or a wrong expired position, were wrong. The trace shows the outcome `PRODUCER_STATE_LOST`, which clients report with the same error code.

| Time | Event |
|---|---|
| 18 s | The only disk that will survive stores its last block. |
| 176 s | An automatic producer first transmits the record, and gets no answer. |
| 224 s | The loss of the other two disks is accepted. The retention is 120 s, so records through 105 s may have been stored and deleted, and no producer state covers them. |
| 226 s | The retry is refused, with an unknown outcome. |

That commit had [changed the rule](../declared-restore.md): such a retry is refused if its first transmission preceded the loss, whatever the wall clocks say.
`AnswerChecker` still applied the earlier rule, and allowed the refusal only for a record that was older than the retention.

`LostStateChecker` now checks the documented rule on the wire. The refused record must be a retransmission, and its first transmission must precede the completion of an Open
that applied a loss to its key, with 2 s for the leader's rounding. Unlike the earlier check, this also covers records that are older than the retention.
With a `LostStateRule` that refuses every automatic record, the seed fails in the new checker. `InvariantCheckerTest#allowsLostStateOutcomeOnlyForAutomaticRetryFromBeforeTheLoss` covers each condition.
