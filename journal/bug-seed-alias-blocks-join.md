# A new broker whose seeds are host names does not join while one seed is down

**This bug is open.** An independent model tester found it. `cases/storage/seed-alias-blocks-join` shows it, and is expected to fail.

**How it shows.** The members advertised IP addresses, and the new broker listed them as `localhost`, without `cluster-id`. It never joined.

**Cause.** `Discovery.findRefusalReason` compares address strings, and learns which broker an alias names only from that broker's answer.

**State.** No fix was tried yet. It needs name resolution in the `Network` interface.
