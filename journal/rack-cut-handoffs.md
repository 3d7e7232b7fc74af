# Why a rack cut hands off every range twice

A 40 s cut of one of three racks caused 65,000 to 78,000 range handoffs on 35,000 ranges. The guess was
that the layout policy oscillates. It does not need to. The real coordinator with the fake brokers of its unit
tests (90 brokers, 35,000 ranges, 1.5 M records/s, virtual time, no CPU cost) gives:

| Time | Cause | Ranges | Leader changes |
|---|---|---|---|
| 0 s | Recoveries, which are not handoffs | 11,670 | Yes |
| 1 s | Leaders that took over a stream shed load | 5,560 | Yes |
| 6 s | Dead followers are replaced | 28,890 | No |
| 41 s | The returned rack gets a follower in every stream | 35,000 | No |
| 43 to 47 s | The returned brokers become leaders, in five steps | 11,648 | Yes |

Of 81,098 handoffs, 63,890 (79%) only replace a follower, once per stream and phase. The counter counts
ranges, while the operations are per run, and the topic never had more than 148 runs. No pacing can remove them: every stream has
a replica in the lost rack. What hurts is that a follower replacement pauses its keys like a change of leader.
The remedy is to switch streams at a marker under the same leader ([promised-end.md](promised-end.md)).

# Forced splits and merges

With 13 single requests per second, about 150 of 896 completed. Each request waited until its topic had
no pending operation, so they ran one at a time. Splits and merges are now planned together on disjoint
ranges. With 300 ms per operation, all 896 complete within 3 s of the last request (`RequestTest`).
