# Two damaged bytes in the membership file stranded all intact data

An independent model tester found this (`storage/07`).

The membership was one entry without a copy, and a broker without it took its directory for empty. Each start now also writes it to a second
state log, which is read if the first is damaged. The copy may be older, which the watermark reveals as it does for a backup.
`OldDiskTest#damagedMembershipIsReadFromItsCopy` shows it. The cost is one more write per start.

The two copies of the manifest still share one file.
