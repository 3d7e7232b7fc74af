# Leads on stalls of producers, as settled for 0.4.0

A model fixer examined these leads of the independent model testers.

| Lead | Result |
|---|---|
| Delays of 31 to 56 s followed outages on overloaded machines (Q51). | A likely cause is [fixed](../bugs/uneven-drain-after-outage.md). Those runs were not repeated. |
| The health took 52 s to return to ok after a graceful stop of five brokers. | Not reproduced. In 47 simulated runs with stops 0 to 4 s apart, it took at most 2.7 s. A further run stayed degraded only because its test had forced a set with two copies in one rack. Streams that open during the stops have copies that share a rack, and their repair takes longer with more data. |
| One topic's quota stops all send timeouts of its client. | Confirmed by reading, and left as designed: the quota belongs to the token, and the probe of an unavailable key waits for it too. Unavailable records that fill the buffer end the throttled traffic, and the clock then runs again. No test shows that. |
| `PendingSequences` may keep committed sequences after `addReport`. | Refuted by reading: `releaseBlock` clears the earlier sequences of the producers that only a report keeps. |
| Nine brokers on two saturated cores repair slowly (Q25). | Still open. [The repair lacks CPU time](../bugs/election-storm.md), and no further attempt was made. |
