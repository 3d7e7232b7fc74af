# KafkaJS's equal send after a give-up counts as a retry (no fix is possible)

An independent model tester found this by reading.

**How it shows.** A batch is stored, its response is lost, and KafkaJS gives it up. The application then sends the same keys, values and headers. That send is acknowledged, and the topic has the records once.

**Why no broker can do better.** KafkaJS 2.2.4 takes its sequence back after any error, and encodes each attempt anew, with the current time for each record that has no timestamp (`protocol/requests/produce/v3/request.js`).
Take two runs that are equal until the response is lost. In the first, KafkaJS retries at time T. In the second, it gives up, and the application sends equal records at time T, or with the timestamp T.
The listener receives the same bytes in both. The first run requires one copy and the second two, so any answer is wrong in one of them. A hash over the timestamps would store every ordinary retry twice, or refuse it.

The listener takes the request for a retry. Each acknowledged key, value and header is then stored, but with the first attempt's `kafka.timestamp`.

**Test.** `RenumberedBatchTest.equalBatchWithALaterTimestampCountsAsARetry` shows the limit, and that a different value is refused.
