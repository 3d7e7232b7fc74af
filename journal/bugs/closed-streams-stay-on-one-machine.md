# Closed streams keep all their copies on one machine

**Found by** an independent model tester, on real processes at 93c1365c.

**How it showed.** Three brokers with one `machine-id` got 200 records. Two brokers on two further machines were added, all in one rack. After 90 s the health was `ok`, and the open stream spanned the three machines.
The closed stream still had its three copies on the first machine. Without that machine, a consumer read none of the records, and the loss of its disks would have destroyed them.
`safe-to-stop` does refuse that machine. The manual promises that no stream has two replicas on one machine, once a cluster has three.

**Cause.** `RepairDriver.addIfDegraded`, `RepairDriver.planRackSpread` and `HealthScan.hasUnusedRack` count only racks. Three racks hide that, because a machine is in one rack.
By reading, the same follows an upgrade from 0.4.0 with fewer than three racks. The simulator's `Redundancy` checks the machines of open streams only.

**Fix and test.** The coordinator applies the limit per machine there too. `MachineSpreadTest` fails without that, and so does `cases/placement/closed-streams-stay-on-one-machine`. It passes if the cluster starts with all three machines.
