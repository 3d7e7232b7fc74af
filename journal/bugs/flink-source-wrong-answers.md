# Four wrong answers of the Flink source

Found by an independent model tester: `connectors/04`, `connectors/11`, `connectors/03` and `connectors/06`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A deserializer that reuses its element delivered the last value several times. | The reader collected a record's elements in a list before it emitted them. | The collector emits each element at once. | `RangelogSourceIT.deserializerMayReuseItsElement` |
| In the runtime mode `BATCH`, a key's records were reordered. | Flink sorts by key and timestamp, the sort is not stable, and timestamps have only milliseconds. | The source always reports itself as unbounded. `AUTOMATIC` then selects `STREAMING`, and Flink refuses `BATCH`. | `RangelogSourceIT.boundedJobKeepsTheOrderOrRefusesBatchMode` |
| A savepoint overrode `setBounded`. | The reader took its end from its splits. | The job fails without restarts if the two differ. Following the setting is impossible, because finished subtasks leave no splits. | `CursorReaderTest.refusesTheStateOfABoundedJob` |
| A global restart before the first checkpoint moved the start `latest`, and the end. | Flink creates a new enumerator without state. | The JobManager's process keeps both cursors by job and operator (`InitialCursors`). | `RangelogSourceIT.globalRestartBeforeFirstCheckpointKeepsTheCursors` |

A replaced JobManager needed [a further fix](flink-jobmanager-moves-start.md).

## Cost

A job that sets `execution.runtime-mode` to `BATCH` is refused, and must use `STREAMING`. The connector now compiles against `flink-runtime`, which every Flink installation provides.
