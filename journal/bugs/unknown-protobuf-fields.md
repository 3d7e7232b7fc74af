# Unknown Protobuf fields halted brokers

**Found by** an independent model tester: `review/01`, `review/02`, `review/05` and `review/07`.

**How it showed.** An `alterTopic` call whose settings had an unknown group of 98 levels committed a command that no member could
parse, so a majority halted at every start. Unknown settings of 3 MB accumulated until the heap was full. A nested unknown field
in a forwarded request closed the link between two brokers. A request of 4 MB of nested groups filled the heap in its parse.

**Cause.** Protobuf keeps unknown fields, and limits the depth of a parse but not that of serialization. Brokers copied parts of
requests into deeper messages, and counted only their size on the wire.

**Fix.** `Messages.parse` discards unknown fields for every caller, including handshakes, channels, commands and snapshots. No
message type that a client sends is recursive, so whatever a broker builds from a request parses again. The depth limit is 128, which lets a
Raft log that already holds such a command replay: the command applies its known fields, on every member alike.

Known repeated fields expand too: an empty position takes 2 bytes on the wire and about 48 in the heap. `Messages.parseRequest`
counts the nested messages of a `ControlRequest` or `Subscribe` before it allocates any, and refuses more than one per 8 bytes.
Disjoint intervals take at least 11 bytes per message.

Discarding only in `ControlClientSession` was the first proposal. It leaves existing logs unreadable, and every other parse open.

**Tests.** `RequestParsingTest`, and `TopicShardTest#storedCommandWithNestedUnknownFieldsAppliesItsKnownFields`.
`BrokerFuzzTest` now generates nested unknown fields. On ab1abc30 it finds `review/01` after 3 minutes and about 2,800 inputs. A first version, which mixed unknown fields with
random known ones, found nothing in 6,900 inputs, because most of its requests were invalid. `RequestParsingTest` does not cover a whole upgrade, which was run once on real
processes: brokers of ab1abc30 committed the command and halted, and the fixed ones started on their disks and served.

**Cost.** A second scan of each control request and subscription. A broker no longer relays a field that only a later release knows.

**A second run of the fuzz test** on ab1abc30, with another random seed, found the exception in `TopicShard.apply` after 4.5 minutes and about 7,000 inputs. Without the branch for unknown fields, 14,500 inputs found nothing.
