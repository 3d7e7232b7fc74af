# The command line

All times are from a 32-core AMD EPYC machine that other builds kept at a load average of 18 to 63.

## Sequences of input lines

With `--producer-id`, sending a file again must store only what is missing. If only valid lines took
a sequence, correcting one line would shift all later ones: one record would be dropped as a
duplicate and another stored twice. If every line took one, a blank line would do the same. So each
non-blank line takes a sequence, valid or not.

Of 37 variants of a sample file, CRLF, blank lines and a byte order mark gave the clean result, and
none was misread. Eight were rejected with their line number, among them an extra field, which would
otherwise be dropped silently.

## Backpressure

The first version relied on the client's send buffer. When two of three brokers ended during a file
of 5 M lines, more than 1.8 M lines failed with `KEY_UNAVAILABLE`: the client sheds the records of a
key that has been unavailable for 3 s, to keep its buffer free for other keys. That suits a service,
but a file should wait for its `--timeout`. `produce` now stops reading at 32 MiB outstanding. The
cost is that a long outage of one range slows the lines of the other ranges too.

## Throughput

5 M lines of 238 bytes, 3 brokers, 48 ranges, no fsync delay, JVM start included:

| Version | `produce` wall time | User CPU time |
|---|---|---|
| One Jackson parser per line | 7.8, 11.8, 8.6 s | 14.5 to 15.1 s |
| With a thread-local buffer pool and a surrogate check without decoding | 7.8, 8.2, 7.9 s | 14.5 to 15.6 s |

A profile had shown the pool and the check at about 10% of the samples, but the CPU time did not
fall, so the change was dropped. The runs were not alternated. The reading thread had 57% of the
samples and the client's I/O thread 43%. The same `produce` code later took 6.0, 6.3 and 6.5 s, after
changes elsewhere that included ZGC and a warm-up on the brokers; the cause was not isolated.

## Start-up time

`topic list` took 1.11 s. A class data archive recorded from `--help`, which the build could make
without a cluster, gave 0.98 s. One recorded from `topic list` itself gave 0.74 s, but needs a
cluster, or a first run that is 0.6 s slower and races with concurrent runs. These are single runs.
Neither is used.

## Builds of the launcher

`bin/rangelog` builds without the static checks, in its own output directory, since its classes would
otherwise count as up to date in a later checked build. The jars go to a directory named after a
checksum of the sources, so that a rebuild never rewrites the jars of a running broker.
