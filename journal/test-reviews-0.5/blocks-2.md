# Tests that compressed blocks changed

No test was deleted, and no assertion, limit or seed changed. Many tests filled disks and links with repetitive values, which compression would have shrunk to almost nothing. These changes keep their byte loads.

| Test | Change |
|---|---|
| All scripted simulations, through `SentRecord` | A value is random after its first 32 bytes. Before, it repeated every 256 bytes. Its deliveries and archive objects are therefore larger too. |
| Tests on `DataPlaneFixture` | Their assignments forbid compression, except in `CompressedStreamTest`. |
| `CompressionTest` | It asks for the former repetitive values. |
| `RestoreCheckTest`, `ScopeReplayTest`, `FullDiskIT`, and the scale simulation's `TopicLoad` | Random bytes replace zeros in values of the same size. |
| `SingleBrokerIT` (two retention tests), `cases/reads/lowered-size-limit-not-reached` | Their topics have `--compression none`, because they compare stored sizes with the sizes of repetitive values. |
| The three cases in `cases/storage`, and `cases/records/restore-forgets-sizes-of-released-streams` | They replace testers' scripts whose set-up needs a stored size that repetitive values no longer reach. A value of N equal letters became N random bytes in hexadecimal, which is stored compressed in about N bytes. One script also asserts that. |
| `cases/tiering/*`, `cases/consumers/deleted-topic-served-from-archive`, and in `cases/runtime`, `unreadable-object-not-uploaded-again` and `archive-replay-exhausts-direct-memory` | Their set-up waits for a stored size, so their topic has `--compression none`. All but the last are otherwise copies of testers' scripts. |
| `find_in_log` of the audit's schedules, and `cases/known/release-blocks-hide-lost-records` | They damage a record by its text. If that is in a compressed page, they now damage the middle of the page. |
| In `cases/known`: `health-ok-after-early-restore`, `accepted-loss-deletes-intact-topics`, `accepted-loss-ignores-stopped-copy` and `damaged-block-discards-later-blocks` | They are copies of testers' scripts, on the steps of `cases/lib`, whose search for values includes compressed pages. |
| Random seeds | Three of four writers keep the repetitive values. In 30% of the topics, the operator also alters the compression. That and the smaller blocks shift the schedules. |

These testers' cases have replacements. The testers' own directory is read-only, so its `run-cases` still runs the outdated scripts.

| Tester's case | Replacement |
|---|---|
| `consumers/04-deleted-topic-served-from-archive` | `cases/consumers/deleted-topic-served-from-archive/verify` |
| `known/K01-health-ok-after-early-restore` | `cases/known/health-ok-after-early-restore/verify` |
| `known/K07-accepted-loss-deletes-intact-topics` | `cases/known/accepted-loss-deletes-intact-topics/verify` |
| `known/K08-accepted-loss-ignores-stopped-copy` | `cases/known/accepted-loss-ignores-stopped-copy/verify` |
| `known/K09-damaged-block-discards-later-blocks` | `cases/known/damaged-block-discards-later-blocks/verify` |
| `records/06-restore-forgets-sizes-of-released-streams` | `cases/records/restore-forgets-sizes-of-released-streams/verify` |
| `runtime/06-unreadable-object-not-uploaded-again` | `cases/runtime/unreadable-object-not-uploaded-again/verify` |
| `storage/01-unreadable-sector-never-repaired` | `cases/storage/unreadable-sector-never-repaired/verify` |
| `storage/03-unreadable-sector-crash-loop` | `cases/storage/unreadable-sector-crash-loop/verify` |
| `storage/10-block-with-damaged-header-not-rebuilt` | `cases/storage/block-with-damaged-header-not-rebuilt/verify` |
| `tiering/02-decommission-deletes-unchecked-last-copy` | `cases/tiering/decommission-deletes-unchecked-last-copy/verify` |
| `tiering/03-key-read-of-local-copy-waits-for-store` | `cases/tiering/key-read-of-local-copy-waits-for-store/verify` |
