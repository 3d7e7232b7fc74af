# Comparing with Kafka, and limiting a broker's capacity

## One generator and one checker

Kafka's own performance tools check no answer and time a record from its send call, not from its
schedule. Kafka therefore sits behind the benchmark's driver interface. Three things did not map
directly:

- **Slices.** The checker needs each worker's keys as hash intervals, and Kafka's default partitioner
  takes a hash modulo the partition count. The driver picks the partition itself, as
  `hash * partitions / 2^64`, which makes each partition an interval.
- **Polling.** Workers share threads and must not block, but `KafkaConsumer` fetches only inside a
  blocking `poll`. Each consumer gets a fetch thread, so both systems have one thread handoff
  between the socket and the timed poll.
- **Producer IDs.** A Kafka producer has its own thread and connections, so the IDs of one client
  share one. `producers.json` would not be the same load on Kafka.

Every run is a new JVM: in a shared one, the later system would run on call sites compiled for the
earlier driver. Deliveries per CPU second count only the windows in which the CPU time was measured.
The report's total includes the drain, which would credit an overloaded system with unmeasured work.

The default tuning comes from earlier single runs of Kafka alone. It has not been searched again
through this driver.

## A broker that one range can saturate

The autoscaling scenario needs a capacity that does not depend on the machine.

The first guess was a 10 ms fsync delay with `dataPlane.maxBufferedBytes` at 64 KiB, expected to admit
about 27,000 records/s. It limited nothing: one range took 40,000 records/s at a p99 of about 50 ms.
That setting only stops the next read of a connection, and one read can bring in much more.

`write-delay-per-mib` delays each write in proportion to its size instead. The log's writes are
serial, so 125 ms caps a broker at 8 MiB/s. Stream files are written on other threads and do not
share that budget, as they would on a real volume.
