# A paused broker applied an HTTP request that had been repeated elsewhere

Found by an independent model tester: `http/09`. It is [delayed-call-takes-effect.md](delayed-call-takes-effect.md) again, one hop earlier.

## How it showed

Three requests waited in the sockets of a paused broker, and their caller repeated them through another. After 20 s, the broker deleted the next topic of that name, set an old retention again, and reset a group past 100 records.

## Cause

Tickets protect the copies of one Java call. The gateway started a new call for each copy of an HTTP request, and that call outlived its caller.

## Fix

A `CallGuard` decides about each ticket of the gateway's call. `RequestGuard` has two modes.

**A plain request** gets its ticket, then checks that its caller is still connected, and only then uses the ticket. A change also revokes the unused tickets of the same topic and kind, or of the same group (`IdempotencyTickets`).
The order is therefore ticket, check, close, repeat, and the repeat revokes the ticket, even if it is refused. A gateway that pauses after its check gets a new ticket, checks again, and gives up.
`PeerCheck` asks the kernel, because the event loop has not read the close when the process wakes.

**A request with `idempotencyKey`** returns each ticket to its caller, as `TICKET_REQUIRED`. That is the Java client's protocol. It also covers a late request whose close never arrives, and a lost response.
A key alone would not do, because a refusal leaves no replicated trace.

A join has the plain guard, and leaves again if its caller has gone. A produce request checks its connection after its topic is resolved, so it cannot reach a later topic of that name.

## Limits

- Without a key, nothing tells a late request from a new one while its connection looks open. No protocol can, for one plain request.
- A coordinator of release 0.3.0 revokes no ticket. During the upgrade, a pause between the check and the use of a ticket is therefore not covered without a key.
- Without epoll, a close behind more than 16 KiB of pipelined requests is not seen.
- The cluster keeps the keys of applied changes, not their responses. A repeated skip of a backlog reports the backlog at the time of the repeat.

## Tests

`GatewayCallTest` pauses each kind of call after its check, and fails without the revocation. `PeerCheckTest` checks both transports while their loop is blocked. `test_identity.py` pauses a real broker, and `test_http_api.py` covers the keys.

## Cost

Each produce request and each ticket takes one task on the HTTP thread and one system call; not measured. Concurrent changes of the same kind to one topic or group need more round trips, because each revokes the others' tickets. Joins revoke nothing.
A caller that closes its connection without waiting for the response may now have no effect. No format changes.
