# An accepted loss gave up a stream whose upload had just finished

**Found by** the simulator, in seeds 44300111 and 38950081.

**How it showed.** P1. All three machines of a closed stream were destroyed 70 ms after its manifest was stored, while another of them checked it. The acceptance gave up the records after the latest restore point.

**Cause.** `UploadDriver` abandoned the upload of a silent or restarted broker without asking the store, and the truncation did not wait for an upload.

**Fix.** Another broker checks such an upload, which then counts like any other. If no copy is left, only a missing, damaged or unreadable object abandons it. `TruncationDriver` waits while the stream has an upload.

**Test.** `BackedUpLossTest#uploadThatFinishedJustBeforeTheLossKeepsItsRecords` fails without the fix. Seed 44300111 passes.

**Cost.** One request for the manifest per interrupted upload. No format changes.
