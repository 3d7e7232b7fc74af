# Start numbers of different machines were compared

An independent model tester found two symptoms of this (`01-restore-on-former-machines-demands-data-loss` and `02-snapshots-on-former-machines-lose-records`).

**How it showed.**

- A backup was restored on standby machines, and later moved back to the primary ones after a graceful stop. Every shard demanded `--accept-data-loss`.
  That was a regression from [storing every sync counter](final-writes-lost-with-a-reboot.md).
- Snapshots of three running brokers were restored on machines that had run those brokers earlier. Acknowledged records were lost with health `ok`.
  The [fix for new machines](snapshots-on-new-machines.md) had missed that.

**Cause.** `Lineage.classifyLoss` assumed that a state directory with any record of the disk had seen its last process. Two processes on different machines
can have the same start number, so it compared their sync counters. It took a lower remembered number for a power loss before the page's write-back.

**Fix.** The state directory holds a machine ID and the highest start number that it has allocated, and the history names the machine of its last process.
A directory from another machine is `POSSIBLY_TRUNCATED` unless it was stopped gracefully, and its sync counter is not compared.
The allocated number covers a state directory that was copied along with its disk. Released formats name no machine, and are classified as before.

**Test.** `FormerMachineTest`.

**Cost.** Each start syncs the state directory's file once. A majority that crashes and moves to former machines without its state directories
needs `--accept-data-loss`, as it does on new machines.

**Rejected option.** The last incarnation in the state directory would need a second slot for a process that ends before its first write.
It also cannot tell an earlier process of this machine, which is a backup, from a snapshot of another machine.
