# HTTP clients wrote to another cluster or topic, and created their deleted groups again

Found by independent model testers: `trial/03` and `http/04`.

## How it showed

A restore drill took the address of a decommissioned broker. Running Python and TypeScript producers got `APPENDED` for 40 records that only the drill had.
A worker whose group was deleted during its pause created the group again, and repeated or skipped records.

## Cause

A request named its cluster by an address, and its topic and group by their names. A rejoin was the first join once more.

## Fix

| Identity | Response | Request | Refusal |
|---|---|---|---|
| Cluster | The header `Rangelog-Cluster-Id` | `clusterId`, on every route | `WRONG_CLUSTER` (421), before authentication |
| Topic | `topicId` of a produce | `topicId` | `TOPIC_NOT_FOUND` |
| Group | `groupId` of a join | `groupId`, and the highest `generation` | `GROUP_NOT_FOUND` or `TOPIC_NOT_FOUND` |

Both clients send all three. A producer learns its topic's ID with an empty request, so that no request with records lacks it. Consumers needed nothing, because a cursor names its topic.

These are parameters and not headers, because a broker of release 0.3.0 would ignore a header, and so would a drill of that release. It refuses the parameter, and the clients then [check its cluster separately](http-clients-stop-after-rollback.md).

Groups had no identity, so a replaced Java worker also joined a later group of the same name. From feature version 0.4, a group stores the random key of the change that created it, each assignment has that ID, and each rejoin names it.
Older groups share one constant ID. Before the finalization, a rejoin creates no group, but it can reach a later one of the same name.

Kafka producers still have no check of the cluster.

## Tests

`GatewayCallTest` covers the rejoins of the gateway and of a Java worker. `test_identity.py` and `client.test.ts` cover both clients, and `test_http_api.py` the parameters.

## Cost

A producer's first send takes one more round trip, and each response about 40 more bytes. The group format of 0.4 has one more field.
A producer no longer continues in a new topic of the same name.
