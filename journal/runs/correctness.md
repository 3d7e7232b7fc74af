# Runs of the audit and the simulator

## The audit

[journal/audit.md](../audit.md) lists every run and every failure.

### On one machine

At commit `dabc360e`, 46 of 47 runs of the schedules passed. `overload` and the three `workload` schedules did not run on that commit. Two findings remain:

- **`old_disk wipe 0 kill-holder` fails.** After one disk is wiped and another machine reboots, the metadata waits for `declare-lost`.
- **`workload_in_rack_cuts` fails on two cores.** With nine brokers and all clients on two busy cores, repair takes about a minute after each cut,
  and the workload ends before the last one. It passes on four cores.

### On separate machines

These runs are of commit `6e04e20`, with one VM per broker, three racks and ext4. A client VM with 8 cores offered
7,500 new records/s for 330 s, with groups and HTTP clients. The clusters of nine brokers had up to 254 forwarding channels open.
Each row is a single run, and the VMs' speeds differ by up to a factor of 2.

| Brokers | Faults | Acknowledged records | Violations |
|---|---|---|---|
| 9 with 2 cores, buffered | Power losses, an old disk during an outage of 51 s, a machine declared lost | 2,209,696 | None |
| 9 with 3 cores, TLS and tokens | Kills, a pause, five kinds of partition, power loss of all | 2,422,273 | None |
| 9 with 2 cores, buffered | Clock steps, a slow disk, packet loss, full disks with a power loss, an empty disk | 2,412,246 | None |
| Control: 3 without fsync, for 50 s | Power loss of all | 353,340 | **66,621 `LOST`**, and others |

Outside the control, no broker halted or logged an error, and the health was `ok` at the end. Each disk was filled only once, and
the brokers then freed some of their own space, so sends were refused for about 7 s. The schedules keep disks full for longer.

| Fault | Longest delay from scheduled send to delivery |
|---|---|
| None, while the JVMs compile | 0.45 s |
| `kill -9` of a rack; a broker restarts with an empty disk | 0.29 s; 0.36 s |
| 20 s pause of a broker | 0.85 s |
| Silent cut of a rack from everything; only from the other brokers | 1.48 s; 1.30 s |
| A rack sends nothing; the client cannot reach a rack | 0.94 s; 0.93 s |
| Power loss of a broker; of a rack | 1.11 s; 0.91 s |
| Repeated clock steps of up to 40 s on all brokers, with a kill; steps of 3 h | 0.35 s; 0.24 s |
| A disk with 40 operations/s; 5% packet loss and 10% reordering at a broker | 0.23 s; 0.28 s |
| The disks of a rack fill; all disks fill, for the sends that were not refused | 1.43 s; 3.13 s |

Without a quorum, the delay includes the outage, and the brokers' start and [warm-up](../../docs/reference/settings.md).

| Fault | Longest delay |
|---|---|
| Power loss of all brokers, restarted after 2 to 3 s; also twice in a row, and with full disks | 9.3 to 10.5 s |
| All racks are cut from each other for 12 to 15 s | 15.5 s |
| Power loss of all; one does not return, and is declared lost after about 26 s | 28.0 s |
| An old disk, while the good copies are away for 51 s | 53.4 s |

### What the power-loss runs prove

The VMs' power loss discards unsynced writes in the page cache. It keeps `O_DIRECT` writes and whole
4 KiB blocks, and any fsync saves all earlier creates and renames. It also keeps `/dev/shm`, so the runs
delete the broker's file there, as a reboot would.

- The write-ahead log uses `O_DIRECT`, so a run on unmodified brokers would pass without its fsync.
- The **buffered** runs use the same jars, with an `LD_PRELOAD` library that removes `O_DIRECT`, and
  `--fsync-delay 20ms` so that an early acknowledgement would have time to be lost. They show that
  acknowledgements follow the fsync.
- In the **control**, that library also turns every fsync into a no-op. One power loss, 10 s after a
  `sync`, lost about 10 s of records, so the method detects loss.
- No run tests directory fsyncs, torn blocks or a drive's write cache. The machines do not lose
  power at the same instant, so a defect with a window of a few milliseconds can pass.

## Largest campaign

At commit `33a35803`, **55,060 of 55,063 new seeds passed**, on 62 machines of 8 cores with `--time-limit 205`.
The seeds simulated 1,448 hours, with 122 M appended records. Another 14 machines were stopped before they had printed
their totals. Their seeds are not counted, and one of them failed too. Those failures are fixed.

| Rare branch | Count |
|---|---|
| Suffix copied in a recovery | 383,057 |
| Old disk; bit flips; truncated file | 201,820; 206,615; 201,113 |
| Empty disk; destroyed broker | 210,886; 30,823 |
| Disk declared lost; data loss accepted | 58,614; 17,313 |
| Second cluster on a reused address; all disks full | 42,444; 95,687 |
| Run with further faults after a declaration | 3,662 |

### Open failures

At commit `80b54f0e`, 2 of 10,000 ordinary seeds from 29,000,001 failed, each with a refused call whose [cause is not established](../bugs/open-after-commit-dabc360e.md#random-runs).
Of 2,000 loss seeds from 30,200,001, two showed the [skips of one open bug](../details/simulator.md#loss-runs). The checkers also report two documented behaviors:

- `DiskChecker` reports a stream that is closed behind a damaged block while only one disk holds its end.
- `AvailabilityChecker` reports a send that a very small budget of spans [refuses](../../docs/reference/limits.md#sequences-with-gaps).
