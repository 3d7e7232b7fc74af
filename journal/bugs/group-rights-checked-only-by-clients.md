# Only the clients enforced the consume right of resets and skips

An independent model tester found this (by reading, in the leads of `rights`).

**How it showed.** It was not run: the released clients need `consume` for an earlier step. A program that speaks the protocol could reset or skip with `admin` alone, and read 64 bits of a skipped or failing key's hash.

**Cause.** `AccessRules` could require only one of several rights, and passed every group response unchanged.

**Fix.** A reset and a skip require both rights. A summary loses its key hashes unless the token may consume the topic.

**Test.** `RequestGuardTest#movingAGroupNeedsBothRightsOnItsTopic` and `#onlyAConsumerLearnsKeyHashesFromAGroup`.

**Cost.** None for the released clients.
