# A repeated HTTP produce request stored a key's records out of order

Found by an independent model tester: `http/01`.

## How it showed

After an outage of 34 s, a Python or TypeScript producer had `APPENDED` or `DUPLICATE` for all 700 sends, and about 400 of them were stored after a later record of their key.

## Cause

Each line's timeout starts when it enters the gateway's send buffer. The first lines of a request timed out, and its later ones were stored when the quorum returned.
The client had abandoned that request, so it never saw the failures. Its retry stored the first lines last. Any other failure of single lines had the same effect.

## Fix

The sends of a request form a `SendBatch`. When a record fails, for whatever reason, the later records of its key and batch are never transmitted again. Each copy of a request thus stores a prefix of each key, and
deduplication keeps the order of any interleaving of prefixes. The broker's half of that rule is in [held-record-follows-refused-one.md](held-record-follows-refused-one.md).

`stopOnFailure` was no option: the gateway shares producers between requests, and one unavailable key must fail no other. A later record that is already in flight keeps its broker's answer.
Failing it at once would turn the `NOT_STORED` of a full disk into `UNKNOWN`.

The Python and TypeScript clients needed no change. A record with the outcome `UNKNOWN` may still be stored after a later batch.

## Tests

`SendBatchTest` covers a timeout, a refusal, a lost connection and an oversized record. `test_http_api.py` and `test_identity.py` check the endpoint with an oversized line.

## Cost

A line that fails now takes the unsent lines of its key with it, as `PRODUCER_STOPPED`. That includes `RECORD_TOO_LARGE` and `STALE_SEQUENCE`. A failed line keeps 96 bytes of the produce budget until the response. No format changes.

## Gateways of 0.3.0

An independent model tester showed that an outage of 11 s suffices while a broker of 0.3.0 is the gateway. The clients abandoned a request after 5 s, so they never saw that it had failed a line and stored a later one of its key.

They now wait 80 s for such a broker's response to a request of several lines, which exceeds its own timeouts. They repeat the batch only if the response shows that no line after a failed one of its key may be stored. A first version that repeated nothing failed three quarters of the tester's sends.
The tests are `test_slow_batch_is_not_abandoned`, the two of `FailedLineTest` for release 0.3, and `cases/field/abandoned-request-reorders-keys-during-upgrade`.

The cost is that a gateway of 0.3.0 that is paused or cut off during a request delays its producer by 80 s, beyond its retry timeout. A batch that may have such a gap fails its remaining lines, which a repeat used to store.
That includes two lines of one key with the outcome `UNKNOWN`, as after an outage of 30 s. In the tester's case, whose outages fill the gateway's buffer, 2,816 of 5,040 sends now fail.

**Still open.** If that response is lost too, the repeat reorders the key. `test_lost_response_reorders_no_key` is expected to fail. Two fixes were rejected without being built.
Without a repeat, each restart of a rolling upgrade would fail sends. With one record of a key per request, a key would get only one record per round trip until the upgrade ends.

**Since 0.5.0.** Release 0.5.0 does not run with gateways of 0.3.0, so the fallback and its tests are gone.
