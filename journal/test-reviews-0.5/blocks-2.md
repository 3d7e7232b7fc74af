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
