# Two seeds with an archive fail (open)

Of 63 seeds from 28,000,100, these two failed. The build was commit `145e5bd5` with an uncommitted change to the sorting of archived rows, which alters no result.
Neither cause is established, no test covers them, and no checker was changed. Replay them with `bin/simulate --seeds N --trace` at that commit.

| Seed | Violation | What the trace shows |
|---|---|---|
| 28000107 | P5: an unresolved send is refused with `STALE_SEQUENCE`. | The refusal comes 1.8 s after an accepted loss of two of three disks, in a topic whose retention and producer timeout are 120 s. No leader reported missing producer state. A coarse watermark, or a wrong expired position after the rebuild, would explain it. |
| 28000119 | A group is said to skip record 8094 before 8100. | Both are in one block of an open stream, which was read from a local copy. The subscription's filter excludes 8094, so that delivery was right. `GroupChecker` nevertheless has the record in its log. Either the checker uses another filter, or some worker of the group polled a record that the filter excludes. |

28000119 was later traced to the test's model: `GroupHistory.changeStartToEarliest` forgot the group's filter. With that fixed, the seed passes at `145e5bd5`. 28000107 is open.
