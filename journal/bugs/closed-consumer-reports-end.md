# A consumer that another thread closed reported its end with records unread

**Found by** an independent model tester. Commit ab1abc30 has it too.

**How it showed.** A thread closed a `stopAtEnd` consumer after 10,000 of 20,000 records. In up to 3 of 4 rounds, the polling thread's `isAtEnd()` became true, so its loop ended as if it had read everything (C8).
By reading, an evicted HTTP reader could get `"atEnd": true` in the same way.

**Cause.** A close first discards the reader's records, and then fails the prefetch queue. Between the two, `BatchReader.isAtEnd` saw no records and no failure.

**Fix.** A reader that has failed is never at its end. It costs nothing.

**Test.** `BatchReaderTest#readerThatIsClosedWithUnreadRecordsIsNotAtItsEnd` fails without the fix.
