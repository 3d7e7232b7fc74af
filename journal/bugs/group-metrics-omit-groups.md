# The scrape of group metrics succeeded and was empty if its token had no right on the topics

An independent model tester found this (`trial/05`).

**How it showed.** With a token that had only `--cluster-admin`, the scrape returned 200 without a sample, so `RangelogGroupBehind` could never fire.

**Cause.** The list of all groups omits the topics on which the token has no right.

**Fix.** The scrape fails with `PERMISSION_DENIED` if the cluster has topics and the token may list the groups of none. A token for some topics keeps working, because a team may scrape only its own.
The scrape then counts those topics, and `RangelogGroupMetricsIncomplete` fires if the cluster has more.

**Regression.** The first version failed every list of all groups if the token could only produce to one of its topics, or a topic was deleted meanwhile. A model fixer noticed it because the test passed without the fix.

**Tests.** `SecureHttpIT.groupMetricsShowThatTheTokenLacksRights` and `packaging/tests/alert_tests.yml`.

**Cost.** One more series.
