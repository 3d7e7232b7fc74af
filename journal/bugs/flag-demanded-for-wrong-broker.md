# `--accept-data-loss` was demanded or listed for the wrong brokers

## One row demanded the flag for all its brokers

Simulator seed 26100038 found this, on commit `df30f5c0` with an uncommitted change of the client. One stream of a topic awaited two lost disks, which needs the flag. The topic's row also awaited the earlier disks of two
other brokers, which that stream did not list. `FindingBuilder` combined the waits under one flag, so `declare-lost` refused those two brokers without it, against P13.
A combined wait now lists the brokers to which the flag does not apply (`FindingBuilderTest`).
Seeds 1001441 and 1001491 show the same at commit `79c793f8`, and pass there with the fix. Seed 26100038 was not rerun.

## Two rows listed one broker with and without the flag

An independent model tester saw this on six brokers. The command is refused if any wait for its broker may end in a loss, but each row of `commandsIfLost` looked only at its own wait.
Each row now has the command that will be accepted (`HealthReportsTest`). A warning in the log still describes one wait only.

Neither fix has a cost.

## Seeds 25000556 and 25000653: the checker was wrong

Both replay at commit `e06cb407`. In each, one replica of a closed stream was destroyed, and both others were cut off or without power: brokers 7, 2 and 6 in the first, and 6, 0 and 11 in the second.
No broker can tell that from three destroyed disks. Faults thus explain the demand (P13), and the command [must not assume](declare-lost-without-flag.md) that a silent broker returns.
`LossDemandChecker` already counted silent brokers as failed for open streams and shards, but for a closed stream only if one copy was left.

It now accepts the demand if every complete copy may be silent, and still rejects it if one is not
(`LossDemandCheckerTest#closedStreamWithTwoCopiesJustifiesADemandOnlyWhileBothAreSilent`). With only that change, both seeds pass at `e06cb407`.
Seed 1000601 has the same state at `79c793f8`, and passes there with the changes of this page.
As for open streams, any broker may be silent within 15 s of a network fault.
