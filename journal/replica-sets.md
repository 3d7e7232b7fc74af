# A few replica sets per leader, or an independent choice

## Problem

A leader draws its followers from two brokers per rack (`followerChoiceCount`). That should save
connections, and make it less likely that two failures meet in one quorum. The price should be that a
failed broker's load falls on few others.

## Measured

15 local brokers in 3 racks, 200 topics of 48 ranges without autoscaling, 2,000 records/s of 216 B with
Zipf keys, one service, no fsync delay, no pinning, on a shared 32-core virtual machine. The brokers
ran with `-XX:TieredStopAtLevel=1` to keep compilation out of a 10 s CPU sample. Then one broker was
killed, another in each round, and the replica sets were read again 10 s later. The variants
alternated, three runs each. No run had a violation.

- **Few:** the default.
- **All:** `coordinator.placement.followerChoiceCount=100`.
- **Random:** a count of 1, with `Collections.shuffle(brokerIds)` in `ReplicaSelector.getChoices`. That
  line was unseeded. The commit "Offer an independent choice of followers per stream" has it with the
  loop's random generator, as `coordinator.placement.followerChoiceCount=0`. The default design is
  in the same class.

| | Few | All | Random |
|---|---|---|---|
| Streams | 600 | 600 | 600 |
| Replicas on the fullest broker (mean 120) | 165, 157, 157 | 165, 187, 154 | 152, 143, 141 |
| Distinct replica sets, of 125 | 34, 34, 32 | 68, 79, 76 | 124, 123, 123 |
| Broker pairs that share a quorum, of the 75 across racks | 45, 45, 45 | 71, 69, 72 | 75, 75, 75 |
| Leader-to-follower pairs, of 150 | 60, 60, 60 | 117, 120, 122 | 150, 150, 150 |
| Peer connections per broker, mean | 36, 36, 36 | 44, 44, 44 | 48, 48, 48 |
| Cores per broker, mean | 0.42, 0.44, 0.41 | 0.38, 0.40, 0.42 | 0.41, 0.40, 0.44 |
| Cores of the busiest broker | 0.54, 0.52, 0.48 | 0.45, 0.52, 0.47 | 0.47, 0.50, 0.47 |
| Largest share of the failed broker's replicas that one broker took, % | 57, 65, 61 | 49, 65, 39 | 31, 27, 30 |
| Brokers that took its leaderships | 4, 4, 4 | 7, 5, 8 | 10, 10, 10 |
| Largest share of its leaderships that one broker took, % | 40, 38, 41 | 33, 50, 35 | 16, 17, 15 |
| Replicas on the fullest broker afterwards | 180, 157, 178 | 165, 187, 158 | 171, 167, 163 |
| Load average | 29, 26, 17 | 31, 39, 12 | 39, 53, 11 |

Two expectations were wrong:

- **Fewer peers saved no CPU.** The stream count does not depend on the choice, and 28 of a broker's
  connections do not either, which is two for each other broker.
- **A large `followerChoiceCount` is not an independent choice.** The selector breaks ties by gossiped
  load, which is the same for all coordinators, so they probably favor the same brokers. It spread a
  failure little better than the default. Random was added for that reason.

## Choice

The default stays, by a small margin. It has a quarter of the replica sets and a quarter fewer
connections than random. By arithmetic both gaps grow with the cluster: at 90 brokers a leader has 4
followers instead of up to 60.

It has a real cost. One broker takes about 60% of a failed broker's replicas and 40% of its
leaderships, where random gives 30% and 16%, so brokers need more headroom. At this size the fullest
broker after the failure was about the same, because the initial placement is already uneven: it had
77 to 165 replicas and 21 to 64 leaderships per broker. Not measured: more than 15 brokers, high
rates, and the time to copy a lost broker's data.
