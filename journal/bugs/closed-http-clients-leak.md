# Closed clients of the HTTP gateway stayed in the heap

**Found by** an independent model tester: `interfaces/02`.

**How it showed.** With 100 tokens that produced in turn, the heap grew by 90 KB per request, and was full after 5,200 records.

**Cause.** `ProducerCache` kept up to 8,192 senders, each of which referred to its client, also after `ClientPool` had closed that client.

**Fix.** The pool owns the cache, and removes a client's senders in the one method that closes a client, for eviction, idleness and failure alike.

**Test.** `ClientPoolTest#closingAClientRemovesItsProducers`.

**Cost.** None.
