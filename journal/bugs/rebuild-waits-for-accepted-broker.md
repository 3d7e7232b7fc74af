# A rebuild waits for a broker whose loss is accepted

**How it showed.** Seed 40611013 at d586929a restores a lost site, damages broker 1's shard logs, and destroys broker 0. Shard 0 then reconciled for the remaining 280 s, and waited for broker 0.
Every `declare-lost 0 --accept-data-loss` ended with `ACCEPTANCE_TIMEOUT`. No answer was wrong.

**Cause.** The planner's messages between coordinators have no sender. `ReconcilingCoordinator` read the default, which is broker 0 with disk 0, and recorded that as broker 0's present disk. No declaration covers that disk.
The planner is new in 0.5.0, so no release has the bug.

**Fix and test.** The coordinator ignores reports without a sender. `AcceptedLossTest#reportOfAnotherCoordinatorIsNotAttributedToLostBrokerZero` fails without that.
