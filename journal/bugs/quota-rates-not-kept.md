# A token got far less, or far more, than its quota

Independent model testers found both (`commits/04`, `limits/10`).

## A client of ten topics stored nothing

**Cause.** Ten requests were in the socket, and the broker read one per pause. Each was then over 30 s old, and was dropped for its outdated send time. The broker charged it, so its pause outdated the next one.

**Fix.** A request that a send time correction drops is not charged. The outdated requests are then read at once, and the client sends them again with a fresh time.

**Test.** `QuotaTest#producersOfManyTopicsReachTheRate`.

**Cost.** Dropped requests use the network outside the quota.

## New consumers read 50 times the quota, and stalled the running ones

**Cause.** A session paused only after its own first delivery, whatever its token owed.

**Fix.** A new session first waits for the token's debt.

**Test.** `QuotaTest#newConsumersShareTheRate`.

**Limits.** Sessions that start at the same time each get one frame, which the following ones then wait for.

## New produce connections bypassed the quota

A model fixer found this by reading. A series of short-lived clients stored as much as it liked.

**Cause.** A pause followed each request, and a client that had ended did not wait for it.

**Fix.** If its token is in debt, a connection's first request is charged at once, and admitted when that charge is covered (`ProduceQuota`). Barriers before it do not wait.

**Test.** `QuotaTest#newProduceConnectionsShareTheRate`.

**Cost.** The waiting request counts toward its client's limit on buffered bytes. A client that disconnects meanwhile has paid for it.
