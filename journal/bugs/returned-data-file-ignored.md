# A data file that was put back did not end the wait for it

**How it showed.** A sole broker started with a truncated data file of a closed stream. The operator stopped it and put the original file back.
It still served only the records before the cut, and health advised accepting the loss of the others.

**Cause.** The first start shortened the stream in the catalog. Later starts rescanned only files that were shorter than the catalog said, because padding and torn writes make longer ones normal.

**Fix.** A start also rescans the longer file of a stream that is marked damaged, from the catalog's end, and writes a checkpoint if it finds intact blocks.
It does so after the replay, and only if the log has not extended the stream. An unreadable sector among those bytes does not stop the start.

**Test.** `DamageTest#dataFileThatIsPutBackAfterItsTruncationIsWholeAgain`. On a real broker, release 0.2.0 served 200 of 800 records after the file was back. The fix serves all 800, at health `ok`.

**Limit.** A stream that was open stays marked damaged, because nothing records where it ended. Its keys still need an acceptance, which then gives up none of the file's records.
