# Any token saw other teams' topics in the health

An independent model tester found this (`rights/05`).

**How it showed.** A damaged archive object showed its topic's name, key intervals and times to a token without any right on it.

**Cause.** The filter covered the findings, and not the advisories that were added later.

**Fix.** One function filters both. An archive error without a topic may quote any object's key, so only a token that sees all topics gets its text.

**Test.** `RequestGuardTest#healthNamesOnlyVisibleTopics`.

**Cost.** Other tokens no longer see why the archive fails.
