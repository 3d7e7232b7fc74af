# Lead L11: a cursor that had read everything expired on an idle topic

An independent model tester saw this once. It was settled by reading, without a fix and without a reproduction.

Deleting a stream raises the floor of each of its runs to the last record of the whole stream. A cursor from `stopAtEnd` or
`latest` lies at a barrier above that record, so it cannot expire on an idle topic. A running consumer is advanced there too, but
`StreamSubscribers` postpones an advance without records by up to a tick. A reader that stops at its last record, for
example with `--max-records`, can therefore keep a cursor in which other keys of the same stream lie just below that record.
That cursor is refused once the record is deleted.

This errs toward the explicit error, and the documented rule that expiry is decided for intervals covers it. An exact floor
would need the last record of each run, which a recovery can learn only by reading the whole stream.

The lead's other half, hidden records that still counted toward the size limit, is
[fixed](bug-size-limit-deletes-newest-records.md).
