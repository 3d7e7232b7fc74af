# A start by time skips the records of a slow leader while a broker is down

**This bug is open.** An independent model tester found it. `cases/groups/slow-clock-wins-while-a-broker-is-down` shows it, and is expected to fail.

**How it shows.** One of three brokers was down, and another restarted with a clock 5 minutes behind. Reads from a later time returned none of
its new records. Commit ab1abc30 has it too.

**Cause.** A broker that reaches only one peer uses its own clock. A start without an end takes no barrier once the coordinator's clock
has passed it, which assumes that all leaders agree with the coordinator.

**State.** Letting the earlier of two clocks count [failed](bug-one-clock-sets-append-times.md). A barrier for every start by time would find it, but needs a
quorum for every key. That was not tried yet.
