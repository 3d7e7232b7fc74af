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
dropped that answer. Space returned, record n+1 was stored, and the client then sent n again. A connection now remembers
the intervals with such refusals, and ends their attempt before it stores another record. Rejecting at every refusal
would make each later record a retransmission, whose outcome is unknown. By reading, `TOO_MANY_PRODUCERS` has the same
race; that is neither reproduced nor fixed.
