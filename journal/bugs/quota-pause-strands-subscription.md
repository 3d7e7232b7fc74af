# A consumer with a quota stopped reading some keys for good

**Found by** the simulator, in seed 28700175 at commit `5fefe94b`.

**How it showed.** A consumer of archived records got no further record of one interval, without an error, although it had credit.

**Cause.** A subscription that met a quota pause waited for the tick that ends the pause. A read that was already running delivered its frame meanwhile, and that charge found the debt repaid and set the pause to 0.
No tick then resumed the subscription. Only new credit would have, and the consumer had no reason to send any.

**Fix.** Every tick resumes the subscriptions that wait although their session has credit.

**Test.** `ConsumeConnectionTest` failed without the fix. The seed passes with it, on the same schedule up to the stall.

**Cost.** None.
