# A consumer that had passed a lost closed stream got its resends without `DATA_LOST`

An independent model tester found this (`records/01`). After the accepted loss of a closed stream and a resend, a consumer and a group got 400 records a second time, without any error.

## Cause

A truncation marked lost runs and changed the producer scope, but started no history. A cursor above those runs never located them. A cut at the loss would have lowered the cursor below surviving records, which would then repeat.
The same held for keys that a lost open stream had handed off, and for the truncations of a rebuild. The simulator's `LossChecker` excused every reader that had received the lost record.

## Fix

Every loss already adds a pending scope change, and resends wait for the recovery that applies it. That recovery now ends the affected ranges with a short lost run, and starts a history (`SealChanges.recoverStream`).
So no path can give up records without a report, and no new field is stored. `LossSpans` gives that run the start of the original loss, which the scope change holds.

Release 0.3.0 must apply each command identically, so this needs feature version 0.4. Before that, the coordinator proposes the recovery as a possible loss, which 0.3.0 knows. That tells all keys of the stream.

## Test

`LossReportTest#cursorAboveALostClosedStreamIsToldBeforeTheResend` at both feature versions, `#cursorOfKeysThatALostOpenStreamHadHandedOffIsTold`, and `DataLossTest#recoveryAfterATruncationEndsOnlyTheAffectedRangesWithALostRun`.
`LossChecker` now requires a report for every reader of a destroyed record. The tests that compare a whole read after a truncation now expect the second error at its exact place.
`AcceptedDataLossIT` loses a closed and an open stream, and accepts one error or two, because either can be given up first.

## Cost

A read across the whole history gets two errors for one loss. So can every cursor if one incident takes both an open and a closed stream, as a restore of snapshots from different times may. Keys that share a range with lost ones get the error too, and their producer state is replayed.

## What remains

At feature version 0.3, a recovery that was proposed for another reason just before the truncation committed starts the scope without the report.
