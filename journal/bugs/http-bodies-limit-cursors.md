# A JSON body could not hold the largest cursors, or the rows of many resets

An independent model tester found this by reading (Q40 and `http/LEADS.md`). The cursors are fixed, and the resets in part.

**How it showed.** A JSON body had at most 1 MiB and 32,768 tokens. A larger cursor could not be split, merged or claimed through HTTP. Each reset leaves a marker row in a checkpoint store, and a claim sends all rows.
After about 5,400 resets of one group, its Python and TypeScript workers therefore failed with `INVALID_ARGUMENT`.

**Cause.** These bodies were parsed outside any memory budget, so their limit was what protected the heap.

**Fix.** Bodies now have a reservation, so they may have 4 MiB, and one token per eight bytes.

**What remains.** A claim holds the markers of about 40,000 resets. They cannot be dropped, because a restored cluster may present an old reset again. A full fix needs a claim in several requests, in the API and in both clients.

**Tests.** `JsonBodyTest`, in which the remainder is expected to fail.

**Cost.** Each body is tokenized twice. With a small heap, a large body gets `OVERLOADED`.
