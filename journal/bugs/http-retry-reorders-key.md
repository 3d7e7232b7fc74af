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

**Brokers of 0.3.0 keep this bug.** An independent model tester showed that an outage of 11 s suffices while one of them is the gateway, with old and new clients. `cases/field/abandoned-request-reorders-keys-during-upgrade` is expected to fail.
