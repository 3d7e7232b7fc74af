# A container that returned to an earlier host counted as restored

**Found by** an independent model tester. After all brokers had moved to other hosts and back, with their data and state directories, 19 to 31 of 32 new groups at `latest` were refused.

**Cause.** `Lineage.classifyLoss` took any file in `/dev/shm` that did not match the data directory for proof of a restore. The file of the first host was only outdated.

**Fix.** The file is ignored if the directory's history contains its process, or the one that this process found, and then a later lineage. The start then counts as a reboot, and the state directory decides.
A loss in between is in the history already. Trusting the state directory alone was rejected, because the file also detects a restore of both directories within one boot.

**Test.** `LineageTest#returnToAnEarlierHostIsARestoreOnlyForABackup`.
