# Readiness after a restart

**Problem.** `/readyz` succeeded as soon as a broker's disk was registered. An independent model tester showed two results on real processes. A recreated container was ready while
all 17 Raft groups waited for a missing broker. Three container kills in turn, each after the previous `/readyz`, left 84 to 100 of 100 topics waiting for an accepted loss:
streams still named the first broker's earlier lineage when the second was killed, and an ephemeral state directory made both count as rolled back.

| Option | Result |
|---|---|
| Ready while the cluster is healthy | A lost quorum takes every broker out of the load balancer, although most keys serve. |
| Local state: a voter in its groups, and no fenced open copy | A broker does not know the streams that were opened while it was down. A fenced copy that a rebuild has dropped could block it for ever. |
| **Ask each group's leader until it no longer lacks the broker, and keep that result** | Chosen. It reuses the health report, and needs no new message. |

`CatchUpCheck` polls only the groups that still object. Health had to become exact for it. It now names a restarted replica as missing by its incarnation, before any
report arrives. It also names a broker whose promotion to a voter is not committed.

**Cost.** A shard without a leader keeps its members and the replicas of its open streams unready if they start meanwhile. Those streams cannot be recovered, so a second restart would stop their keys.
At first it kept every starting broker unready, also a new one. A timeout was rejected, because it would let a rolling restart go on through the outage.
Closed streams do not count, because repair can take hours and one copy serves.

**The state directory.** Readiness does not help if all containers restart at once and lose their state. A broker therefore refuses a state directory that is shorter-lived than its data,
or inside it. The type of the file system cannot reveal an ephemeral volume on a real disk, such as an `emptyDir`. `cluster up` keeps the state beside each broker's data if the default would be refused.

**Tests.** `ReadinessTest`, `RestartHealthTest`, `StateDirectoryTest` and `BrokerProcessIT`. Every random run also requires the check to pass on all brokers after its faults.
