# SWIM

## Problem

Every broker needs a hint of every other's liveness, load and led shards. Loads change each second,
so full dissemination costs each broker bytes in proportion to the cluster size, but control traffic
at 1,000 brokers must stay within twice that at 90. There is no durable state and no trusted clock.

## Choices

These were chosen by reasoning; the alternatives were not built.

- **Ring neighbors instead of random targets.** Messages travel on TCP connections, and random
  probing would open one to every broker. A member steps through the IDs with strides 1, 2, 4, ...,
  and talks to the first member that is not dead for each: at most 20 peers at 1,000 members, apart
  from indirect probes.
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

## A rack cut among 1,000 real brokers

With 17 brokers per 4-core machine, a 30 s cut of one rack lost nothing, but stalled some keys for up
to 46 s; among 90 brokers it cost 3 s. The 680 surviving brokers logged 1.7 million "is down" lines, most
of them about live brokers. CPU use was not recorded, so the causes are inferred from logs and code.

| Evidence | Cause | Change |
|---|---|---|
| During the cut, only 20 to 45 live brokers per second looked down. One machine's 17 brokers were the subject of 43% of those lines, and of 90% of those by direct evidence. | The lost IDs were 40 to 59 modulo 60, and that machine had the IDs 0 modulo 60. A member replaced a dead neighbor by the next ID, so the successor of 20 dead members inherited all their peers. | A dead neighbor is skipped by the same stride. That permutes the live members, so no in-degree grows. |
| 976 lines by direct evidence about one of those brokers | A broker whose link timed out searched for a relay through 3 random brokers, 4 times a second. Each relay dialled the overloaded broker, timed out and searched too. After the return, every link to the rack that had not redialled yet caused a search. | Only a pair with a Raft group member searches, and a broker searches for at most 8 peers at a time. |
| After the return, 400 of the 680 looked down in each second | The other side's verdicts were deferred for 3 s, but nobody told their subjects, and links took up to 4 s to redial. | The subject is notified after half of the delay. The delay and the suspicion timeouts are doubled from 256 members and tripled from 512. |
| 210,000 lines about the returned brokers, after their return | A refutation spreads over the first link that is back, while probes and dials on the other links still time out. | No member suspects one that has just returned. |
| 360,000 lines about live brokers during formation | The peer timeout was raised to 2 s, but a probe still failed after 600 ms. | The probe timeout follows `peerTimeoutNanos`. A member with a health multiplier above 2 ignores its own link timeouts. |
| | While any member flapped, each broker forwarded 200 messages a second. | The forwarding interval and message size grow like the timeouts. The first update after a quiet period still leaves at the next tick. |
| The lines themselves | One per broker and event | At most one line per cause and second |

The first guess was a cost per event that grows with the cluster. Reading the listeners showed none that stands out;
the event count was the problem. The simulator had shown none of this, because its racks are the IDs
modulo 3 and its tasks take no time.

`SwimRackLossTest` has this run's layout and restores the links over 4 s. It has no CPU limit either,
and no relay search.

| One seed, `-Dswim.memberCount` | 300, before | 300, after | 1,000, before | 1,000, after |
|---|---|---|---|---|
| Most live peers of a surviving member | 67 | 16 | 114 | 20 |
| Members suspected after the return | 89 | 0 | 332 | 0 |
| Messages per member in 30 s of the cut | 1,022 | 812 | 1,277 | 862 |
| In the 20 s after it | 766 | 473 | 922 | 446 |

The longer delay and the notification alone left 66 of 300 members suspected, all by probes of members that
had just returned. The price: when a third of 1,000 members crash, they are held dead after 6.6 s
instead of 3.2 s. Brokers act on the suspicion, which does not wait for that.

Not explained: 316 of the first 339 recoveries started within 6 s, but keys waited 10 to 20 s. Twenty
of those streams needed a replica on the overloaded machine, one coordinator was on the second most
suspected machine, and two shards had elections 9 and 12 s into the cut. The end of a recovery was not
logged; it is now.

The repeat at `e2cdc25`, on other machines of the same kind, had a longest delay of 7.5 s after the cut and
2.8 s after the return, against 46 s. Its 348 recoveries took 1.0 s at the median and 3.9 s at most. The
surviving machines were 18 to 44% idle, on average over 10 s. The first run's status polls continued
through the cut, and the repeat's did not.

## Figures

Simulated, one seed, 80-byte payloads that change every second, message delay up to 4 ms. Traffic is
message bytes sent, without framing, averaged over 90 s.

    mvn -pl consensus test -Dtest=SwimSimulationTest -Dswim.steadySeconds=90 -Dswim.seedCount=1000

| | 90 members | 1,000 members |
|---|---|---|
| Traffic per member | 8.4 kB/s | 10.8 kB/s |
| Mean age of a routine payload | 1.9 s | 22 s |
| An urgent payload reaches all | | 100 ms |
| A third of the members crash, until all others hold them dead | | 6.6 s |

1,000 seeds of random crashes, restarts, pauses, partitions and loss, with 3 to 90 members, all
converged. A load that is 22 s old is the price of flat traffic; `digestSize` trades one for the other.
