# A call took effect after it had returned

Found by independent model testers: `history/03` and `groups/07`.

## How it showed

A client repeats a request through another broker after 2 s. A paused broker forwarded the first copy when it resumed. An old
`alterTopic` set the retention back to 2 s, a `deleteTopic` that had failed with `TOPIC_NOT_FOUND` deleted the next topic of that name,
and a `group reset` that had failed with `GROUP_NOT_EMPTY` skipped 100 records.

## Cause

Only some successes recorded their idempotency key. A refusal left no trace, so a late copy was judged again, against a later state.

## Options

| Option | Judgement, by reasoning |
|---|---|
| Replicate the key and outcome of every call, refusals included | A Raft write for each refusal, in three state machines. The record is bounded, so a copy also needs an age, and no clock may supply it. |
| A deadline in the request | Depends on two wall clocks. |
| Drop requests of closed connections | The pause can also fall between the forwarding broker and the coordinator. |
| A single-use ticket from the handler's process | Chosen. Nothing is stored, and forgetting a ticket only costs a round trip. |

## Fix

`CallGate` stands in front of each shard's coordinator, the registry's leader and `DeclareLostHandler`. A change without the valid
ticket of its key only receives that ticket. The answer consumes it. Three further rules close the gaps:

- A leader confirms its leadership before it issues a ticket. Otherwise a deposed leader could refuse a call whose ticket at its successor is still valid.
- The client takes a new request ID with each ticket, so that the answer to an earlier ticket cannot end the call.
- With a ticket outstanding, a refusal that did not consume it, such as one broker's `PERMISSION_DENIED`, is retried until `TIMEOUT`.

No leader orders `declare-lost`, so no broker can invalidate another's ticket. The client sends that ticket once, on the connection
that delivered it, and reports `TIMEOUT` if no answer comes.

A lost answer makes the client run the change again with a new ticket, so successes still need replicated keys. Alterations, forced
requests and broker modes had none that outlived a later change, and now have. The polls of a forced request were the request itself, and
started its operations again in a recreated topic. They now name the topic's ID and start nothing.

`InitCluster` takes no ticket, because it has no effect once a cluster exists. Heartbeats take none, because they carry their worker's whole state.

## Tests

`DelayedCallTest` delays either attempt of each kind of call, and `CallGateTest` covers eviction and a deposed leader. With the gate
bypassed, each test that delays the first attempt fails with the late effect.

## Cost

Each change, joins included, takes one more round trip to the leader and one more confirmation of its leadership. `declare-lost` must be
repeated by the operator if its broker fails during the call.
