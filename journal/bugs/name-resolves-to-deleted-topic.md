# A name resolved to a deleted topic

Found by independent model testers: `reads/05` and `interfaces/11`. The third form was a known limit of the client.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A resumed coordinator refused valid cursors with `CURSOR_TOPIC_DELETED`, and served the deleted topic from `earliest`. | Routes were treated as hints, but the topic ID of a name is final for its caller. | `RouteRequests` confirms its leadership for each lookup by name. | `TopicNameTest` |
| A long poll returned 990 prefetched records of the deleted topic. | An idle consumer was reused by name and cursor alone. | A poll that reuses a consumer first resolves its cursor. | `test_long_poll_returns_no_prefetched_records_of_a_deleted_topic` |
| A new producer bound to the deleted topic, and its sends failed. | After 64 creations the name was cached for a second. A creation also shared a lookup that had been answered before it began. | The cache is a lease of 200 ms, and a coordinator waits 250 ms before it reuses a name. Other creations share only a request that is sent after they began. | `TopicNameTest`, `ProducerCreationTest` |

## The fallback of a new producer (K37)

The third form is the second half of K37. A way to it remained: after one second without metadata, a new producer took the topic that its client knew. If that was deleted, all its sends failed although
the name existed. The fallback now waits for a leader probe that one of that topic's streams commits. The first version used the [barrier of long polls](long-polls-need-shard-majority.md), which needs the right to consume. `ProducerCreationTest#producerDoesNotFallBackToADeletedTopic`
shows it. Without metadata, creating a producer now costs a connection and a commit, and it waits if no stream of the topic works either.

## Cost

A lookup by name takes one round of Raft heartbeats. Creating a topic under a recently deleted name takes 250 ms longer. Each long poll
takes one lookup. That first [stopped a series of long polls](long-polls-need-shard-majority.md) while the shard had no majority.

## A failed attempt

The first fix removed the producers' cache. A program that creates 300,000 producers one after another then took over 120 s instead of
about 10 s, as another model measured on a busy machine. The lease depends on clock rates, but its failure only fails sends.

## What was left as it is

- Serving the idle consumer when the lookup is slow was rejected: a broker that is cut off would again return the deleted records.
- A broker that missed a deletion still tells a *running* consumer of an idle stream up to 30 s late, as the documents say. That consumer
  is bound to the deleted topic, so it receives nothing wrong.
