# Telling consumers of an accepted data loss

## Problem

A stream that continues from a lagging survivor ends below positions that consumers have read. If its
successor started at that end, those consumers would skip new records, and no consumer would notice the gap.

## Options

| Option | Result |
|---|---|
| A loss epoch in each cursor | Needs no clock. But cursors merge by pointwise maximum, and groups and SQL checkpoints only ever raise positions, so each step would need an epoch, in four stored formats. Not built. |
| A lost run in the tiling, with the successor above it | Chosen. Cursors keep their format, and the resume cursor is an ordinary later cursor. |

Replicas do not own a lost run, so a subscriber that reaches it is redirected, and `Locate` reports it.
The client stops those keys, lets the other keys of the same time span catch up, and fails once.

The lost run must end above every position that the lost leader assigned. It ends one second above the
highest of: the surviving log, the segment starts, any forgotten stream, and the coordinator's clock plus the
lead that the leader's clock had at its latest marker. An unobserved forward step of that clock, larger
than the outage, defeats the estimate. Only the first option would remove that limit.

## A shard that has lost log entries

Brokers may know streams, assignment versions and closures that the shard has forgotten. An ordinary
coordinator would send a leader conflicting operations, or a replica a changed closure, and both halt a
broker. `ReconcilingCoordinator` therefore runs alone first. All counters, group generations included,
skip to the election number times 2^32. The first version used the Raft term, which overflows because
unanimous ballots raise terms by up to 2^40.

Forgotten streams are deleted, although their copies may be intact. Rebuilding the tiling from their
markers would save those records, and was built later ([bugs/forgotten-topics.md](bugs/forgotten-topics.md)).

## Failures on the way

- Repair replaced a wiped broker's disk in a closed stream's list even when no copy survived, so the
  stream no longer named the disk whose loss had to be accepted. It now leaves such a list alone.
- The client's response check refused a location without a stream, and consumers hung at the loss. All
  unit tests passed; only `AcceptedDataLossIT` and the other end-to-end tests showed it.

## Copies outside the replica list

Five seeds failed with "a sealed end changed" (10151319 and 10150661 at `0c1cc4e`; 9710465, 9385156 and 9525487 at
`8afe86f`). The first guess was that the checker did not know of truncation. It was right: in each run a complete
copy survived, and the truncation dropped the whole stream, because it asked only the listed disks.

- Repair had unlisted a broker that was down for longer than the repair delay and had no completion mark. The two
  marked copies were then destroyed before the replacement had fetched anything. That was a timeout in a safety decision.
- A flipped bit had given a broker a new disk ID. Its copies were intact, but the list named the old ID.

A lost replica now stays listed until its replacement is complete. A complete unlisted copy is listed again as soon as
no listed one is running, which needs no operator. A truncation first asks every running broker, and the present disk of each
listed broker, and lists a longer copy if it finds one. With only that search added to the two old commits, all five seeds
pass, including their read-back. The search does not wait for an unlisted broker that is down: three other copies were
complete when it was unlisted, and otherwise any dead broker of the cluster would block the operator's command.
