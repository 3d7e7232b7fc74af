# The blocks behind a damaged one have one copy until the damage is accepted (open)

**Found by** an independent model reviewer, by reading, as Q64.

**How it shows.** After an accepted loss, the only copy of a stream has a damaged block. The health names it, and until the operator accepts that too, no other broker gets the blocks behind it. If that disk fails meanwhile, they are lost and reported.

**Cause.** A copy is a chain of blocks without gaps, so another broker can fetch only the part before the damage.

**Attempt.** With a backup, the acceptance of the damage now [repairs the block](all-brokers-damaged-ignores-backup.md), and the backup is a second copy meanwhile.
Without one, copying the damaged bytes as they are would need a transfer that skips the checksums on which every other one relies. That was not built.

**Test.** `DamagedOpenStreamTest#blocksBehindTheDamageAreCopiedBeforeItIsAccepted` is expected to fail.
