# Random runs that fail at commit 344c4de1

**All of these are diagnosed, and each linked file says what remains open.** The simulator found them after its checkers had been [tightened](../test-reviews-correctness.md).
A later commit can shift their schedules, so each diagnosed seed has a directed test instead.

| Seeds | Symptom | What is known |
|---|---|---|
| 30010166, 30010440, 30010566, 30010783 | A reader skipped a surviving record. | [A discarded record returned](discarded-records-return.md). |
| 30010729 | A record is stored twice. | The checker was wrong. A recovery discarded the record, and the successor gave its retry the same position, so one delivery counted for both streams. It now counts positions. `ReadLog` still refuses a position that is delivered twice. |
| 30010383, 30010925 | The final read lacks a record that a disk holds. | The rebuild gave up [a stream with an unknown end](rebuild-gives-up-undecided-stream.md). |
| 30011142, 30011402, 30011412 | Metadata stays unavailable. | Health named no broker for [a shard without members](memberless-shard-names-no-broker.md). |
| 30010793, 30011191, 30010859 | Metadata stays unavailable, or redundancy does not return. | [The registry went back](registry-rewinds-after-accepted-loss.md) after an accepted loss. |
| 24000213 | A stream is closed at an end that one replica holds. | It is the [suffix that is kept behind damage](damaged-block-discards-suffix.md). It also [acknowledged retries on one copy](retry-acknowledged-on-one-copy.md), which is fixed. The closure is right, because two disks had lost writes and the suffix may have been acknowledged. The ordinary runs cannot model a lost run inside a stream, so such a seed still fails. |
| 24001307 | A probe is refused. | It is the [documented refusal](../../docs/reference/limits.md#sequences-with-gaps) of a producer above its share, in an outage of other keys. The seed has a budget of 68 spans, and the probe had 12 spans and a share of 10. With a default budget, no producer of up to 64 spans is refused. `AvailabilityChecker` does not excuse this, and was left as it is. |
| 24001915 | `LossDemandChecker` finds a demand for acceptance that no loss explains. | The checker was wrong. Two replicas of a closed stream were destroyed and the third was isolated, which P13 counts as a missing majority. It now accepts a demand in just that state. |
