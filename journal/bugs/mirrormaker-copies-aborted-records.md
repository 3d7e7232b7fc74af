# The documented migration copied Kafka's aborted records

An independent model tester found this.

**How it showed.** The source had an aborted transaction, and the Rangelog topic then had its record as an ordinary one.

**Cause.** The manual's `mirror.properties` left MirrorMaker's consumer at `read_uncommitted`.

**Fix.** It sets `source.consumer.isolation.level=read_committed`.

**Test.** `cases/frontends/mirrormaker-copies-aborted-records/verify`, which reads the settings from the manual.

**Cost.** The copy waits for open transactions.
