# One large block on a slow link caused a recovery

**Found by** reading, after a run of `core3/02-overloaded-link-fails-sends` had a recovery without a fault. The simulator confirmed the bug. Whether it caused that recovery is not known.

**How it showed.** With outbound links of 3 MB/s, a single record of 1 MB made both followers suspect their leader, and the stream was recovered as `LEADER_ISOLATED`. No send failed.

**Cause.** `LeaderConnection` counted only whole frames as input, [as clients once did](slow-link-makes-no-progress.md). A block that took over 500 ms looked like silence.

**Fix.** Parts of a frame count as input, up to a limit. A counter rises in each tick that has only parts of a frame, and falls in the other ticks. From 2 s on, only whole frames count.

**Failed attempt.** Counting every part removed the only detection of a leader whose *outbound* link is too slow, since its backlog makes its blocks large.
At 600 kB/s and a load of 1 MB/s, that leader kept its keys, and 1,231 of 7,482 sends were acknowledged in 30 s. With the limit, as before the fix, all but the last were.

**Tests.** `SlowReplicationTest.occasionalLargeBlocksCauseNoRecovery` fails without the fix. `leaderWhoseLinkCarriesHalfOfTheLoadLosesItsKeys` guards the limit.

**Cost.** In eight simulated runs with an outbound link that was too slow, the leader lost its keys up to 5.2 s later, and after at most 16 s.

**What remains.** A block that takes about 2 s or longer still stalls its stream and causes a recovery, as a record of 1 MB does on links of 600 kB/s.
`SlowReplicationTest#recordThatTakesSecondsOnTheLinkOfItsLeaderCausesNoRecovery` shows it, and is expected to fail.
