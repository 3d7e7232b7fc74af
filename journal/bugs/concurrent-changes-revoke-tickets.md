# Concurrent changes of one topic revoked each other's tickets

Found by an independent model tester. It came with [paused-gateway-applies-old-request.md](paused-gateway-applies-old-request.md), and was never released.

**How it showed.** Of 4,000 concurrent creations of one existing topic, 3,077 timed out on a healthy cluster.

**Cause.** Each change revoked all unused tickets of its topic and kind, so each round trip completed about one call.

**Fix.** Only the ticket of a plain HTTP request is revocable, and only by a change with a later ticket. A gateway never uses a ticket that was issued after its caller's repeat, so those need no revocation. Calls that arrive in order thus revoke nothing.

**Test.** `IdempotencyTicketsTest.changeRevokesOnlyEarlierTicketsOfHttpCallers`.

**Cost.** One optional field in control requests.
