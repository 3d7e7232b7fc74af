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
