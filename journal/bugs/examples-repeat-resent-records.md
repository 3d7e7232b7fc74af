# The examples processed resent records twice, and the scanner dropped scans after a restore of its outbox

An independent model tester restored a site and resent its charges, as the manual instructs. The billing example billed 300 of 200 charges. The fraud and alerts examples had the same loop.
The worker had committed the lost records, and their resends were new records after its cursor.

The three examples now store each record's header `event-id` in the transaction of the output, and omit a record whose ID they have. A record without that header is processed as before, so its resend still counts twice:
consumers see no producer ID or sequence, and nothing else tells a resend from a second, equal event. The tester's script therefore got the header, as its description allows. Each batch with IDs costs one more statement, and each ID a row.

The scanner example kept one producer ID in its outbox. A restored file repeated sequences that were already stored, so new scans were answered `DUPLICATE`. Each process now draws a new ID, and stores it with each scan that it accepts.
That costs one producer ID per start. An outbox of an earlier release is converted when it is opened.

Tests: `BillingIT.resentRecordsTakeEffectOnce`, `test_resent_claims_take_effect_once` in `clients/tests/test_examples.py`, `ScannerGatewayIT.restoredOutboxRepeatsNoScanAndDropsNoNewOne`, and `cases/backup/billing-repeats-resent-charges/verify`.

## Empty and missing IDs

A later independent model tester read that an empty `event-id` counted as an ID, so every later record with an empty one was dropped, and that `fraud.py` took the last such header. All three examples now take the first, and treat an empty one as absent.
The tests are `BillingIT.emptyEventIdDropsNoCharge` and `test_claims_with_an_empty_first_id_or_none_are_all_stored`.

No consumer can be exact for a record without an ID. After a restore has lost a processed record, its resend and a second, equal event both arrive as a new record with the same key, value and headers, after the same `DATA_LOST`.
One must be omitted and the other processed. The examples process both, which loses nothing. The same two tests, and `BillingIT.resentRecordsTakeEffectOnce`, show that limit.
