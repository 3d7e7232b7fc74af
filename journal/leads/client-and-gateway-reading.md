# Leads about the client and the gateway that needed no fix

An independent model tester listed these from reading, and saw the last one once. All were settled by reading, without a run.

| Lead | Evidence |
|---|---|
| After a timeout of `allOf(flushAsync(), ...).get(timeout)`, the next flush misses the failure. | It does, because the first flush has reported it: its future completes with the failure, as J5 says. The client cannot tell a derived future that nobody awaits from a callback that handles the failure, and repeating every asynchronous failure would fail flushes of healthy sends. The manual now says to check the original future. |
| Workers keep their keys while `RangelogClient.close` waits for sends. | `DefaultClient.closeStateMachines` closes workers after the sends have drained, within the send timeout that J6 states. This delays a successor, and loses and repeats nothing. |
| A move to a new store repeats a batch after a kill. | It can, because the store commits before the cluster gets its copy. S7 promises the cluster's cursor, and only the old store knows better. The copy is set only after the store's commit, so nothing is skipped. A claim in the old store refreshes it (`startAtCheckpoint`), which the manual now recommends. |
| `--http-allow-origins` compares case and default ports literally. | A value that no browser sends matches no request. The page gets `ORIGIN_NOT_ALLOWED`, and nothing is allowed by mistake. |
| The console does not start behind nginx's default `Host` rewriting. | Its `Origin` then differs from `Host`, exactly as that of a foreign page does, and X8 requires the refusal. Trusting `Sec-Fetch-Site: same-origin` would let a page write after rebinding its name to the proxy, whose `Host` passes the other check. The manual now gives the proxy's setting. |
