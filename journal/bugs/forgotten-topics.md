# An accepted loss of metadata gives up topics whose records are intact

**Update.** What remains is a limit of the [fault model](../../docs/reference/fault-model.md). The tests that were expected to fail now assert its stated behavior.

An independent model tester found this (`known/K07`, `known/K07b`).

## How it showed

A shard continued from an outdated log, and deleted the streams that it did not know. A shard without any surviving member never had a leader
again, so `topic list` timed out for the whole cluster.

## First fix: keep the files

- Copies with skipped stream IDs are no longer deleted ([bugs/reused-stream-ids.md](reused-stream-ids.md)).
- Once the loss of every member is accepted, each broker writes the group's first entry, which it derives from the cluster's initial
  state. It is then an outdated former member, and the existing ballot of all disks lets the shard continue empty.
- Former members with equal logs told each other that they were removed, so none campaigned. They no longer do while a majority of the
  voters is declared lost. The first test had one survivor and missed this; the case showed it.

`RestoreTest#shardWithoutASurvivingMemberContinuesEmptyOnceEveryLossIsAccepted` and
`AcceptedLossTest#shardThatLostEntriesWaitsUntilForgottenStreamsAreFenced` show these. The kept files cost their space.

## Second fix: rebuild the metadata

Both cases still failed, because nothing read the kept files. A stream that the surviving log held open was also closed with its outdated
runs, so keys that had left it were passed without an error, and `DATA_LOST` came at a later position.

- Each descriptor carries a `TopicRecord`: the name, the versioned settings and the producer scopes. Without the scopes, the retries of
  records from after an earlier loss would be stored again. An open copy stores a later record when it gets one.
- A copy that is not closed stores its open and end markers in its metadata, before their block.
- A descriptor names the closed end of the stream that its earliest run continues. That cuts the uncommitted tail from a failed leader's copy.
- Each broker keeps `Tombstones`. A later topic with the same name also proves a deletion.
- After the fences, `CopyInventory` lists the copies, and `HistoryBuilder` derives the runs above the known history. `RebuildChanges` puts each
  gap into a stream without blocks, as a lost run, and reopens all keys in one new producer scope. This one path also replaces the
  recoveries that reconciliation proposed before.

Only the stream IDs of the latest skipped range count as forgotten. A copy from an older range belongs to a history that a restore
abandoned, and its runs could cut those of the present one.

### Rejected on paper

| Option | Why not |
|---|---|
| Read the markers from the blocks | It reads up to 1 GiB per stream while the shard waits, and a damaged block hides all later markers. |
| End a run where the next known run starts | If the stream between them is lost, a paused leader's tail covers its positions, and the loss is silent. |
| Limit only the run whose end is unknown | A scope's rebuild takes the sequences of whole blocks, so the records given up would count as duplicates. The whole stream is limited. |
| Derive a stream's age from its positions | A wrong clock would delete records early. |
| One command per topic | A week of a large topic's streams exceeds a frame. A later coordinator therefore drops a partial adoption and repeats it. |

### Mistakes that random runs found

- Every adopted stream got a new replica list, which hid that lost disks explained its single copy (seed 20000219). It now keeps its list.
- A run with a promised end counted as having records through that end, so a caught-up cursor expired (seed 20000115).
- A forgotten open stream was closed at its longest copy, whose tail only one disk held. `MajorityCopier` now copies it first.
- Damage to any state log marks every copy of the disk as damaged, so its stored markers are not trusted, and its open streams were given
  up (seed 30000049). `MarkerScanner` now reads the markers of such a copy from its blocks, while the shard waits.
- An open copy listed its unreadable last block, so its stream was closed at an end that no majority could fetch (seed 23000269).
- If only the copying after the listing finds the damage, the stream is still closed at that end, and stays on one disk until a second acceptance. The invariant checkers rejected that in one ordinary run. That was seed 43, in a schedule that has shifted since. Commit 433a8b21 let them allow
  a damaged sole copy, a tile that is divided in three, and a filler for exactly one tile. Their model does not know which tile is lost. A review found those rules too wide, so they were removed. [Narrow rules](#a-damaged-block-in-a-rebuilt-stream) replace them.
  Shortening the listed copy was tried and dropped: it gave up ten intact, acknowledged records that now survive
  (`MetadataRebuildTest#recordsBehindDamageThatTheCopyingFindsSurviveASecondAcceptance`). A reading of the code suggested that damage which is found before the listing still gives up such records. That was wrong:
  a copy is shortened only if no intact block follows the damage. Of 36 combinations, half of which `DamagedOpenStreamTest` keeps, 32 lost only the damaged blocks. In the other four, the shard was destroyed
  and a state log of the holder was damaged too. The whole stream was then reported lost, because the unreadable block may hold a marker. No record was skipped before an acceptance, or without `DATA_LOST`.

## Tests

`MetadataRebuildTest` loses log entries under real brokers in the simulator. The patches
`mutations/rebuild-*.patch` remove its rules. `HistoryBuilderTest`, `RebuildChangesTest` and `CopyListTest` cover undecided ends, a change of
coordinator and paging. Both cases pass.

## Cost

Each stream command and stored descriptor grows by the topic's name and about 80 bytes, of which closed copies share most. Each block with an
open or end marker rewrites the copy's metadata, which holds all of its earlier markers. Each deletion writes 12 bytes more. Reconciliation takes one more round trip
per 256 KiB of copies. The retention of a rebuilt stream starts again. A copy that misses the deletion of a rebuilt stream keeps its
space, because its ID is a skipped one, and so does a stale copy of a deleted topic.

## Later fixes

- [The retry of an expired record](rebuild-stores-expired-retry.md) was stored again.
- An end marker counted as committed, so the unacknowledged records before it could be served beside their retries. The
  [recovery log](rebuild-gives-up-undecided-stream.md) now decides that.
- Only the replicas of a topic's streams were told of its deletion. Now every running broker is, with one message and 12 stored bytes each
  (`MetadataRebuildTest#brokerWithoutACopyRemembersTheDeletionOfATopic`).

## More than 64 scope changes

A record listed at most 64 scope changes, and a forgotten stream without its list was given up. One accepted loss adds a change per lost run, so a large topic passed
that limit at its first loss. A later loss of its shard then gave up every later stream, with all copies intact. `DATA_LOST` was reported, but the records must survive
(`MetadataRebuildTest#topicWithManyLostRunsKeepsItsLaterRecords`).

Without a limit, 3,000 lost runs would add about 180 kB to every command and listed copy. `ScopeRecords` instead merges the changes that start at one position, since no block has only
some of their masks. If more than 64 remain, a closed stream stores those of its own keys, and the rebuild takes the latest list for each key. The limit is now 4,096 merged changes, and stays 64 until an upgrade is finalized.

## A damaged block in a rebuilt stream

`AcceptedLossTest#rebuiltStreamWithADamagedBlockRegainsItsReplicasAfterTheNamedAcceptance` reproduces seed 43 under all checkers. The product stays as it is. Replicas hold prefixes, so
the blocks behind the damage can be copied only once the damaged block is given up. The rebuild could do that by itself, but an acceptance must cover no damage that is found after it.
Health names the broker, and after that command the stream has three copies and lacks only the damaged records.

The checkers now know which tiles are lost, and where the storage has found damage.

| Checker | Allows, after an accepted loss |
|---|---|
| One copy of a closed end | Only if a rebuild closes the stream, a majority holds every block before the damaged one, and no majority ever held that one |
| A divided tile | Only around one part that is marked lost, and that starts at the stream's end or at that block. The mark was not required before. |
| A lost tile | Never below the position that a majority held, which was not checked before |
| A filler | Only where every tile is lost |

`InvariantCheckerTest` has six violations of these rules.

## What remains

- A deletion that no surviving broker remembers is undone by a copy that missed it. `MetadataRebuildTest#deletedTopicReturnsWithAReportedLossIfEveryTombstoneIsDestroyed` is expected to fail.
  No rebuild can avoid that: if every survivor was down at the deletion, their disks equal those of a history without it, in which D2 demands the records.
  The other way, a deletion that waits for every broker, would let one failed broker block it, which A2 forbids.
- [Topics](../details/loss-rules.md#rebuilt-topics) lists the streams that are given up although a disk holds them. Each is reported as a loss, unless no
  stream of its topic stores the name. `MetadataRebuildTest#onlyOpenCopyWithADamagedMarkerIsReportedLost` is expected to fail for one of those causes.
- The shard waits for every broker that is not declared lost, since any may hold a copy. `MetadataRebuildTest#rebuildWaitsForEveryBrokerThatIsNotDeclaredLost` is expected to fail.
- Only the shard's members store its groups. `MetadataRebuildTest#groupSurvivesTheLossOfItsShard` is expected to fail.
