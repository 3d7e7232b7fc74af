# A JSON body could not hold the largest cursors, or the rows of many resets

An independent model tester found this by reading (Q40 and `http/LEADS.md`).

**How it showed.** A JSON body had at most 1 MiB and 32,768 tokens. A larger cursor could not be split, merged or claimed through HTTP. Each reset leaves a marker row in a checkpoint store, and a claim sends all rows.
After about 5,400 resets of one group, its Python and TypeScript workers therefore failed with `INVALID_ARGUMENT`.

**Cause.** These bodies were parsed outside any memory budget, so their limit was what protected the heap.

**Fix.** Bodies now have a reservation, so they may have 4 MiB, and one token per eight bytes.

That still held only the markers of about 40,000 resets. They cannot be deleted, because a restored cluster may present an old reset again. But a claim reads only the marker of its own reset, and inserts it if it is missing.
Once the markers exceed 1 MiB, the Python and TypeScript workers therefore omit them. If the response inserts an omitted one, they discard it and repeat the claim with that row. The API is unchanged.

**Tests.** `JsonBodyTest`, `test_reset_is_applied_once_among_50_000_markers`, and its counterpart in `client.test.ts`. Those two replace the expected failure that demanded 50,000 rows in one body.

**Cost.** Each body is tokenized twice. With a small heap, a large body gets `OVERLOADED`. With many markers, a claim after a reset takes one more request, and can take a new generation.
