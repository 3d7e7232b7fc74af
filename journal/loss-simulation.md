# Random runs that lose records

`LossBudget` leaves every record a copy, so no random run checked how a loss is reported (K38). The seeds from 30,000,000 on now
[lose records and restore whole clusters](details/simulator.md#loss-runs).

## Design

`ClusterModel` and its checkers assume one history: a stream ID means one stream, and committed metadata only grows. Exempting losses and restores
there would have weakened them for all seeds. The loss runs therefore have their own driver, and observe only the storage calls and the clients.

## What they found

- [Empty brokers each led a root group](bugs/empty-brokers-lead-root-alone.md).
- Damage to shard logs alone marks all stream copies as damaged. The [rebuild](bugs/forgotten-topics.md) then gave up forgotten open streams that two disks held intact. Such copies now read their markers from their blocks.
- [A rebuild gave up a stream with an unknown end](bugs/rebuild-gives-up-undecided-stream.md), and still does if one copy is left.
- [Health named no broker for a shard that had lost all its members](bugs/memberless-shard-names-no-broker.md).
- [The registry went back to lost disks after an accepted loss](bugs/registry-rewinds-after-accepted-loss.md).

Of 838 seeds from 30,001,000 on, three still fail, apparently by these two open bugs.

## Known bugs that they find by themselves

Each patch `mutations/loss-run-*.patch` puts one rule of ab1abc30 back into today's code. No seed was written for these bugs.

| Case | Seeds after 30,000,000 that fail | How |
|---|---|---|
| `storage/11` | 38 and 41, of the first 53 | The shard forgets its entries without an acceptance, and keys then wait forever, as in the case's variant. |
| `operator/01` | 181, 212, 226 and two more, of about 340 | A running consumer receives a record of another topic. |
| `operator/11` | 17 and 24, of the first 66 | Records are missing, and no `DATA_LOST` covers them. |

A change of the product can shift these schedules. If `bin/check-mutations` no longer catches a patch, run a few hundred seeds with it and replace them.

## Failures that were errors of the checker

| Failure | Why the product is right |
|---|---|
| `STALE_SEQUENCE` for a resent record | The scenario drew a limit of as little as one span per producer. Loss runs now keep the default. |
| A reader "skipped" a record after a restore | The backup held a send in flight, which the restore committed at its first position. The reader had received its retry at a later one. Only that case is allowed. |
| `DUPLICATE` for a destroyed record | It came before the acceptance, from a leader that could not know of the loss. It is allowed until health is `ok`, and the record must lie in a reported loss. |
| A record counted as destroyed by the wrong incident | An intact broker had appended it, but not yet synced it. The ledger now counts what running brokers have appended. |
| Four of five restored disks lost records silently | The fifth broker had stopped at the time of their backups, so this was a restore of the whole cluster. That broker now runs for at least 3 s longer. |
| A delivered record was missing although a disk held it (seed 33001042 at `99b21f0c`) | The leader had appended it to its own disk alone, and the recovery closed the stream five positions below it. The clocks were behind, so positions advanced by one, and the successor gave the retry the same position. All three copies of that retry were destroyed, and `DATA_LOST` covered it. A delivery names no stream, so the checker took the discarded appearance for the delivered one. It now judges the retry, unless an incident lies between the two. |
