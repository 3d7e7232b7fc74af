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

Barriers first did not make a stream with records roll, because a trickle of records under many reads would leave a closed stream per record. An idle topic
then kept an hour of barriers, or up to 1 GiB, behind its last record. They now roll it at its share of the limit, but at least 64 KiB, while the topic has fewer
than 168 closed streams.

## Test

`RetentionAccountingTest#barriersDoNotCountTowardTheSizeLimit`, `#streamWithOnlyBarriersIsRolledAndDeleted` and `#barriersAfterTheLastRecordAreBoundedByTheSizeLimit`.
`reads/04` depends on timing, and passed once on the broken code.

## Cost

Barriers in a stream with records stay as long as those records, so a size limit does not bound them, but the retention
time does. Barriers that an earlier release stored still count until their streams are deleted.

`#barriersBetweenRecordsAreBoundedByTheSizeLimit` shows that, and is expected to fail. Confirming leadership without a block was considered and not tried: a read by time also needs
a durable position, so such reads would still write.

## A lead that was not a bug

An independent model tester suspected that a stream which ab1abc30 had closed after a metadata loss counts as empty, and is deleted at once, because that release sent no last record for it.
By reading, its `SealChanges.recoverStream` ignores that field after a possible loss and gives the runs their end instead, as the replay of its commands still does. Such a stream is never disposable.
