# The loss checker blamed a fault that a block in transit had survived

**Found by** seed 37002295, which reported a lost record without an accepted loss. It is an error of the checker.

**How it showed.** The leader sent a block to both followers 1 ms before its disk was damaged. The trace shows their acknowledgements, and then three complete copies. Nineteen seconds later, all three disks were emptied, the operator accepted that loss, and readers got `DATA_LOST`.

**Cause.** `IncidentInjector` records the surviving copies at the moment of the fault, when no follower had the block. `LossChecker` then stopped at that first incident, which nobody had accepted.

**Fix.** The checker passes over an incident without an acceptance if a broker appended a copy of the record during it. A later incident must still explain the record's absence.

**Test.** `LossSimulationTest.recordThatWasInTransitAtOneFaultIsReportedAtItsLaterLoss`.

**Review.** A model that did not write the change confirmed from the trace that the seed is no loss. A record still needs a later restore or accepted loss, and a `DATA_LOST` that covers it.
The checker cannot tell whether such a record vanished before that later, reported loss, as for every other record that survives a first fault. The condition also matches a copy from the backup. Only the seed tests it.
