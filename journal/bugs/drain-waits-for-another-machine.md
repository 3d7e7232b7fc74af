# A drain waits for a move that the machine rule forbids

**Found by** an independent model tester, on real processes at 93c1365c.

**How it showed.** In a healthy cluster of four brokers on three machines, `broker drain --wait 40s` of a machine's only broker failed with `TIMEOUT` and "1 followed streams". `safe-to-stop` then approved the stop.
The manual's upgrade script ends at that step. By reading, so does a drain of all brokers of one of three machines.

**Cause.** `HealthScan.countRoles` counts a follower as movable if any usable broker is outside its stream. `ReplicaSelector` rightly refuses a broker on a machine that already has a replica, so the follower never moves.

**Fix and test.** The coordinator applies the limit per machine there too. `MachineSpreadTest` fails without that, and so does `cases/placement/drain-waits-for-another-machine`. It passes if each broker has its own machine.
