# Two backups on new machines rewound a shard without a wait

**Update.** [A restore now needs `cluster restore`](../declared-restore.md). A graceful move of a majority without its state directories needs an acceptance too.

An independent model tester found this (`operator3/01`).

**How it showed.** A follower of a shard was killed, and a topic was created. The two other members then started from the runbook's backups on new machines, together with the follower.
The topic was gone and health said `ok`, although three untouched brokers held its records.

**Cause.** A new machine cannot tell the backup of a gracefully stopped broker from its moved disk (`WriteLoss.UNDETECTABLE`), so neither counted as rolled back. The follower's log reached the last announced term, so no committed
entry was known to be missing either.

**Fix.** A voter on a new machine counts as rolled back if its log lacks an entry that any responder knows as committed (`LossEvidence.isRolledBack`). Moved disks that are a majority always include one with that entry, so
a real move needs no command.

**Test.** `RestoreTest#backupsOnNewMachinesNeedAnAcceptanceBesideAVoterOfTheLastTerm` and `#gracefulMoveOfTwoVotersNeedsNoCommandAlthoughOneLags`.

**Cost.** If one of three members is lost while a second has moved and not caught up yet, `declare-lost` now needs the flag. That disk looks exactly like a backup.

**What remains.** The backups pass if no other disk knows of any commit after them, as [on their own machines](volatile-loss-evidence.md).
