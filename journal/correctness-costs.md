# What the correctness fixes cost

This entry compares `ab1abc30`, before the fixes, with `2c6d49b1`, 97 commits later. No run had a violation, and every
run kept up with its offered rate to within 0.2%. The median broker CPU time rose by 0.6% with 500,000 producer IDs and
by 2.6% at 500,000 records/s. Tail latency varied too much between runs of one commit to show a difference.

## Hardware and command

The runs took place on 8 January 2027, on otherwise idle virtual machines with 32 AMD EPYC cores, 126 GiB of memory, ext4,
Linux 6.18 and Java 25.0.3. Their hosts had other tenants. Each scenario had a fresh machine, on which each of the 3 brokers
was pinned to 4 cores and the generator had the other 20. The commits alternated, the older one first, and no run was
discarded. The scenarios were neither scaled nor tuned.

```sh
bin/rangelog --version    # builds the checkout
bin/rangelog bench run scenarios/producers.json --report report.json    # or scenarios/latency.json
jq '{violationCount, recordsPerSecond, deliverP99Millis, deliverMaxMillis, brokerCpuSeconds}' report.json
```

## Results

The table lists the runs in their order. The figures cover the 60 s after the warm-up in `producers.json`, which include a
broker kill and a restart, and the 40 s after it in `latency.json`. The p50 is the report's `latency.deliver.p50Millis`.

| Scenario | Pair | Commit | Violations | Records/s | p50, ms | p99, ms | Maximum, ms | Broker CPU, s |
|---|---|---|---|---|---|---|---|---|
| `producers.json` | 1 | `ab1abc30` | 0 | 49,990 | 3.90 | 18.0 | 245 | 178.84 |
| `producers.json` | 1 | `2c6d49b1` | 0 | 49,989 | 4.29 | 17.5 | 259 | 182.02 |
| `producers.json` | 2 | `ab1abc30` | 0 | 49,992 | 4.64 | 37.4 | 356 | 184.86 |
| `producers.json` | 2 | `2c6d49b1` | 0 | 49,992 | 4.90 | 26.8 | 262 | 185.31 |
| `producers.json` | 3 | `ab1abc30` | 0 | 49,985 | 5.50 | 46.1 | 272 | 184.20 |
| `producers.json` | 3 | `2c6d49b1` | 0 | 49,992 | 5.47 | 56.3 | 293 | 188.63 |
| `latency.json` | 1 | `ab1abc30` | 0 | 499,941 | 2.43 | 52.0 | 128 | 132.39 |
| `latency.json` | 1 | `2c6d49b1` | 0 | 499,934 | 2.43 | 6.6 | 189 | 136.34 |
| `latency.json` | 2 | `ab1abc30` | 0 | 499,937 | 2.34 | 6.8 | 191 | 132.48 |
| `latency.json` | 2 | `2c6d49b1` | 0 | 499,950 | 2.37 | 6.1 | 90 | 135.93 |
| `latency.json` | 3 | `ab1abc30` | 0 | 499,924 | 2.37 | 7.3 | 211 | 132.91 |
| `latency.json` | 3 | `2c6d49b1` | 0 | 499,171 | 2.83 | 88.6 | 191 | 118.58 |

In `producers.json`, the median broker CPU time went from 184.2 s to 185.3 s. It was higher in each pair, but the difference
is smaller than the older commit's range of 6.0 s. The median p99 went from 37.4 ms to 26.8 ms, which is no evidence of a
gain: latency rose from pair to pair on both commits.

In `latency.json`, the median broker CPU time went from 132.5 s to 135.9 s. The first two pairs show 3.0% and 2.6% more,
while the older commit's runs lie within 0.4% of each other, so a small cost is likely. The newer commit's third run
disagrees, with 11% less CPU time than its pair and the highest p50 and p99. The median p99 went from 7.3 ms to 6.6 ms,
and each commit had one run above 50 ms.

## What was not measured

`surge.json` was not run, because its six runs need more than 16 minutes and the time ran out. These results therefore
say nothing about a tenfold surge, joining brokers or fan-out to 600 services. Maximum throughput, the HTTP interface,
TLS, slow disks and clusters on several machines were not measured either.

No run was profiled, so the CPU time is not attributed to any one fix. The causes of the rising latency in
`producers.json`, and of the two high p99 values and the maxima of 90 to 211 ms in `latency.json`, were not investigated.

## Commit b7cdff43

These runs compare `ab1abc30` with `b7cdff43`, 215 commits later, on 8 January 2027. Each scenario had a fresh, otherwise
idle virtual machine with 32 AMD EPYC cores, 126 GiB of memory, ext4, Linux 6.18 and Java 25.0.3, on a host with other
tenants. The commits alternated, the older one first, with no warm-up run and no run discarded. The scenarios were
unchanged, and each run was `bin/rangelog bench run scenarios/SCENARIO --report report.json`.

| Scenario | Pair | Commit | Violations | Records/s | p50, ms | p99, ms | Maximum, ms | Broker CPU, s |
|---|---|---|---|---|---|---|---|---|
| `surge.json` | 1 | `ab1abc30` | 0 | 89,959 | 6.37 | 13.8 | 240 | 743.00 |
| `surge.json` | 1 | `b7cdff43` | 0 | 89,959 | 6.46 | 13.6 | 142 | 763.33 |
| `surge.json` | 2 | `ab1abc30` | 0 | 89,960 | 6.27 | 11.6 | 207 | 723.70 |
| `surge.json` | 2 | `b7cdff43` | 0 | 89,959 | 6.27 | 11.8 | 82 | 736.28 |
| `surge.json` | 3 | `ab1abc30` | 0 | 89,958 | 6.30 | 11.9 | 100 | 720.19 |
| `surge.json` | 3 | `b7cdff43` | 0 | 89,957 | 6.24 | 11.5 | 86 | 737.15 |
| `figure-kill.json` | 1 | `ab1abc30` | 0 | 49,954 | 2.62 | 7.1 | 108 | 103.76 |
| `figure-kill.json` | 1 | `b7cdff43` | 0 | 49,950 | 2.75 | 8.3 | 123 | 109.66 |
| `figure-kill.json` | 2 | `ab1abc30` | 0 | 49,956 | 2.66 | 7.4 | 114 | 105.06 |
| `figure-kill.json` | 2 | `b7cdff43` | 0 | 49,957 | 2.62 | 7.6 | 113 | 103.85 |
| `figure-kill.json` | 3 | `ab1abc30` | 0 | 49,951 | 2.59 | 7.0 | 111 | 100.76 |
| `figure-kill.json` | 3 | `b7cdff43` | 0 | 49,945 | 2.69 | 8.1 | 120 | 107.90 |

No run failed or had a violation. In `surge.json`, whose rate is the mean over a rise from 15,000 to 150,000 records/s,
the median broker CPU time rose by 1.9%, from 723.7 s to 737.2 s. It was 1.7% to 2.7% higher in each pair, which suggests
a small cost, but the difference is smaller than the older commit's range of 22.8 s. The p50 and p99 show no difference.
The maximum was lower in each pair, but varied too much on the older commit (100 to 240 ms) to establish a gain.

In `figure-kill.json`, which kills each broker in turn, the median p99 rose from 7.1 ms to 8.1 ms, and every run of the
newer commit had a higher p99 than every run of the older one. The median maximum rose from 111 ms to 120 ms, and the
median broker CPU time by 4.0%, from 103.8 s to 107.9 s. For these two, the ranges overlap and the second pair shows no
increase. A small cost is likely, but three pairs do not establish its size.

`latency.json` was not run on this commit. No run was profiled, so no difference is attributed to any one change.

## Commit 900e6f59

These runs compare `ab1abc30` with `900e6f59`, 283 commits later, on 8 January 2027. Each scenario had a fresh, otherwise
idle virtual machine with 32 AMD EPYC cores, 126 GiB of memory, ext4 and Linux 6.18, on a host with other tenants. The
commits alternated, the older one first, with no warm-up run and no run discarded. The scenarios were unchanged, and each
run was `bin/rangelog bench run scenarios/SCENARIO --report report.json`.

| Scenario | Pair | Commit | Violations | Records/s | p50, ms | p99, ms | Maximum, ms | Broker CPU, s |
|---|---|---|---|---|---|---|---|---|
| `latency.json` | 1 | `ab1abc30` | 0 | 474,431 | 9.02 | 2,900.0 | 3,178 | 110.47 |
| `latency.json` | 1 | `900e6f59` | 0 | 499,864 | 4.35 | 22.9 | 219 | 133.63 |
| `latency.json` | 2 | `ab1abc30` | 0 | 499,953 | 2.34 | 10.4 | 169 | 133.22 |
| `latency.json` | 2 | `900e6f59` | 0 | 499,923 | 2.32 | 6.7 | 158 | 137.81 |
| `latency.json` | 3 | `ab1abc30` | 0 | 499,853 | 2.62 | 56.1 | 130 | 122.78 |
| `latency.json` | 3 | `900e6f59` | 0 | 499,790 | 2.88 | 51.5 | 111 | 121.45 |
| `producers.json` | 1 | `ab1abc30` | 0 | 49,989 | 4.06 | 21.6 | 257 | 179.41 |
| `producers.json` | 1 | `900e6f59` | 0 | 49,989 | 4.22 | 27.9 | 257 | 182.76 |
| `producers.json` | 2 | `ab1abc30` | 0 | 49,991 | 4.00 | 16.9 | 241 | 177.89 |
| `producers.json` | 2 | `900e6f59` | 0 | 49,990 | 4.26 | 22.4 | 328 | 184.01 |
| `producers.json` | 3 | `ab1abc30` | 0 | 49,991 | 4.02 | 18.4 | 252 | 177.73 |
| `producers.json` | 3 | `900e6f59` | 0 | 49,988 | 4.35 | 21.4 | 285 | 184.07 |

In `latency.json`, no run had a violation, and all kept the offered rate except the older commit's first, which fell 5%
short. The host was contended during the first three runs, in which the virtual CPUs waited 133, 116 and 47 s for it,
against 0.3 s or less in the others. The median broker CPU time rose by 8.8%, from 122.8 s to 133.6 s, but the pairs
disagree (+21.0%, +3.4% and -1.1%) and the older commit's range is 22.8 s, so these runs establish neither a CPU cost nor
a difference in latency.

In `producers.json`, on Java 25.0.3, no run had a violation and all kept the offered rate. The median broker CPU time rose
by 3.4%, from 177.9 s to 184.0 s, and the median p50 from 4.02 ms to 4.26 ms; in both, every run of the newer commit was
above every run of the older one, so a small cost is likely. The p99 was higher in each pair (medians 18.4 ms and 22.4 ms)
and the maximum in two (medians 252 ms and 285 ms), but their ranges overlap or touch, and three pairs do not establish
the size of a difference.

No other scenario was run for this comparison. No run was profiled, so no difference is attributed to any one change.

## Commit dabc360e

These runs compare `ab1abc30` with `dabc360e`, 312 commits later, on 9 January 2027. Each scenario had a fresh, otherwise
idle virtual machine with 32 AMD EPYC cores, 126 GiB of memory, ext4, Linux 6.18 and Java 25.0.3, on a host with other
tenants. The commits alternated, the older one first, with no warm-up run and no run discarded. The scenarios were
unchanged, and each run was `bin/rangelog bench run scenarios/SCENARIO --report report.json`. The boundary p99 is the
report's `boundaryP99Millis`, and the resident memory its `brokerPeakResidentBytes`. The host wait is the time that the
virtual CPUs waited for the host.

| Scenario | Pair | Commit | Violations | Records/s | p50, ms | p99, ms | Boundary p99, ms | Maximum, ms | Broker CPU, s | Resident, MB | Host wait, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `surge.json` | 1 | `ab1abc30` | 0 | 89,958 | 6.18 | 11.3 | 13.4 | 122 | 718.70 | 671 | 5.4 |
| `surge.json` | 1 | `dabc360e` | 0 | 89,958 | 6.30 | 12.0 | 16.9 | 134 | 744.55 | 706 | 2.9 |
| `surge.json` | 2 | `ab1abc30` | 0 | 89,959 | 6.34 | 12.9 | 14.3 | 259 | 729.03 | 678 | 4.9 |
| `surge.json` | 2 | `dabc360e` | 0 | 89,960 | 6.40 | 13.1 | 17.3 | 153 | 755.64 | 716 | 5.1 |
| `surge.json` | 3 | `ab1abc30` | 0 | 89,957 | 6.30 | 13.2 | 13.8 | 252 | 718.33 | 676 | 4.0 |
| `surge.json` | 3 | `dabc360e` | 0 | 89,958 | 6.62 | 20.7 | 21.1 | 332 | 779.86 | 717 | 13.1 |
| `latency.json` | 1 | `ab1abc30` | 0 | 499,919 | 2.54 | 13.6 | 9.2 | 184 | 143.13 | 674 | 6.2 |
| `latency.json` | 1 | `dabc360e` | 0 | 499,968 | 2.74 | 92.2 | 10.4 | 261 | 147.73 | 695 | 7.1 |
| `latency.json` | 2 | `ab1abc30` | 0 | 499,946 | 2.67 | 13.8 | 9.7 | 170 | 144.90 | 725 | 8.4 |
| `latency.json` | 2 | `dabc360e` | 0 | 499,954 | 2.69 | 9.9 | 12.5 | 195 | 150.05 | 716 | 2.4 |
| `latency.json` | 3 | `ab1abc30` | 0 | 499,929 | 2.56 | 8.6 | 9.1 | 195 | 141.72 | 659 | 1.8 |
| `latency.json` | 3 | `dabc360e` | 0 | 499,534 | 3.18 | 528.4 | 47.9 | 881 | 125.00 | 716 | 0.8 |
| `producers.json` | 1 | `ab1abc30` | 0 | 49,992 | 4.16 | 16.1 | 165.9 | 236 | 180.44 | 741 | 1.5 |
| `producers.json` | 1 | `dabc360e` | 0 | 49,988 | 5.02 | 32.1 | 167.9 | 264 | 188.37 | 698 | 2.0 |
| `producers.json` | 2 | `ab1abc30` | 0 | 49,990 | 4.32 | 17.7 | 194.6 | 279 | 181.16 | 736 | 1.5 |
| `producers.json` | 2 | `dabc360e` | 0 | 49,991 | 4.58 | 17.9 | 202.8 | 266 | 186.89 | 686 | 1.6 |
| `producers.json` | 3 | `ab1abc30` | 0 | 49,991 | 4.96 | 24.1 | 182.3 | 250 | 183.42 | 689 | 1.6 |
| `producers.json` | 3 | `dabc360e` | 0 | 49,989 | 4.38 | 16.2 | 209.9 | 270 | 184.43 | 728 | 1.1 |

No run had a violation or a failed send, and all kept the offered rate to within 0.1%.

In `surge.json`, the median broker CPU time rose by 5.1%, from 718.7 s to 755.6 s. The first two pairs show 3.6% and 3.7%.
The third shows 8.6%, but its newer run had the highest host wait. The median boundary p99 rose from 13.8 ms to 17.3 ms,
and the median resident memory by 6%. In these three figures, every run of the newer commit was above every run of the
older one. The ranges of the p50, p99 and maximum overlap. The p99 of the 15 s at the peak rate was 11.8, 12.3 and 16.6 ms
on the older commit, and 12.9, 12.3 and 70.7 ms on the newer one.

In `producers.json`, the median broker CPU time rose by 3.2%, from 181.2 s to 186.9 s, and the ranges do not overlap. Those
of all latencies in the table do. The p99 of the 5 s after the failover (`events[].deliverAfter`) was higher in every run:
48.6, 45.1 and 55.0 ms against 24.6, 36.4 and 37.1 ms.

In `latency.json`, the median broker CPU time rose by 3.2%, from 143.1 s to 147.7 s, but the pairs disagree (+3.2%, +3.6%
and -11.8%). The p50 and the boundary p99 were higher in every run of the newer commit. Two of its runs had a p99 of 92 ms
and 528 ms, against at most 14 ms on the older commit. The host wait explains neither.

No run was profiled, so no difference is attributed to any one change.

### `latency.json` in reverse order

Because of the p99 of 528 ms, the scenario was repeated on another fresh machine, with the newer commit first.

| Pair | Commit | Violations | Records/s | p50, ms | p99, ms | Boundary p99, ms | Maximum, ms | Broker CPU, s | Resident, MB | Host wait, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `dabc360e` | 0 | 497,480 | 2.61 | 505.9 | 94.7 | 889 | 128.24 | 707 | 0.7 |
| 1 | `ab1abc30` | 0 | 499,946 | 2.93 | 197.6 | 26.9 | 319 | 132.16 | 692 | 2.1 |
| 2 | `dabc360e` | 0 | 499,953 | 2.54 | 109.1 | 64.0 | 342 | 130.55 | 657 | 0.6 |
| 2 | `ab1abc30` | 0 | 498,609 | 11.58 | 116.2 | 70.7 | 291 | 104.56 | 692 | 0.4 |
| 3 | `dabc360e` | 0 | 499,933 | 2.62 | 38.9 | 25.1 | 101 | 127.77 | 712 | 0.4 |
| 3 | `ab1abc30` | 0 | 499,943 | 2.53 | 50.4 | 40.4 | 191 | 128.11 | 697 | 0.6 |

No send failed. Both commits had a high p99 here, with medians of 109 ms on the newer and 116 ms on the older one. The
differences in the p50, the boundary p99 and the CPU time did not repeat.

In every run, the p99 of the brokers' `commit` stage was 50 or 70 ms, while those of `leader_queue`, `delivery` and
`loop_delay` were at most 1.5 ms. Each run wrote 33 to 39 GB to the one disk that the brokers share (`vmstat -D`). That
suggests the disk as the cause, but fsync latency was not measured. The two highest p99 values of the twelve runs both
belong to the newer commit, so a regression is neither established nor excluded.

## The second batch of fixes for 0.4.0

`steady.json` ran at a time scale of 0.4 on an idle machine of 32 cores, alternately on `88cb9830` and `ade2551d`. It has three brokers and 100,000 records/s, and uses no archive, token, group or HTTP client, where most of those fixes are.

| | Before | After |
|---|---|---|
| Broker CPU seconds | 74.2, 72.5, 70.4 | 68.9, 68.0, 65.5 |
| p99, ms | 5.7, 5.1, 4.9 | 4.9, 5.1, 4.7 |

The main path shows no cost. Both series fall from run to run, so the difference is not counted as a gain.

## The third batch of fixes for 0.4.0

The same scenario ran alternately on `2f7a52a3` and `ca1219cb`.

| | Before | After |
|---|---|---|
| Broker CPU seconds | 66.6, 65.9, 65.5 | 67.3, 66.9, 68.4 |
| p99, ms | 4.8, 4.8, 4.8 | 4.8, 4.7, 4.9 |
| Longest delay, ms | 13.8, 11.5, 10.7 | 15.6, 12.7, 15.4 |

The brokers use about 2% more CPU time, and the p99 is unchanged. The cause of that difference was not examined.

## The Kafka listener in 0.4.0

One idempotent Java producer of Kafka 4.4.0, with default settings, offered 100,000 records/s of about 210 bytes for 60 s, over 100,000 keys of one topic.
The cluster came from `cluster up --kafka --cores-per-broker 4`, on an otherwise idle machine of 32 cores. The figure is the CPU time of all three brokers during the second half, divided by its 3 million records.
`1071f3f4` and `3c996f6e` ran alternately, in two sets on different machines.

| Broker CPU per record, µs | Before | After |
|---|---|---|
| First set | 24.0, 25.7, 25.0 | 26.4, 23.6, 22.6 |
| Second set | 25.5, 37.8, 22.3 | 22.8, 29.2, 24.9 |

The medians are 25.3 µs and 24.3 µs, and the ranges overlap, so these runs show no cost. The host was contended during the second pair of the second set.
The figure includes replication and the fsyncs of small batches, so a cost of up to about 2 µs in the listener would not show.

That rate is near the limit of one such producer, which has five requests of 16 KB in flight. In the five undisturbed pairs, the new commit ended 0 to 4.6 s behind its schedule, and the old one had always caught up.
The mean request latency was 3.4 and 3.6 ms against 3.3 and 3.5 ms in the two of those pairs that measured it. A cost of a few percent in one producer's highest rate is therefore likely.

## Commit 1ec8feab

These runs compare `1071f3f4` with `1ec8feab`, 279 commits later, on 10 January 2027. The three scenarios show no cost in CPU time or latency. One Kafka producer's rate is 6% to 8% lower.

They used three fresh, otherwise idle virtual machines with 32 AMD EPYC cores, on hosts with other tenants: one for `surge.json`, one for the other two scenarios, and one for the Kafka producer.
The commits alternated, the older one first, with no warm-up run and no run discarded. The scenarios were unchanged, and each run was `bin/rangelog bench run scenarios/SCENARIO --report report.json`.
A difference between medians counts only if it exceeds the width of the older commit's range.

The catch-up time is the report's `consumerClasses.resumed.lag.catchUpSeconds`. The host wait is the time that the virtual CPUs waited for the host.
Each run of `cpu/small-records.json` directly followed the same commit's run of `catch-up.json`, and their host wait is one total for both.

| Scenario | Pair | Commit | Violations | Records/s | p50, ms | p99, ms | Maximum, ms | Broker CPU, s | Catch-up, s | Host wait, s |
|---|---|---|---|---|---|---|---|---|---|---|
| `surge.json` | 1 | `1071f3f4` | 0 | 89,956 | 6.66 | 14.3 | 155 | 706.04 | | 10.4 |
| `surge.json` | 1 | `1ec8feab` | 0 | 89,958 | 6.75 | 14.0 | 172 | 712.23 | | 9.5 |
| `surge.json` | 2 | `1071f3f4` | 0 | 89,954 | 6.53 | 13.5 | 159 | 687.17 | | 2.5 |
| `surge.json` | 2 | `1ec8feab` | 0 | 89,956 | 6.53 | 12.7 | 155 | 690.36 | | 2.8 |
| `surge.json` | 3 | `1071f3f4` | 0 | 89,958 | 6.34 | 12.0 | 116 | 669.21 | | 1.9 |
| `surge.json` | 3 | `1ec8feab` | 0 | 89,956 | 7.01 | 13.8 | 99 | 685.10 | | 2.5 |
| `catch-up.json` | 1 | `1071f3f4` | 0 | 35,956 | 11.90 | 44.5 | 104 | 82.58 | 9 | 0.5 |
| `catch-up.json` | 1 | `1ec8feab` | 0 | 35,949 | 11.07 | 40.4 | 218 | 76.28 | 6 | 18.2 |
| `catch-up.json` | 2 | `1071f3f4` | 0 | 35,956 | 15.74 | 55.3 | 379 | 91.92 | 11 | 134.7 |
| `catch-up.json` | 2 | `1ec8feab` | 0 | 35,941 | 17.02 | 69.1 | 330 | 94.07 | 11 | 153.3 |
| `catch-up.json` | 3 | `1071f3f4` | 0 | 35,949 | 14.59 | 44.8 | 100 | 80.37 | 8 | 29.5 |
| `catch-up.json` | 3 | `1ec8feab` | 0 | 35,954 | 12.99 | 48.6 | 96 | 80.27 | 8 | 0.5 |
| `cpu/small-records.json` | 1 | `1071f3f4` | 0 | 599,422 | 6.18 | 10.8 | 23 | 20.77 | | 0.5 |
| `cpu/small-records.json` | 1 | `1ec8feab` | 0 | 599,531 | 6.82 | 37.1 | 104 | 24.73 | | 18.2 |
| `cpu/small-records.json` | 2 | `1071f3f4` | 0 | 599,313 | 6.75 | 18.7 | 70 | 25.26 | | 134.7 |
| `cpu/small-records.json` | 2 | `1ec8feab` | 0 | 599,360 | 6.40 | 18.3 | 51 | 23.20 | | 153.3 |
| `cpu/small-records.json` | 3 | `1071f3f4` | 0 | 599,240 | 6.11 | 13.4 | 101 | 19.66 | | 29.5 |
| `cpu/small-records.json` | 3 | `1ec8feab` | 0 | 599,444 | 6.21 | 13.7 | 61 | 20.68 | | 0.5 |

No run had a violation, and all kept the offered rate to within 0.2%. No difference in this table counts.

In `surge.json`, the median broker CPU time went from 687.2 s to 690.4 s, against a range of 36.8 s, although it was 0.5% to 2.4% higher in each pair.
The median of `brokerPeakResidentBytes` rose by 2%, which does exceed the range: 641, 640 and 645 MB against 640, 655 and 660 MB on the newer commit.

The host was contended in four of the six runs on the second machine, and heavily in the second pair, so those two scenarios could hide a moderate cost.
In `catch-up.json`, the median broker CPU time went from 82.6 s to 80.3 s, and the catch-up time from 9 s to 8 s.
In `cpu/small-records.json`, the median broker CPU time rose by 12%, from 20.8 s to 23.2 s, and the median p99 from 13.4 ms to 18.3 ms.
Both differences are smaller than the older commit's ranges of 5.6 s and 7.9 ms, and the pairs disagree on the CPU time (+19%, -8% and +5%). The two uncontended runs, one of each commit, used 20.8 s and 20.7 s.

The Kafka measurement repeats that of the previous section. All 6 million records were acknowledged in every run, and the schedule takes 60 s.

| Pair | Commit | Broker CPU per record, µs | Time until the last acknowledgement, s | Host wait, s |
|---|---|---|---|---|
| 1 | `1071f3f4` | 24.3 | 60.1 | 0.4 |
| 1 | `1ec8feab` | 25.7 | 65.0 | 0.3 |
| 2 | `1071f3f4` | 25.4 | 60.0 | 0.1 |
| 2 | `1ec8feab` | 25.5 | 63.8 | 0.2 |
| 3 | `1071f3f4` | 23.6 | 60.0 | 0.1 |
| 3 | `1ec8feab` | 25.4 | 65.4 | 0.2 |

The newer commit ended 3.8 to 5.4 s behind the schedule in every run, on an uncontended host, so this difference counts. The producer averaged 92,000 to 94,000 records/s instead of 100,000.
The offered rate limited the older commit, so the loss in one producer's highest rate may be larger. Several producers were not measured.
The median CPU time per record rose by 5%, from 24.3 µs to 25.5 µs. It was higher in each pair, but the difference is smaller than the older commit's range of 1.8 µs.

No run was profiled, so no difference is attributed to any one change.
