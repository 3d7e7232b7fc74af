# Three more loss runs fail

**These are open, and have no directed test.** Of 178 [loss runs](loss-simulation.md) from seed 30,030,001 on, three failed on commit `9241d796` with the leader's report of its committed position added (`3a0b0cdd` has that change on a later base).
All three pass at `b338c3d7`, where their schedules differ.

| Seeds | Symptom | What is known |
|---|---|---|
| 30030036, 30030132 | The retry of a lost record gets `DUPLICATE` after the last `declare-lost --accept-data-loss` has returned, which U9 forbids. | All replicas of a closed stream were lost. The retry came 0.2 s after the acceptance, and 0.02 to 0.3 s before the coordinator gave the stream up. Until then, the keys use their old producer rows. |
| 30030154 | No `DATA_LOST` covers a lost record. | Three of four disks went back to snapshots, and the fourth had stopped just before a recovery that opened the record's stream. The lost run of the record's keys starts 104 ms above it. A handoff that was sealed at a promised end may explain that; this was not checked. |
