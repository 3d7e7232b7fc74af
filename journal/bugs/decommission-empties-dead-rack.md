# `decommission` removed the last broker of a rack if that was down

An independent model tester found this (`upgrade/05`).

**How it showed.** The command succeeded, the health became `ok` with two racks, and the loss of one of them then stopped sends.

**Cause.** The rack rule applied only to a live broker, because a dead one has no copy to lose. Its registration, though, is what makes the health report the missing rack.

**Fix.** The rule applies to every broker.

**Test.** `MaintenanceTest#lastBrokerOfARackIsKeptAlsoWhileItIsDown`. A test of `RackHealthTest` had required the wrong behavior, and now requires the refusal.

**Cost.** After the loss of one of three racks, its brokers can be decommissioned only once a third rack has a live broker, as the runbook already said.
