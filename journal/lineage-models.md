# Model-checking the rules for disks that lose writes

The first Spin model omitted old and damaged disks, which is where records were lost. Adding them to
`seal.pml` (3.2 M states) was not tried; two small models hold the new rules instead. They were
finished after the first version of the code, not before it as planned.

| Finding | Source | Result |
|---|---|---|
| Leader a of {a, b, c} appends "remove b" only to its own log. b and c elect b and commit an entry. c loses its log. a wins unanimously without asking b. | Spin, 3 entries and 1 fault | `Ballot` asks the members of every membership back to the commit index. |
| A follower acknowledges and is restored, and the leader is lost. The block is gone with no reported loss. | Model review | A known rollback counts toward a lost quorum. |
| A leader that shrinks its group to one voter adds a learner that no other log names, and then loses its disk. | Spin | An error of the model: `replaceMember` needs a responsive majority. |
| A replica replies, then fetches a block for an earlier coordinator, and both original holders lose the block. | Spin | Open. A second round of replies would close it. |
| Two of five voters are declared lost but run behind a partition, and elect with a third that has not heard of it. | Model review | A vote now needs equal declarations. This is not modelled. |
| An entry of an old term is committed only by a later entry, all of whose copies are then lost. A conflicting log wins. | Spin, 3 entries and 2 faults, after 59 M states | The disks look as if it was never committed, so no rule can help. The property now follows the committing entry. |

Selecting each step's argument with `select` made the election model too slow to finish. One guarded
step per disk is faster. The new variants take `bin/check-model` from 12 s to 43 s with two jobs, on a
busy machine.

With the final property, the search with 3 entries and 2 faults was stopped after 20 minutes, with no
violation until then.

## The larger search (K16)

With hash compaction, the search with 3 entries and 2 faults fits in 10 GiB. It found two counterexamples, and both were errors of the model.

| After | Counterexample | Rule of the code that the model lacked |
|---|---|---|
| 15 M states | A new leader committed its predecessor's promotion of a learner without the previous voters. | An uncommitted change needs their majority in elections and later terms too (`RaftLog.listQuorumMemberships`). |
| 52 M states | A deposed leader removed one of two lost voters in its own log, and then won alone. | The accepted loss of any voter makes the ballot ask every broker (`GroupWitnesses`). |

With both rules, the search ends after 174 M states and 29 minutes, without a violation. The planted bug `LEARNERS_NOT_REQUIRED` had
been violated with one fault only through the first gap, and now runs with two.

The property's two restrictions stay. An entry whose committing entry is lost on every disk leaves the disks as if it had never been committed, and the
log of a removed member is no copy that a group can rely on. Either needs the loss of a majority's writes, which demands an acceptance wherever it is detected.

## Removing the two exemptions

Each exemption hid a defect of the code.

| Finding | Result |
|---|---|
| A replica fetches the last copy of a block after its reply, and fails. The source is restored, and the coordinator seals on the stale reply. | Reproduced as an I4 violation in `StalledRecoveryTest`. An end that no verified copy proves needs a second reply from every process (`FenceRound`). A new process or new damage restarts the round; without that, the block can move again. |
| Of four voters, two commit the removal of the fourth and further entries, and are then lost. The other two see no lost majority, and continue without an accepted loss. | A change needs a majority of the previous voters too. |
| A learner holds the only copy, the leader is lost, and the follower that knew the learner is restored. | A learner is added only after a majority of the voters has stored the placement, which their watermarks protect. |
| A member that was removed holds the only copy. | The property counts only the logs of members. |
| A group that was shrunk to two healthy voters loses one, and a former member becomes the second voter. The other is restored. | Taken for an error of the model, since a placement has at least three brokers. That was wrong: the simulator later [found such a voter](widened-simulation.md) after an accepted loss. |

The second round took the recovery model from 2.8 M to 21 M states. Checking a seal without storing it left 16 M. Ending the
search where no block can commit any more, with only one replica that may be unnamed, left 5.5 M.
