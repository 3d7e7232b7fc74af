# A producer that stored records every day was forgotten

**Found by** an independent model tester: `writes/08`.

**How it showed.** A named producer stored one record on one replica set, and then one a day on another. On day 8, the retry of the first record was stored again.

**Cause.** Each broker expired a row by its own last change of that row.

**Fix.** A broker removes an idle named producer only after a complete [lookup](gapless-sequences-forgotten.md) shows that it is idle on every leader of the topic.

**Test.** `RowReconciliationTest#producerThatIsActiveOnOtherBrokersIsRemembered`.

**Cost.** Each expiry costs 25 bytes to every broker. While some keys of a topic have no leader, none of its named producers expires.
