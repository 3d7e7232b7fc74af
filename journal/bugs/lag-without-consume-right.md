# A token without `consume` saw a lag of days for groups that were not behind

An independent model tester found this with the `ops` token of `docs/operate/security.md`. The CLI, the console and the metrics showed a lag of up to
7 days, and an expiry of 0 s.

## Cause

`LagProbe` reads from the group's cursor to the topic's end, and both steps needed `consume`. `GroupDescriber` took the denial for an outage, and
reported the age of the cursor. A cursor does not advance on an idle topic, and one at the topic's start counts as the whole retention.

## Fix

If the end is denied, the same probe runs with `positions_only`. The `admin` right allows a barrier, and a `Locate` and `Subscribe` that have this flag.
Each delivery of such a session has at most one record, which is empty and has the position of the first real one. A session never leaves that mode.

The broker matches keys by the first 16 bits of their hash. With the exact filter, a series of narrower subscriptions would have revealed a record's key hash. The slices of
workers are multiples of that unit, so the lag is exact unless deeper ranges have cut the cursor, and then `lagExact` is false.

`Locate` has the flag too, so that a consumer whose token loses `consume` but keeps `admin` still fails with `PERMISSION_DENIED` instead of retrying forever.

## Rejected

Leaders could report the position of each stream's last record. That gives no bound but the cursor's age once a single record follows an idle week, needs the same figure for every
closed stream, and a late report would show a lag of 0 for a group that is behind.

## Test

`SecurityIT.adminRightShowsTheExactLag`, `SecurityIT.adminRightReadsNoRecord` and `BlockTest.firstPositionRevealsNoContentAndOnlyTheHashPrefix`.

## Cost

An `admin` token can learn the append times of its topics' records, per 1/65,536 of the keys. Its group reports now commit a barrier and read blocks, as those of a `consume` token do, after one denied request.
Workers whose keys share a delivery are all aged by its first record, which is still an upper bound.
