# Old disk detection (I8)

## Problem

A disk that is restored from a backup looks valid, but has forgotten votes and acknowledgements. Only
a peer that has seen a higher sync counter can tell. Waiting for every peer is safe, and makes one
dead broker block all restarts. The choices below were reasoned out and then tested in `OldDiskTest`;
no alternative was measured.

## A refused connection is not silence

A refusal proves that the peer is not running, so it is tempting not to wait 30 s for it. But the
peer's disk may hold the only evidence. Brokers A and B commit a write while C is down; A is restored,
and all three are started a few seconds apart. If A and C count B's refusal as silence, they elect a
leader without the write. That start order is the ordinary one after an outage, so a refusal counts
like any other missing answer. With the wait removed,
`restartedBrokerNeitherVotesNorWritesNorServesUntilConfirmed` fails.

The price: when two of three brokers are killed and both are restarted, they confirm each other in
one round trip, but one that is restarted alone waits until the other has been silent for 30 s.

## The 30 s need not start at the restart

Two sources let a restarted broker count silence from before its start:

- The root group marks a broker *absent* once it has been down for 30 s, and clears the mark when it
  returns. An absent broker is not "recently alive". The mark is in the cached registry, so it also
  works when the whole cluster restarts.
- Each running peer lists the brokers that it has found down for 30 s. This works without a root
  quorum. A broker counts as silent only if all running peers that answered list it, so that one
  partitioned peer cannot excuse the others.

Even so every registered broker is asked, and gets 500 ms to answer. The cached registry may be as
old as the disk, so the broker first fetches any newer version that an answer reveals. A peer that
answers from a new disk need not be waited for, and counts neither for the majority nor against
  it. At first it counted against it: with one of four brokers destroyed and one wiped, a third that
  restarted could never confirm its disk, and the cluster stayed down (seed 7006).

## Which majority

At first only a majority of the registered brokers could confirm a disk. With two of four destroyed before
either was marked absent, a survivor that restarted never served again, and the root group needed its vote
to mark them (seeds 60994 and 86508). A majority of the root group's members now suffices too, after the
same 30 s. That accepts no new risk: had the broker not restarted, the same members would have marked the
same peers absent at the same time. Accepting exactly half of the brokers would not help when five of nine
are destroyed, and would let one of two confirm itself.

## Disk IDs

- The effective disk ID is in the membership state log, next to the storage's disk ID under which it
  was written. Raft logs are named after the effective ID, so one durable write voids all of them.
- A directory without a membership is confirmed too, unless this process created it: it may be a
  backup from before the formation. Giving it a new ID would be simpler, but two of three founders
  that crash during formation would then leave no quorum.
- The registry lists each broker's retired disk IDs. One that returns takes a new ID, so its counter
  need not be remembered.

## Witnesses

Every control frame carries its sender's counter, which is recorded before the frame takes effect.
Once a second, and right after a peer's link goes down, a broker persists its table and sends its
first-hand values to the next two live brokers. Gossip to everyone would add little, since a
restarted broker asks everyone. Each such write raises the writer's own counter, so an idle cluster
keeps writing about once a second per broker. That write also reveals a hung disk on an idle broker.

## What is not detected

- A rollback whose only witnesses stay unreachable for 30 s, or have lost their own disks.
- A rollback of writes that no peer has heard of, or whose witnesses all lost power within the second
  before they would have persisted the counter.

At first a delayed data plane acknowledgement of the previous process could still be read after the
peer had answered the restored broker, and commit a block that the disk no longer held. A witness now
closes its replication connection to the requester before it answers, as it does on control links.
