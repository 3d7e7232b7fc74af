# The background checks missed a damaged extent and a lost upload, and a restore's check was slow

An independent model tester found these (`recheck-archive/01`, `05`, `06`).

| How it showed | Cause | Fix |
|---|---|---|
| On a shard with 12 active topics, a flipped bit was never found. The age was low, and a restore went back to the point before it. | The audit read four extents per point, and each point added more. | `ExtentAudit` makes passes over whole objects. Per point it takes twice as many as the point has added, at least 4 and at most 64, up to the size of four full objects. |
| The store lost its last seconds, which held an upload. The age was low, and a restored cluster lacked that stream. | A rollback between two rounds loses no marker, so only the hourly listing noticed it. | `RecentUploadAudit` reads each upload's manifest after 40 s. A later rollback loses a marker too. |
| A restore made one request per stream and restore point. | It read the extents of one object separately. | `ExtentChecks` reads them together, and separately only if one is damaged. |

**Tests.** `ExtentChecksTest` and `ArchiveCheckTest#uploadThatTheStoreLosesBetweenTwoRoundsIsRepeated`. That test and the audit's fail without their fixes.

**Cost.** A coordinator reads its shard's backup about twice more, within the limits above. Each upload takes one more small read. A tester measured that those reads kept the backup behind on a link that had sufficed for 0.3.0.
They now take at most an eighth of the time, so a pass is longer on a slow link (`ExtentChecksTest#auditYieldsASlowLinkToTheUploads`).

**The limit.** The age is too low until a check arrives: for 40 s after a lost upload, and for up to one pass after damage to an extent. A pass grows with the unarchived records.
No fix removes that: the store can lose an object after the last check and just before the site, and then no copy of its records exists. Each key must keep a prefix of its history, so their topics return to the time before that object.
The restore prints that time, and `DATA_LOST` covers the rest, as `RestoreCheckTest#damagedExtentTakesOnlyItsTopicBack` shows.

**A regression of that pacing.** An independent model tester showed that one read which timed out suspended the samples for 210 s, in which a restore lost 107 s of records. The delay is now at most 30 s.
`ExtentChecksTest#auditContinuesSoonAfterOneVerySlowSample` failed without that.
