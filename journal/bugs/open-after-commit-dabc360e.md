# Bugs that were found at commit dabc360e, and are open

**Update.** `LostStateRule` [no longer uses the wall clock](../declared-restore.md#one-acknowledgement-in-place-of-timers) after finalization, which fixes the second bug.

Independent model testers showed these on real processes. No fix was tried, and none has an expected-to-fail test.

| Bug | How it showed | Cause, from reading | Possible fix |
|---|---|---|---|
| An acceptance covers a later truncation (P13). | The loss of two of three disks was accepted. The survivor's data file was then truncated, and 1,898 of 2,000 records were given up without a command. | `TruncationDriver.isLossAccepted` stays true while the stream lists an accepted disk. | Demand the damage ID for a short copy too. |
| A clock step after a rebuild stores retries twice (B4, D13). | After a step of 6 h, ten retries of expired records got `APPENDED`. After a step back, retries of new records got `STALE_SEQUENCE`. | `LostStateRule` compares an age on the send clock with one on the wall clock. | Store a bound on the send clock with the loss. |
| A leader with a slow inbound link keeps its keys (A2). | At 18 to 40 Mbit/s, up to 28% of the sends timed out at health `ok`. | `PeerChecker` counts a slow pass only after a timeout. | Compare the rates of repeated slow passes too. |
| So does one with a slow outbound link. | At 50 Mbit/s, 25,493 of 163,790 sends timed out. | A check blames only its target. | |
| Three HTTP tokens that upload to unavailable keys block their other keys (A14). | Those requests waited 21 to 29 s. | `SendBudget` stops a token before its client sheds records. | Refuse the lines of unavailable keys while the budget is scarce. |

## Random runs

| Commit | Seeds | Failures |
|---|---|---|
| `dabc360e` | 8,238 from 28,000,001 | 28001214 is a send that a budget of 118 spans refuses. |
| `80b54f0e` | 10,000 from 29,000,001 | In 29001159, a start by time is refused amid overlapping clock steps. In 29004146, a send gets `NOT_STORED`. Both were [faults of the checkers](checkers-reject-documented-refusals.md). |
| `80b54f0e` | 2,000 loss runs from 30,200,001 | In 30200470 and 30201046, a reader skips a record. The checker attributes that to [an open bug](discarded-records-return.md). |
