# A token with `*` reached any staging topic by its ID

**Found by** reading the code. It was known issue S2.

**How it showed.** With `consume=*`, a raw subscription could read the staged outputs of a group that the token may not join, while the broker did not know the name of the stream's topic. With `produce=*`, a raw request wrote there.

**Cause.** A token with `*` skips the lookup of a topic's name, so that it works without metadata. The rights on a staging topic follow from its name.

**Fix.** The IDs of staging topics have a tag of 16 bits, and `Grant.allowsWithoutName` skips the lookup only for other IDs. A subscription to a stream that the broker does not know yet waits, as it does for other tokens.
Tokens that may use every staging topic skip the lookup as before. A lookup for all tokens was rejected, because it would extend known issue U6 to them.

**Test.** The `wildcard` tests of `RequestGuardTest`.

**Cost.** One in 65,536 other topics has the tag by chance, and needs the lookup too.
