# Health was not `ok` after a forced handoff within one rack

An independent model tester ran `topic handoff --to` with two brokers of one rack, and moved all disks to new machines. Health was not `ok` within 120 s in one run, and within 40 s in another.

**Run.** Four brokers in three racks, a topic of four ranges, and `topic handoff t --to 0,3,1`, of which 0 and 3 share a rack. All brokers were then stopped, and started on new machines with their disks.
Health was `under-replicated` ("copies share a rack") already before the move. It became `ok` by itself between 306 and 321 s after the handoff, and all 400 records were read. This was one run.

**Result.** It is no bug, and the move has no part in it. `StreamReplacer` leaves a replica set that an operator has named alone for `forcedHoldNanos`, which is 5 minutes, and health rightly reports its rack spread meanwhile.
`docs/reference/cli.md` now says so.
