# Tests that the I/O loops changed

No test was deleted, and no assertion changed.

| Test | Change |
|---|---|
| `ForwardingFixture`, `TestDataNode`, `RepairRegressionTest` | They pass the new constructor arguments, without I/O loops. |
| `RunBuilder`, `ForwardedRun` | They can add I/O loops. The default is none. |
| Random seeds | They draw zero to two I/O loops, and the further fault `HUNG_LOOP`, which shifts their schedules. |
| The mutations `channel-credit-is-withheld`, `transfers-use-present-addresses` and `storage-extent-synced-with-group` | Only their context lines changed. |
