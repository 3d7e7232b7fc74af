# SWIM

## Problem

Every broker needs a hint of every other's liveness, load and led shards. Loads change each second,
so full dissemination costs each broker bytes in proportion to the cluster size, but control traffic
at 1,000 brokers must stay within twice that at 90. There is no durable state and no trusted clock.

## Choices

These were chosen by reasoning; the alternatives were not built.

- **Ring neighbors instead of random targets.** Messages travel on TCP connections, and random
  probing would open one to every broker. A member talks to the first members that are not dead at
  distances 1, 2, 4, ... in ID order: at most 20 peers at 1,000 members, apart from indirect probes.
- **Two paths instead of one piggyback queue.** In one queue, load updates would compete with
  liveness. Urgent changes are forwarded once to each neighbor. Routine payloads are pulled: each
  ping summarizes 48 members, and its ack carries the newer ones. That pull is also the anti-entropy.
  Payload age grows with the cluster, and traffic does not.
- **Death is a local verdict.** Only suspicions and their suspectors spread. If verdicts spread, each
  side of a healed partition would declare the other side's running members dead to their own peers.
- **A generation is a counter above 24 random bits per process.** A restarted process starts at 1,
  and exceeds any higher generation that it hears for itself. With a plain counter, third parties
  could not order two processes of equal generation.

## What failed

After a healed partition of 90 members, one running member was declared dead. Members forward only
what is new to them, so a suspicion from the other side can die out among members that already hold
it, before it reaches its subject. A member that hears "dead" about one that it held alive now pings
it directly. After that, 40 seeds each with 3 and 90 members healed with no false death.

At 240 brokers those pings and suspicions were a cost of their own, and such verdicts are now deferred
([scale-costs.md](scale-costs.md#a-healed-partition-made-healthy-brokers-look-down)).

## Figures

Simulated, one seed, 80-byte payloads that change every second, message delay up to 4 ms. Traffic is
message bytes sent, without framing, averaged over 90 s.

    mvn -pl consensus test -Dtest=SwimSimulationTest -Dswim.steadySeconds=90 -Dswim.seedCount=1000

| | 90 members | 1,000 members |
|---|---|---|
| Traffic per member | 8.4 kB/s | 10.8 kB/s |
| Mean age of a routine payload | 1.9 s | 22 s |
| An urgent payload reaches all | | 100 ms |
| A third of the members crash, until all others hold them dead | | 3.2 s |

1,000 seeds of random crashes, restarts, pauses, partitions and loss, with 3 to 90 members, all
converged. A load that is 22 s old is the price of flat traffic; `digestSize` trades one for the other.
