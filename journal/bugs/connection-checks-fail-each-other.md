# Connection checks impaired idle brokers on narrow links

**How it showed.** `LowBandwidthTest` began to fail after unrelated changes shifted its schedule. At 0.4.0, it fails for two of eight seeds, and all four seeds that were run for longer fail within 28 s.

**Cause.** While consumers saturate links of 5 Mbit/s, a large check is slow, and the load explains that. Each slow check was followed by another large one, also after the load had ended.
The checks of all brokers then saturated the links by themselves, nothing explained that, and the brokers counted as impaired. The test ended just before that for most seeds.

**Fix.** A slow check that the load explains is followed by a small one. A large one is repeated only if the transfer to another peer was fast.

**Failed attempts.** Running a broker's large checks one after the other changed nothing, because the acknowledgements wait behind the peer's own check. Counting received padding as load postponed the failure by 10 s.
The first fix forgot a slow transfer with the next small check, so the other peer's slow transfer could request a large one again. A slow transfer now counts for 30 s.

**Test.** `LowBandwidthTest` now runs for 40 s instead of 25 s. Twelve seeds passed for 50 s.

**What remains.** If the load ends in the few seconds before a large check does, that check fails, and the next ones can still fail each other.
