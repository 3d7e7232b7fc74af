# A start by time skipped the records of a slow leader while a broker was down

**Update.** What remains is a limit of the [fault model](../../docs/reference/fault-model.md). The tests that were expected to fail now assert its stated behavior.

An independent model tester found this, with the case `slow-clock-wins-while-a-broker-is-down`. Commit ab1abc30 has it too.

## How it showed

One of three brokers was down, and another restarted with a clock 5 minutes behind. Reads from a later time returned none of
its new records. With a fast clock, the same broker pushed its keys' append times ahead. After any such jump, a start by time without an end
returned older records too.

## Cause

- A broker that reached only one peer used its own clock, since two clocks have no median.
- A start without an end took no barrier. It compared the time with the coordinator's clock, and assumed that the leaders' positions agree with that.

## Fix

**A peer's median counts.** The broker that kept running still has the vote of the one that is down, so it knows which clock is wrong.
Each SWIM acknowledgement now carries the sender's median if it has two samples of its own, and a broker with fewer adopts it. An adopted time is
never passed on, so brokers cannot confirm each other's guess. This also tells the case from its opposite, a right clock beside a slow peer,
for which letting the earlier clock count had [failed](one-clock-sets-append-times.md).

**Every start by time takes a barrier.** It then gets the checks of a read with an end. It waits until the positions have passed a time that
has passed, so no record that is acknowledged later lies before it. It is refused if the positions are ahead of the clocks.

A barrier alone would have refused the tester's reads, but not answered them: those records already had wrong append times.

**Keys that do not answer are checked when they return.** They were first only compared with the coordinator's clock, since waiting for them would let one
unavailable range stop the reads of all others. Their leader could then return with a slow clock, and the consumer skipped its records without an error. The cursor now
marks its position as an unconfirmed time, and each consumer of such a cursor requests barriers until those keys answer (`StartTimeCheck`). It fails with `INVALID_ARGUMENT` if they are behind.
`TIMEOUT` would invite a retry, which succeeds once the slow clock has passed the time. A group's cursor has no such mark, so its start or reset by time waits for all keys.
A cursor that is merged from several start times at first had only its latest checked. Each key is now compared with its own time (`StartInOutageTest#mergedCursorFails…`).

## Tests

`WrongClockTest` (`leaderThatRestartsWithAWrongClock…`, `startWithoutAnEndIsRefusedIfOnlyTheLeaderIsBehindIt` and
`windowIsRefusedIfItsStreamTookAppendTimesThatAreAhead`, which used to demand that a start without an end is not refused).
`StartInOutageTest#startByTimeServesTheKeysThatHaveAQuorum` and the three tests after it cover unavailable keys. The simulator's readers accept the refusal only
in runs with a clock step.

## Cost

A start by time takes one commit per stream, and 3 s if some keys have no quorum. While append times are ahead, it is refused for any time in the
affected streams, also one before the jump. A group cannot be created at a time or reset to one while some keys are unavailable.

## What remains

- The check of returning keys sees a slow clock only while that is still before the time, and does not look for append times that are ahead. Afterwards these are
  [wrong append times](one-clock-sets-append-times.md#what-remains) like any other.
  `StartInOutageTest#startByTimeSelectsByAppendTimeOnUnavailableKeysWhoseClocksWereAhead` gets a record from before its start, and is expected to fail.
- If two brokers both start while the third is down, neither has a median. A wrong clock then sets append times. Reads by time are refused while the
  positions are behind the time or ahead of the coordinator's clock, but afterwards nothing marks those records.
  `WrongClockTest#twoBrokersThatStartWithoutTheThirdDoNotUseTheWrongOneOfTheirClocks` is expected to fail. The two brokers see the same whether one clock is ahead or the other is behind, so no choice of a time is right in both runs.
  Delaying appends until they agree would turn one wrong clock and one stopped broker into an outage, against the guarantee that nothing else depends on clocks. Marking such records needs a new format. Neither was built.
