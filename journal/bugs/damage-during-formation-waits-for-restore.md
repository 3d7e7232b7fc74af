# A cluster that was damaged while it formed waited for `cluster restore`

**Found by** the simulator, in seed 28504167 at commit `5fefe94b`.

**How it showed.** One founder lost its disk and another its last writes, while the third was isolated, before the registry had elected its first leader. After the accepted loss, the registry waited for `cluster restore`, although nothing was restored. No record was at risk.

**Cause.** A disk contradicts a restore only if it has known a leader of the group, because the emptied disk of a broker that is newer than a backup must not. The intact founder had known none. The rolled-back disk was thus the only evidence.

**Fix.** A member of the group's first membership whose log has no later entry, and whose disk has lost nothing since the formation, contradicts a restore too (`Election.describeDisk`).

**Test.** `OldDiskTest#intactFounderThatHasKnownNoLeaderExcludesARestore` fails without the fix.

**Cost.** None. No format changes.
