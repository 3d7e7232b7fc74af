# One unanswered request stopped a shard's backup for 40 s

The simulation found this in seed 44300256, and earlier in seed 41000103. A model fixer diagnosed it.

**How it showed.** A site was lost 33 s after the last fault, and the restore went back by 36 s. The reported age was true, and `DATA_LOST` covered the records.

**Cause.** One broker's request was never answered. Its backup job held the broker's queue until the request's timeout of 40 s, although the store worked again, and each round waits for all jobs.
For the same reason, a broker with a hung mount delayed each incomplete point by 80 s, so its shard's other topics did not advance.

**Fix.** `HedgingStoreClient` submits an unanswered request of the backup again after 3, 9 and 21 s, if it transfers at most 64 KiB. `JobTracker` gives up the job of a broker whose probe of the store fails.

**Tests.** `StalledBackupTest#lostResponsesDoNotStallTheBackupForTheirTimeout` and `RestoreCheckTest#topicThatIsIncompleteAcrossAnAcceptedLossTakesNoOtherBack`.

The second test also refutes a known issue, by which such a topic took its shard back to before an accepted loss. From feature version 0.3 on, a loss changes neither the shard's timeline nor its generations, so `PointSelector` combines the points on both sides.

**Failed attempt.** The first version repeated large uploads too, after a delay that grew with their size. A tester showed that their copies congest a slow link, so that the backup never catches up (`HedgingStoreClientTest`).
The lost response to a large upload therefore still stalls the backup until its timeout, with a true age. `HedgingStoreClientTest#largeTransferSurvivesALostResponse` is expected to fail.

**Cost.** A slow or hung store gets up to four copies of each small request of the backup. Deletions, uploads, consumers' reads and a restore's reads are not repeated early.
