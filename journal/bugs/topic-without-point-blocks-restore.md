# One topic without a usable restore point made the whole backup unrestorable

An independent model tester found this on real processes. It was never released.

**How it showed.** The archive was turned on while one topic was unavailable. The restore failed with "no usable restore point", although the points had all other topics.

**Cause.** `PointSelector` omitted a topic only on reaching a point from before its creation.

**Fix.** It also omits a topic that is unusable in all points. The command names it, and prints the time of its creation. An owner then deletes none of the archives that the restore has left out, since they may hold that topic's history.

**Test.** `RestoreCheckTest#topicThatIsIncompleteInAllPointsIsOmitted`.

**Cost.** The operator must delete that source's prefix. The omitted topic's archived streams are readable only with DuckDB.
