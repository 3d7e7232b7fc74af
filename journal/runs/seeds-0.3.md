# New seeds of every family on release 0.3.0

The families ran interleaved, on a machine that other checks overloaded. The target of 10,000 seeds on the final code was missed.

| Commit | First seeds | Finished | Failures |
|---|---|---|---|
| `99b21f0c` | 25,600,001; 27,100,001; 29,600,001; 34,100,001; 39,100,001; 41,100,001 | 4293 | 41, diagnosed below |
| `b41ef87a` | 25,700,001; 27,200,001; 29,700,001; 34,200,001; 39,200,001; 41,200,001 | 2164 | 39200125, 41200264 |
| `b41ef87a` | 34,300,001, only loss runs | 497 | 34300492 |

## The failures at `99b21f0c`

Thirty-six were errors of the simulator. One or more seeds of each row were examined. All 36 pass on the same product code with the corrections of `b41ef87a`.

| Seeds | Cause |
|---|---|
| 27100092 and the other violations of I6 | The checker confused two producers of one name on different topics. |
| 39100088, 39100185 | All copies of a stream were destroyed, and its empty remainder was archived later. The checker counted its records as archived. |
| 39100021 and others with a `DUPLICATE` for a missing record | A restore of data directories adopted the stream from the archive, and retention deleted it later. The checker assumed that the restore had dropped it. |
| 39100190, 39100274, 41100043 | A restore on new machines dropped records. A second restore of that backup adopted them from the archive. The consumer had got `DATA_LOST` for them, and then `CURSOR_DIVERGED`. |
| 41100057, 41100195, 41100206, 41100238, 41100350 | The simulated operator took the last `--branch` of the error message, which was an abandoned one. The message orders them by ID, so a person could make the same mistake. |

The checker does not observe whether a restore has adopted an archived stream. It therefore detects a wrong `DUPLICATE` for such a record only if the record does not expire during the run.

| Other seeds | Cause |
|---|---|
| 25600166, 29600052, 29600368 | [The age of a loss omits downtime](../bugs/loss-age-omits-downtime.md), so a retry is refused needlessly. |
| 25600512 | Field 7 of `GroupSummary` is sent to a peer before an upgrade is finalized. |
| 41100389 | A read after a restore from the archive does not finish within 60 s. |

## The failures at `b41ef87a`

- **39200125** is an error of the checker, by its trace, and is not corrected. A resend started between two restores, and got `DUPLICATE` after the second had adopted its record from the archive. Retention then deleted the record. The checker judges the send by its start.
- **41200264** is open, and is probably a defect of the product. A stream was archived and released at 20 s. The cluster was restored from the archive at 30 s and at 68 s, and lost four disks at 92 s.
  Its record was read after both restores. The accepted loss then made its span a lost run, although the record needed no disk. Start with whether `ArchiveInventory` finds the streams of a source's source.
- **34300492** is open. The final read lacks a record whose resends got `DUPLICATE`.
