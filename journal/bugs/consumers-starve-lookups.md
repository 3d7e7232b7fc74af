# Consumers at their quota starve the token's lookups

**Found by** an independent model tester, on real processes at ba537330.

**How it showed.** Two consumers read a backlog at their token's quota of 1 MB/s. Each lookup of that token then failed with `TIMEOUT` after 30 s, whereas a new read of the same key took 0.8 s.
With one consumer, the lookups succeeded. The manual promises that a quota pauses a token, and refuses nothing.

**Cause.** A consumer's connection charges its bytes, and then waits until that charge is covered. With two of them, the token is always in debt. `LookupConnection.isPaused` waits for a moment without debt.

**Fix.** See [the four fixes](lookup-availability.md).

**Test.** `cases/rights/consumers-starve-lookups`. It passes if the consumers use another token.
