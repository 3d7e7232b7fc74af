# HTTP workers and event streams stayed on a broker that was cut from its cluster

Found by an independent model tester: `http/02`.

**How it showed.** Python and TypeScript workers got empty batches for as long as the partition lasted, without an error. An event stream sent only `cursor` events.

**Cause.** A worker without a lease returns empty batches, and the gateway answered polls and heartbeats without asking the cluster. A worker that had stopped with a retryable error repeated it on the same session.

**Fix.** A poll ends a worker that has had no lease for 5 s, or that has failed with such an error. Its caller then joins through another broker. An idle event stream confirms its topic every 10 s, as each long poll does, and fails if that times out. One working leader confirms a topic, so an outage of its shard ends no stream.

**Tests.** `WorkerRegistryTest` and `cases/http/event-stream-stays-on-isolated-broker/verify`.

**Cost.** During a longer outage of a group's shard, its HTTP workers join again instead of waiting, and a single `poll` call can fail with `UnavailableError`. One lookup per idle stream every 10 s.
