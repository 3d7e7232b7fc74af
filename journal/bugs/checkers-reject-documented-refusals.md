# Two seeds failed on refusals that the manual documents

Both replay at commit `d3357f26`. Neither lost a record or gave a wrong answer, so the checkers changed and the product did not.

## Seed 29001159: a start by time is refused

A consumer started at 24.26 s while its keys were unavailable, so that time was unconfirmed. Added logging showed that broker 3's clock had stepped back by 63 minutes, and broker 2's by 7 minutes.
Broker 0 was down. Broker 1 had a right clock, but those two were its only votes, so from 28.23 s its median was 7 minutes behind. At 28.98 s it answered a barrier with the position 22.71 s.
Its next records would have lain before the start, and `StartTimeCheck` [rightly failed the consumer](slow-clock-without-majority.md).

The simulated reader accepted only the opposite refusal, for append times that are ahead. It now accepts this one under the same conditions: a start by time, in a run with over 1 s of clock steps.

## Seed 29004146: a send to a healthy key is refused

The run drew a budget of 76 spans, against about 2 M by default. Two of the probe's four keys had no quorum, and 54 of its sends waited until 35.9 s. Those left gaps in its sequences that no broker may drop.
At 35.2 s a leader refused a record of a third key with `RESOURCE_EXHAUSTED`, as `docs/develop/java-client.md` says it does. Some refusal is unavoidable there, because memory is bounded and the gaps are not.

`AvailabilityChecker` knew nothing of the budget. It now excuses a refusal for spans, but only while another send of the same probe has waited for over 5 s. That send is still checked,
and `AnswerChecker` still fails a refusal under a budget that has room.

## A lead that could not be followed

A test is said to have once violated `REPLICA_AGREEMENT` during a `declare-lost`. No seed, test name or message was recorded, and three different checks raise that violation.
