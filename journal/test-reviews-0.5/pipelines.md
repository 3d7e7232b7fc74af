# Changed tests: pipelines and groups

No test was deleted or weakened.

| Test | Change |
|---|---|
| `GroupShardTest`, `SliceReaderTest`, `JsonValueFuzzTest` | They pass a new constructor argument, or implement `getTopic`. |
| The groups of the random seeds | Every second worker has a listener that checks its contract. No random draw was added. |
| `ClusterModel`, `ClientFrameObserver`, `DiskLedger` | In seeds with a pipeline, they pass its records to `StageChecker` instead of their own checkers. Other seeds have no such record. |
| Five patches in `mutations/` | They follow moved or renamed code, and remove the same rules: `commit-of-erased-restore-needs-lookup`, `group-commit-only-owned-keys`, `lookup-restricts-cursor`, `planted-group-grant-before-release` and `planted-group-release-commits-polled`. |
| `PipelineIT.workerAndDrainHaveOnlyTheRightsOfTheWorkersToken` | It removed the produce right before a commit, and relied on the stale check of the topic. It now removes the right between the commit and the sends, with a session timeout of 60 s. Its assertions are the same. |
