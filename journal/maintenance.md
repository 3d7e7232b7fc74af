# Drain, decommission and the health report

## Problem

A broker could drain only on SIGTERM, by a flag in its gossip. The flag ends with the process, and a
dead broker cannot set it. Nothing told an operator whether data was under-replicated, or whether a
stop would cost a quorum.

## Where the mode lives

The mode is a field of the broker's registration in the root group. Every coordinator already gets
the registry, so the existing stream replacement and repair do the work, and a new coordinator needs
no state of its own. The command only sets the mode and polls. Keeping the flag in the broker's data
directory was rejected without being built, because it fails for a dead broker.

A decommissioned broker stays registered. Coordinators drop commands that name an unregistered
broker, on the assumption that their registry lags, so removing the entry would have blocked any
stream that still listed it.

## Why a decommission has two modes

With too few usable brokers, a new stream lists an unusable one rather than shrink its majority. A
fault just after the last poll could therefore put a stream on the leaving broker. Excluding it from
the start would instead prefer a dead broker to a live one for the whole copy. So `DECOMMISSIONING`
moves the data and may still be chosen, `DECOMMISSIONED` may not, and the command polls again after
setting it. That last poll goes through each shard's Raft log, behind any plan that was proposed
before the mode was known.

Producer state needs no copy of its own: an Open completes only when a majority of the new stream
has it durably. Only pending Opens that name the broker as a source count as a dependency.

The Raft planner could grow groups but not shrink them. Going from five brokers to four would have
left four members, two of them in one rack, so groups are now trimmed to the size that a new cluster
of the remaining brokers would get.

## One report for four questions

The cluster status, the stop check, the wait of a drain or decommission, and the metrics use one
scan, which takes a set of brokers that it assumes stopped. The receiving broker asks each shard once
and turns a failure into a finding. The client's usual retries would have made `cluster status` time
out exactly during an outage.

I first ran the scan as one task, guessing that a verdict cached per replica list made it cheap.
These are the longest tasks of the control loop during a report on 200,000 closed streams, a week at
peak, in thread CPU time on a machine with a load average above 70:

| Scan | Healthy, four reports | One rack lost, four reports |
|---|---|---|
| One task | 119, 52, 51, 75 ms | 44, 52, 56, 39 ms |
| 8,192 streams per task | 89, 32, 15, 18 ms | 14, 18, 25, 49 ms |

The first task still copies the list of closed streams. A report without named brokers is cached for
0.5 s, because it needs no special right.

## Rehearsal

All four procedures of the runbook ran in a row on six to nine local processes, under 5,000 records/s
of about 200 bytes. All 2,150,100 records were read back once and in key order, and no send failed.
Decommissioning a live broker with a data directory of 255 MB took 19 s, and a dead one 18 s, each
including about 5 s of JVM start on the busy machine. A second run upgraded three brokers from the
version without modes, and read back all 514,150 records.

The rehearsal changed the runbook twice. `topic handoff --count 500` without targets added only two
leaders on nine brokers, so the runbook names the targets. A mixed cluster reports the shards of old
coordinators as unavailable, so the runbook says so.
