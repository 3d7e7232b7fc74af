# After a silent rack loss, Python and TypeScript calls failed despite a quorum

Found by an independent model tester: `http/12`.

**How it showed.** Of 1,500 clients with 15 URLs, six never reached a running broker within `retry_timeout`.

**Cause.** The timeout doubled with each attempt, so four silent brokers used up 60 s. TypeScript also kept the order of its URLs, in which a rack's brokers are often adjacent.

**Fix.** Only a slow attempt doubles the timeout. After one, each broker must first answer `/healthz`, with any status, within 2 s. That timeout doubles after eight failed probes, or one per URL, for slow networks. The default deadline now covers 17 silent brokers in a row. TypeScript shuffles its URLs.

A short timeout for the connection's setup alone would not cover paused brokers, whose kernels accept connections.

**Test.** `SlowBrokerTest.test_five_silent_brokers_in_a_row_leave_time_for_the_sixth`, for both clients.

**Cost.** One more round trip for each attempt that follows a slow one.
