# Two tokens that uploaded to an unavailable topic stopped all HTTP producers of a broker

**Found by** an independent model tester. Commit ab1abc30 has it too.

**How it showed.** Two tokens each posted 4.5 MB of short lines to a topic without a quorum. A third token's request to a healthy topic then waited 29 s, until those records had timed out (B5).

**Cause.** All tokens share one budget for unacknowledged records, and one token's shortest records take half of it. [The earlier fix](http-outage-spreads.md) considered one token.

**First fix.** Of the budget's last eighth, a token's requests to a topic get more only while they hold less than is free (`SendBudget`).

The same rule for the whole budget was rejected. It would stop a lone token before its client's send buffer is full, and only a full buffer makes the client shed the records of unavailable keys.

Each further token that uploaded in one burst took half of what was free, so about 14 of them still left no room for a record of 4 KiB.

**Fix.** The share of a token now falls with the square of what is free, in [one budget for produce requests](../http-capacity.md#produce-requests).

**Test.** `ProduceBudgetTest#stalledOwnersLeaveRoomForAnother`.
