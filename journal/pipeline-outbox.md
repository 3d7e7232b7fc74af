# Committing outputs with a cursor

## The problem

Three workers that flushed their outputs and then committed stored 25,855 duplicates through eight faults. Sequences that derive from the input were exact only for deterministic processing, and left gaps that ended in `STALE_SEQUENCE`.
Scaling a group also left 2,183 of 5,000 keys with stale state, because no worker learned which keys it had.

## Options

| Option | Why not |
|---|---|
| Transaction markers in the output streams, as in Kafka | One stream holds many ranges and producers, so an open transaction would delay every reader of it. Readers would also have to change. |
| The outputs in the group's Raft log | It is exact in one step, but all bytes of 600 pipelines would pass through the metadata shards and their snapshots. |
| **An outbox per session** | It writes each output twice. Raft holds five numbers per worker. |

`model/outbox.pml` came first. Its complete search has 1.5 million states and takes about 10 s, and each of nine planted bugs violates a property.

## Decisions

- **Commits need no numbers.** The cursor and the count of committed outputs are both cumulative, and each heartbeat carries a consistent pair. A late or repeated heartbeat therefore changes nothing.
  The worker's own cursor advances when the application commits, as before, and only the reported cursor waits for the staging. A rewind thus needs no special case.
- **Every failure ends the session.** A refused topic, a failed send and a heartbeat of unknown outcome all take one path: leave, let a broker drain, and revoke the keys. The price is a rebuild of the state after an outage that exceeds the send timeout.
  An unknown outcome returns false and not `TIMEOUT`, because applications repeat calls that time out.
- **Topic IDs and sequences are in the staged blocks,** and not in Raft. A drain then needs no state but two counts and a position.
- **Retention asks the group.** The first plan had the group raise a limit in the staging topic's settings. An outbox that opens on a stream with a slower clock could then stage below that limit.
  The topic's coordinator now asks about streams that are already closed, and an outbox is in Raft before it stages. No new topic metadata is needed.
- **Only the group deletes its staging topic.** A topic that deleted itself when its group is missing would do so during a restore, which imports groups after topics. The shard [keeps the name](bugs/staging-topic-outlives-its-group.md) until the deletion is confirmed.
- **The drain acts as the worker's token name.** With a broker's full rights, any worker could write to any topic by staging a block and leaving. The producer namespace must match too.
  Brokers hold only the hashes of tokens, and accepting a hash would turn the tokens file into a list of passwords. Each broker process therefore draws a secret and gossips its hash. That also works through forwarders, which a client certificate would not.
- **Staged records carry an HMAC,** under a secret that the worker stores in Raft with its outbox. Without it, a drain published what any other token of the group had staged under that outbox's key, with the worker's rights.
  A secret record key would need no hashing, but workers read the staging topic to learn its positions.
- **A release waits only for the outputs before it.** The worker notes its count of outputs when the revoked keys are committed, so a busy worker need not become idle.
- **A missing staged output blocks,** unless a `DATA_LOST` of the staging topic or a loss of the group's shard explains it. It is then reported to the workers as a loss.

## Groups over several topics

Each further topic is stored as a cursor and a filter inside the group of the first, and goes through the same code for timelines. A commit that exceeds a limit in one topic is undone in the others, or its outputs would be lost.
A batch has the records of one topic, so a prefix of it is still one cursor per topic. A group is not dropped with a further topic, because its workers would then start again from earliest and repeat their outputs.

## Not done

- Staged records are not encrypted, so a token that may join a group can read its outputs.
- A group that had no outputs at a restore keeps the report until its first ones, however much later they come. That stays so on purpose: nothing tells a group that never had outputs from one whose first outputs the restore has forgotten, and a needless report is better than a missing one.
- A restore point does not hold the names of staging topics that await deletion, so a restore can leave such a topic for an operator to delete.
- The [latency target](pipeline-speed.md) is missed.
- `group describe` lists failing records only for a group's first topic.
- No random seed runs a pipeline while producer IDs expire.
