# An accepted loss of metadata gives up topics whose records are intact

An independent model tester found this (`known/K07`, `known/K07b`). **It is fixed only in part.**

## How it showed

A shard continued from an outdated log, and deleted the streams that it did not know. A shard without any surviving member never had a leader
again, so `topic list` timed out for the whole cluster.

## Fix

- Copies with skipped stream IDs are no longer deleted ([bug-reused-stream-ids.md](bug-reused-stream-ids.md)).
- Once the loss of every member is accepted, each broker writes the group's first entry, which it derives from the cluster's initial
  state. It is then an outdated former member, and the existing ballot of all disks lets the shard continue empty.
- Former members with equal logs told each other that they were removed, so none campaigned. They no longer do while a majority of the
  voters is declared lost. The first test had one survivor and missed this; the case showed it.

`RestoreTest#shardWithoutASurvivingMemberContinuesEmptyOnceEveryLossIsAccepted` and
`AcceptedLossTest#shardThatLostEntriesWaitsUntilForgottenStreamsAreFenced` show these. The kept files cost their space.

## What remains

Both cases still fail, because the topics are not rebuilt. No code was written for that. A replica knows only its topic's ID, so the
descriptor would need the name and the settings. Reconciliation would need each forgotten copy's runs, which its markers hold, and would
have to fill the gaps between them with lost runs.
