# An allowed stop returns keys to a broker with an old tokens file

**This bug is open.** An independent model tester found it. `cases/reports/stop-returns-keys-to-impaired-broker` shows it, and is expected to fail.

**How it shows.** One of three brokers was impaired by its tokens file. `safe-to-stop` allowed the stop of another. The stale broker then led
a new topic, and all sends with the new token failed.

**Cause.** `ImpairmentDetector.hasOtherTokensMajority` counts only live brokers, and `safe-to-stop` leaves impairments out.

**State.** No fix was tried yet.
