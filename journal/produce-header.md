# The header of a produce request, and when spans stay valid

## The header

Up to wire version 5, a request's loss epoch, age and linger, and three fields of a section, were empty sections of fake producers. Each took about 20 bytes and a full parse, and the age was parsed twice.
The planner also needs the amount of a client's backlog, and a client needs its leader to know of one in order to [judge its path](producer-paths.md).

| Option | Outcome |
|---|---|
| A new frame type | About 90 places match the present one, in proxies, checkers and access rules. |
| A format that depends on the connection's version | Observers of a channel do not know its version. |
| A protobuf header | It allocates and costs several bytes per request, and most requests of a fleet have one record. |
| **A mark in the payload** | Chosen. The bytes 0x80 0x00 stand where version 5 has a varint, and no varint is written so. |

A plain request grows by three bytes, and a section of fewer than 16 records by none. `MarkerSections` still reads and writes version 5. A channel learns its version from its first credit, because its forwarder and its leader may differ.

## Spans

A restore drops acknowledged records, so a client must not report them afterwards ([bug](bugs/restore-reports-dropped-records.md)). It forgot its spans at every direct connection, and at the first channel to each broker.
Each time left a lasting gap in every row of its producers. On 90 brokers, the sparse rows that result were about 9% of a data loop's samples at 1.5 M records/s (91f55ea3, three brokers).

A direct connection now learns its leader's process ID too. That does not settle a first connection, whose process may have been started by a restore.

| Option | Outcome |
|---|---|
| Trust a first connection | A client that meets only new addresses after a restore would report dropped records. |
| Compare the process's uptime with the age of the spans | It relies on two clocks, and a suspended client errs toward the unsafe side. |
| **A witness** | Chosen. A restore restarts every broker, so a known process that answers a later request shows that there was none. |

Until then, the new connection carries no spans of named producers. Without a witness in 2 s, the client forgets them as before. `SpanReportTest` has the four cases.
A restarted leader still makes its clients forget their spans, although a witness could excuse that too. The saving in the brokers was not measured.
