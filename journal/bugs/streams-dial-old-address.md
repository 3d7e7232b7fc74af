# New streams dialed a moved follower's old address

**Found by** an independent model tester (case `operator3/03`). Commit ab1abc30 has it too.

**How it showed.** After a restart of all brokers at new addresses, some topics were under-replicated for about 25 s, with a running broker in `missingBrokers`. Nothing was lost.

**Cause.** A moved broker counts as alive shortly before the registry has its new address. A stream that is created in that interval has the old one in its descriptor, and its leader dialed only that.

**Fix.** A `FollowerLink` alternates between the descriptor's address and the one in its broker's registry, since either may be outdated. They are equal unless a broker has moved.
Each connection [names its follower](one-follower-acknowledges-twice.md), so no other broker can answer at either address.

**Tests.** `MovedFollowerTest`.

**Cost.** While such a stream is open, every second attempt to reconnect goes to the wrong address, which takes 2 s if that address is silent.
