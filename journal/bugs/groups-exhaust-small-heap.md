# Consumer groups could exhaust a small heap

The limits of 16 shards allow 168 MiB of group state, but a broker reserved at most an eighth of its heap for it. Below 1.3 GiB, groups near their limits could therefore halt a broker whose other state was full.

| Option | Verdict |
|---|---|
| Each member applies a limit from its own heap | Members with different heaps would diverge. |
| The coordinator checks before it proposes | A commit's growth is known only after the merge of its cursor, and unapplied commits would escape the check. |
| The coordinator writes its budget into each command | Chosen. `GroupUsage` applies it on every member, from feature version 0.3. |

A refused commit stops its worker, so joins get only three quarters of the budget, and a change that adds nothing always passes. The test is `GroupShardTest.groupsStayWithinTheirShareOfASmallHeap`.
