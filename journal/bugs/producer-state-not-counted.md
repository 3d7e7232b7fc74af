# Replacing one disk at a time lost the producer state

**Found by** an independent model tester: `known/K10b` and `known/K10`.

**How it showed.** Three disks were replaced in turn, each after health had said `ok`. Retries of records that retention had deleted were then stored again, and no
command had demanded `--accept-data-loss`.

**Cause.** Health counted a replica whether or not it had copied the producer state. An Open completes with a majority, so even a stream without a pending
operation could have a replica without it. Once no broker had the state, the leader gave it up by itself.

**Fix.** A leader tracks, beyond the end of each Open, which replicas lack its state (`StateCopies`), and reports them. Health shows their keys as under-replicated, and
`safe-to-stop` does not count them. A replica that has prepared a handoff gets 2 s for the last rows, so that ordinary handoffs do not change the health.
When no broker has the state, the keys wait, and health demands an accepted loss. Only an acceptance for a source's present process or disk counts.

**Tests.** `ProducerStateLossTest`.

**Cost.** After a disk is replaced, health is `ok` later, by the time that the copy takes at 5 MB/s. Keys whose state is lost wait for an operator.

What happens after that acceptance has [its own entry](lost-producer-state-stores-retry-twice.md).
