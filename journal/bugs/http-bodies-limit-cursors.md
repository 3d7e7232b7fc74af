# A JSON body cannot hold the largest cursors, or the rows of many resets (open)

An independent model tester found this by reading (`http/LEADS.md`).

**How it shows.** A JSON body has at most 1 MiB and 32,768 tokens. A larger cursor cannot be split, merged or claimed through HTTP, and no group can be reset to it. Each reset leaves a marker row in a checkpoint store, and a claim sends all rows. After about 5,400 resets of one group, its Python and TypeScript workers therefore fail with `INVALID_ARGUMENT`.

**Why it is open.** These bodies are parsed outside any memory budget, so their limit is what protects the heap. A fix has to reserve their expansion first. The markers cannot be dropped, because a restored cluster may present an old reset again.

**Tests.** Two tests of `JsonBodyTest` are expected to fail.
