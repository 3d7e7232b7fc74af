# One bad record stopped the billing example in a database that is not UTF-8

**Found by** a model that read the code (lead L28).

**How it showed.** In a LATIN1 database, a charge whose amount was the byte `0xff` was never passed, and no later charge of that worker was billed.

**Cause.** The reason of a dead letter quotes the record. PostgreSQL refuses a character that the database's encoding lacks, so the dead
letter failed as well, at every retry.

**Fix.** The reason keeps only printable ASCII. The dead letter's other columns hold the record's exact bytes.

**Test.** `BillingIT.badRecordBecomesADeadLetterInADatabaseThatCannotEncodeIt`.

**Cost.** Other characters in a reason appear as `?`.
