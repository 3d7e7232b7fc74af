# `produce` withholds the lines of a range that has failed over

**This bug is open.** An independent model tester found it. `cases/known/idle-range-stays-unavailable-in-produce` shows it, and is expected to fail.

**How it shows.** One range had no quorum, and another failed over while `produce` had no line for it. Its next line waited for the whole
timeout. The case depends on timing.

**Cause.** Only a waiting record clears a route's failures, and `LineDispatcher` withholds the lines of a route that has failures.

**State.** The fix of [blocked keys](bug-produce-blocks-available-keys.md) is incomplete. No further fix was tried yet.
