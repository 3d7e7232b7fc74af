# The speed of pipelines

## The targets

A pipeline should reach 60% of the rate of flushing and committing, and half the p99 of Kafka's transactions. 600 such groups should not overload the metadata shards.

## Method

`bin/measure-pipelines` ran on one idle machine of 32 cores, with 3 brokers of 4 cores, real fsyncs and no added delay. Four workers copy random records of 200 bytes with 4,096 uneven keys, and a reader checks each key's order and completeness.
Latency runs from a record's scheduled send time to its output's arrival, for 5 s at 50,000 records/s. The runs before and after the change were not alternated.

Kafka 4.4 ran without fsync, with 4 partitions and a `read_committed` reader. Its client and broker backoffs for transactions were 1 ms, and its group coordinator had no linger. Commit intervals of 0, 5 and 20 ms were tried, and 5 ms was best in each run.

## The problem

A busy shard started a Raft round for its groups every 20 ms. An output waited for the rest of the previous commit's interval, and then for its own. That was over half of its latency.

## The change

A heartbeat with unpublished outputs starts its round on a grid of 4 ms, unless a round is pending. Other heartbeats keep 20 ms, so plain groups cost what they did, and a slow shard gets fewer rounds.
Shorter intervals for all heartbeats were tried too, but those runs shared their host with another load and gave no result.

| Input to output | p50 | p99 | Runs |
|---|---|---|---|
| 20 ms, `commit` | 37 ms | 49 ms | 1 |
| 20 ms, `commitAsync` | 41 ms | 55 ms | 1 |
| **4 ms, `commit`** | 16 to 18 ms | 27, 28, 32 and 42 ms | 4 |
| **4 ms, `commitAsync`** | 16 ms | 33, 38, 71 and 74 ms | 4 |
| Kafka, 5 ms | 16, 21 and 35 ms | 38, 47 and 76 ms | 3 |

The two worst runs of each mode followed the backlog runs on the same brokers. Rangelog's warm-up was then 2 s, and Kafka's first 20 s. The script now gives both 15 s, but has not run since, and `kafka-fsync` has never run.

**The target is missed.** The p99 is about 0.7 of that of Kafka without fsync. An output still passes four durable writes in sequence: the input, the staged block, the commit and the output.
Not tried: a second heartbeat in flight, and exempting outputs from the [commit cycle](commit-cycle.md).

## 600 groups

They read 30 topics, and each commits 10 times a second. A further client describes the topics meanwhile.

| | Outputs, p50 and p99 | `describeTopic`, p50 and p99 | Brokers' CPU, of 12 cores | Runs |
|---|---|---|---|---|
| 20 ms | 27 and 57 ms | 1.3 and 24 ms | 4.8 | 1 |
| 4 ms | 14 and 35 to 39 ms | 1.4 and 16 ms | 5.4 to 5.6 | 2 |

## A backlog

The workers copy 3 million records, which takes 2 to 8 s.

| Thousands of records/s | Flush, `commit` | Flush, `commitAsync` | Outputs, `commit` | Outputs, `commitAsync` |
|---|---|---|---|---|
| 20 ms | 538 | 546 | 324 | 1,016 |
| 4 ms, run 1 | 570 | 617 | 1,185 | 426 |
| 4 ms, run 2 | 1,267 | 1,259 | 363 | 682 |

Each mode varies by a factor of two or three, for a reason that was not found. The medians over all runs of a kind are 594 with a flush and 554 with outputs, but single pairs range from 29% to 208%. **The 60% is therefore likely, but not proven.**
