# Snapshots of running brokers lost records silently on new machines

**Update.** [A restore now needs `cluster restore`](../declared-restore.md), also on new machines. The rule below that let a whole cluster continue without a command is gone.

An independent model tester found this (`operator/snapshots-on-new-machines-lose-records-silently`).

**How it showed.** Three of four brokers were restored on new machines, from snapshots that were taken while they ran. Later acknowledged
records were gone, with health `ok` and no `DATA_LOST`. A shard on the same three brokers lost its later commands in the same way.

**Cause.** On a new machine, `Lineage.classifyLoss` found no evidence, so elections and recoveries treated the three like a power loss.
Writes change no Raft term, so the fourth broker knew nothing later.

**Fix.**

- A graceful stop is written to the directory's history, after the loops have ended. Without it, a directory on a new machine is
  `POSSIBLY_TRUNCATED`, and counts as rolled back.
- A whole cluster on new machines must still serve by itself (P16). Each broker therefore stores the lineage in which it last heard of a
  leader of each group. One that was neither restored nor moved since then contradicts a restore of the whole cluster.
- A ballot without such a disk marks its first entry, and the shard then excuses the streams that were open before it.

**Test.** `RolledBackReplicasTest#snapshotsOfRunningReplicasOnNewMachinesWaitForAnAcceptance` and `#killedClusterOnNewMachinesServesWithoutALoss`,
`RestoreTest#snapshotsOfAllRunningVotersNeedAnAcceptance`, and `LineageTest#onlyAGracefulStopOfTheLastProcessRulesOutASnapshotOnANewMachine`.

**Cost.** A majority whose machines crash, and whose disks are attached to other machines without the state directories, needs
`--accept-data-loss` although it has lost nothing. A graceful stop takes one more fsync, for which it waits at most 2 s.

**Options and wrong guesses.**

- Peers could remember each other's sync counters, which would avoid that cost. It misses every snapshot after which the other brokers
  were down or cut off, and those look exactly like the crash above. Only one of the two can go without a command.
- The first version took a new directory for moved if its first process was killed between its first fsync and the store to the
  state directory. `FormationTest` and `CrashConsistencyTest` caught that. The machine is now marked before the first write.
