# A lowered size limit deleted the newest records

An independent model tester found this (`reads/06`, and the second half of the lead L11).

## How it showed

A topic with three streams held 90 MB when its limit was set to 10 MB. Two streams were deleted through their last
record, and with them 58 of the newest 100 records. The third kept its oldest ones.

## Cause

`Retention` took the order of closing for the age of the records. The three streams covered the same period, and closed
within a moment of each other, so the last one counted as 30 MB of newer records. Deleting a stream could also raise a
floor over an older run of a stream that closed later, whose hidden records then still counted (L11).

## Fix

A stream is deleted only if records that certainly follow all of its own fill the limit. Another stream's records do if
it opened after this one closed, or if all of its keys came from this stream after this one's last record. The first
rule uses the order of the Raft log, and the second the order of positions within a key, so neither uses a wall clock.
The proposal carries the newer bytes, so that a limit raised meanwhile still takes precedence.

The first rule alone was not enough: a roll opens its target before it closes the source, so a stream's direct successor
would never count. Comparing positions across streams would have needed no new field, but depends on the leaders' clocks.

## Test

`RetentionTest#sizeLimitKeepsAStreamBesideWhichTheOtherRecordsWereAppended`.

## Cost

Files are deleted whole. After a limit is lowered, the streams that were open stay until newer records fill the limit, so
an idle topic can stay far above it. Cutting the head off a file would remove that, and was not attempted.

Closed streams in a snapshot of an earlier release have no opening time, and count only by the second rule. After the
upgrade, a topic with several streams can therefore hold up to about twice its limit, once.
