# At SERIALIZABLE, the slower worker never committed

Found by an independent model tester.

Once PostgreSQL had analyzed `rangelog_checkpoints`, one group stored 1,817 records in 30 s and a slower one none. The table has one page, so
the planner scanned it, and a scan takes a predicate lock on the whole table. Any two overlapping commits then conflicted, and the first won.

At `SERIALIZABLE`, the store's own statements now run with `enable_seqscan` off. The application's writer gets its own setting back.
`JdbcCheckpointStoreIT.serializableCommitsOfDifferentGroupsDoNotConflict` fails without that. It costs three short statements per commit on PostgreSQL.

Another independent model tester found that the first fix left the setting off during `COMMIT`, where deferred triggers run. A trigger with an unavoidable
scan slowed billing from 20,000 to 40 charges per second. The setting is now restored before the commit, and
`deferredTriggersRunWithTheApplicationsPlannerSettings` fails without that.
