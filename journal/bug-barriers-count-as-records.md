# Reads filled a topic's size limit, and retention deleted its records

An independent model tester found this (`history/05`, `reads/04`).

## How it showed

A topic held records of a tenth of its `--retention-bytes`. After some thousand reads with `untilEnd` and no write, all
records were gone.

## Cause

Each read with an end, each `latest` and each `DUPLICATE` commits a barrier block. Leaders and replicas added those
blocks to the size that retention compares with the limit. A stream without records never rolled, so its barriers were
also never deleted.

## Fix

- A leader reports the bytes of committed record blocks apart from those of marker blocks. It used to count uncommitted
  blocks too, although retention needs a lower bound.
- A closed copy reports its record bytes. They must survive a restart, so the storage's catalog counts marker bytes. A
  copy with records above the closed end reports no size, because those records do not count.
- A stream without records rolls by the usual age and size rules once it holds 64 KiB of barriers. An idle one still
  never rolls. With a size limit, it is deleted as soon as it is closed, and otherwise after the retention time.

Barriers do not make a stream with records roll at a quarter of the limit. That would free nothing, and a trickle of
records under many reads would leave a closed stream per record.

## Test

`RetentionAccountingTest#barriersDoNotCountTowardTheSizeLimit` and `#streamWithOnlyBarriersIsRolledAndDeleted`.
`reads/04` depends on timing, and passed once on the broken code.

## Cost

Barriers in a stream with records stay as long as those records, so a size limit does not bound them, but the retention
time does. Barriers that an earlier release stored still count until their streams are deleted.
