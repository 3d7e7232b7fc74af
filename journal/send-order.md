# Attempts as a count of rejections

**Problem.** If record n of a key is rejected or lost with its stream, record n+1 is already on the
wire and must not be stored first (I6).

**Options.**

1. The client numbers attempts per interval, as the starting design says. The client and the broker
   then both keep an interval map of attempts, and a request needs one number per interval.
2. One attempt number per connection, raised by the client. Wrong: a request can carry a number that
   was raised for interval K while it still holds records of interval J, whose rejection is in flight.
3. The broker numbers its rejections, and each request says how many the client has processed. The
   client takes back an interval's records in the same step in which it counts the rejection, so a
   request with a high enough count is a new attempt for that interval.

**Choice.** Option 3: one varint per request, no attempt state in the client, and the broker's map is
empty again as soon as one request has caught up.

**A case that the rule did not cover.** A leader that is cut off keeps record n uncommitted. The
stream is recovered without n, and the successor opens on the same broker before the old leader has
learned anything. Record n+1 would go to the successor within the same attempt. An open marker
therefore first stops any other local stream that claims the interval, which rejects the attempt.
This came from reasoning, not from a failing run; `successorOfALostStreamEndsItsAttempts` fails
without it.

**A refusal that the client never received.** Seed 9646231 refused record n for lack of disk space, and a partition
dropped that answer. Space returned, record n+1 was stored, and the client then sent n again. The first fix covered only
`DISK_FULL`. `RefusalOrderTest` then showed the same reordering with `TOO_MANY_PRODUCERS`, and `STALE_SEQUENCE` is not final
either, because it depends on the other records of a request. The options for one rule were:

1. End the attempt at every refusal. Each later record would be a retransmission, whose outcome is unknown.
2. Repeat the refusal for the later records. A producer that replays stale sequences would lose its valid ones.
3. Remember the refused intervals, as the first fix did. Refused producer IDs would then keep interrupting the admitted
   ones on the same connection.
4. Remember the refusals per producer and interval, until the client has provably received them.

Option 4 was built. A rejection without intervals follows the refusals, so the attempt number is the proof, and no frame or
field is new. The broker ends the attempt only if it would store a record behind an unconfirmed refusal. Beyond 4,096
producers with such refusals on one connection, it falls back to option 1.
