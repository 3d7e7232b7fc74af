# A restore accepted a point with a damaged object, and said that it had every record

An independent model tester found this (`trial/08`, Q42).

**How it showed.** With one damaged object in the middle of an open stream's backup, the restore succeeded, none of the stream's records could be read, and resends got `DUPLICATE`.

**Cause.** The restore read only the newest part of each tail.

**Fix.** It reads every part, once for all points, and uses the latest point in which all are intact. That can outlast a request's timeout, so the client now polls.

The first version refused if no point was intact. An existing test showed the price: one bad object that all retained points share would have made the whole cluster unrestorable. Such a restore now uses the latest point whose newest parts are intact, as before, but records that fact, and the command fails with `ARCHIVE_DAMAGED`.

The design also asks for a check of every archived stream's manifest. That [came later](restore-promises-unchecked-streams.md).

**Test.** `BackupTest#lostBlocksInTheMiddleOfAStreamSelectThePointBeforeThem` and `#lostOlderBlocksGiveAnErrorUntilTheirLossIsAccepted`.

**Cost.** A restore first reads all records that are not archived yet, which is up to an hour of traffic, with eight requests per shard at a time. That was not timed at scale. One damaged part takes its whole shard back to the point before it. The restore's source has one more field.
