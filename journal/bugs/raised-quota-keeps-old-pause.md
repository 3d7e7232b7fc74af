# A raised quota kept the pause of the old rate

**Found by** an independent model tester, on real processes.

**How it showed.** Sixty lagging consumers of one token stayed paused for 170 s after its rate was raised from 100 KB/s to 100 MB/s.

**Cause.** `TokenTraffic` keeps a token's debt as a time, which outlived the change of the rate.

**Fix.** A new tokens file clears the debt of each token name and direction whose rate it changes.

**Test.** `ChangedQuotaTest`.

**Cost.** Each change of a rate gives the token a new burst.
