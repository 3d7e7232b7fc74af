# A token that could not join a group used its staging topic

**Found by** an independent model tester, on real processes.

**How it showed.** A group read `routes` and `scans`. A token that could consume only `routes` was refused the join, but read outputs made from `scans` in the staging topic, and could write to it.

**Cause.** Brokers derive the rights on a staging topic from its name, which had only the group's first topic.

**Fix.** The name has all topics of the group, and `Grant.allowsTopic` requires the consume right on each. A lookup of the group was rejected, because data connections check rights without group state.

**Test.** `TokenTableTest.stagingTopicNeedsTheConsumeRightOnEachInput` and `JoinedGroupTest.stagingTopicNamesEachInput`.

**Cost.** The names of all topics count toward the limit of 224 characters for a group with outputs.
