# One benchmark on many machines

## Problem

The production load is 1.5 M records/s on 300 clients, with 7.5 M deliveries/s. It needs about 30
generator machines. Their wall clocks differ by tens of milliseconds, as much as the 50 ms target,
and the checker (delivery-checker.md) read the producers' ledger from shared memory. Faults come
from outside, so the run does not know when they happen.

## Checking across processes

| Option | Verdict |
|---|---|
| Each process reads only its own records, on its own topic or key slice | Rejected on paper. It needs no clock, but each client would then write to a few brokers, which is not the load to be measured. |
| Log all sends and deliveries, and check offline | Rejected on paper: over a billion deliveries in a run. |
| Stream every outcome to every process | Rejected on paper: traffic that grows with the rate, beside the traffic being measured. |
| **Exchange the lanes once, after the load** | Chosen. |

Duplicates, order and content need only the record's stamp. The ledger decides just the verdicts
that depend on an outcome, and those can wait. A lane without failed sends is then one number. A
second exchange carries the records with an unknown outcome that each process received; without it,
two services in different processes could disagree unnoticed. The price: a start at `latest` or at
a time needs every lane's sequence at that moment, so those classes are refused.

With 30 processes sharing a key of 10 records, two records would rarely come from one thread, and
only those are checked for order. Short-lived keys therefore belong to one process. Zipf keys stay
shared, or the hottest key would become 30 mild ones.

`GroupRunTest` joins two generators over TCP, one with a clock an hour ahead. A dropped, repeated,
swapped, refused or hidden record is each reported by both. On real processes, the disks of all six
brokers were rolled back by 8 s in mid-run. The read-back class reported 12,255 lost records across
the generators. A kill and restart of all six without the rollback gave no violation.

## Clocks

One offset at the start would not do: 100 ppm is 26 ms over a run. Each process probes worker 0's
monotonic clock 30 times a second and follows the fastest probe of the last 2 s. The reported error
is half that round trip plus the step between two estimates. `ClockEstimatorTest` checks that it
bounds the true error, and stays under 2 ms, with 500 ppm of drift and asymmetric delays.

Three processes on one overloaded machine, one in a time namespace an hour ahead, reported 0.06 and
0.08 ms. libfaketime was tried first, for drift too. With it, the run never started, and the cause
was not found; drift is therefore tested only in the unit test.

## Which keys a fault stalled

The ranges of the failed brokers would need the routes at the moment of the fault, from a heavy
metadata call. Dropping the slow records alone would leave the end of each backlog among the other
keys, and their p99 would sit just under the threshold. So a slow delivery marks its key hash
bucket for the windows that it waited through, and the boundary log, which is evaluated 10 s late
anyway, classifies each delivery. The definition is partly circular, since the other keys cannot
exceed the threshold. The report therefore gives the stalled fraction beside it.

## Not measured

The generator's capacity at 50,000 records/s and 250,000 deliveries/s per process was not measured
on one machine. At low rates, the clients' I/O threads used more than twice the CPU of the checking
threads.

## Failures

- The first version carried a round's value as a JSON tree. An absent value arrived as a null node
  and counted as a contribution, so every run failed at its start. It is a string now.
- Set-up time varies: on a busy machine, one process was still creating its 33,000 producers 17 s
  after its launch, when the other two were ready. External faults should be timed from worker 0's
  progress rows.
