# Four faults of a first use

They were found by following the manual as a new user would.

| Fault | Fix | Test |
|---|---|---|
| `--data-dir a,b` created one directory of that name. | A directory that a command would create is refused if it looks like a list. An existing one still opens. | `MainTest` |
| A broker's `RANGELOG_JAVA_OPTIONS=-Xms2g` exceeded the `-Xmx1g` of `consume`. | Client commands have a variable of their own. Filtering out heap options would have left collectors, agent ports and log files. | `bin/check-packaging archive` |
| Another cluster's cursor was reported as a deleted topic's, which invites a restart from the beginning. | A lookup by name lists the deleted topics of that name, if the shard remembers all. A cluster ID in the cursor would not have covered existing cursors. | `SingleBrokerIT#refusesDamagedAndForeignCursors` |
| Deleted records stayed in a spare or half-filled `wal-*` file without a bound. | Each segment expires 25 to 55 minutes after its first write. | `LogExpiryTest` |

Zeroing each segment on release would double the log's writes. An expiry costs one preallocation per segment and lifetime, and the
spread of the lifetimes keeps them apart. Its effect on latency is not measured.
