# Frequent handoffs made sends fail with `KEY_UNAVAILABLE`

**Found by** an independent model tester (case `writes/11`).

**How it showed.** With a full send buffer and a handoff every 0.7 s, four of five sends failed on a healthy cluster.

**Cause.** A route counted as unavailable 3 s after the first of a chain of rejections less than 2 s apart. Acknowledgements did not end the chain.

**Fix.** Any answer to a record restarts the 3 s of its route. The count of failures stays, because it makes an overloaded leader get one
probing record instead of the whole backlog.

**Test.** `KeyAvailabilityTest.frequentHandoffsFailNoSend`.

**Cost.** One route lookup per answer, while some route of the topic has a recent failure.
