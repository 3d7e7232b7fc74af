# The Python and TypeScript clients refused three valid reads

Found by independent model testers: `http/03`, `contracts/10` and `contracts/02`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A key could not be read to its end while other keys were unavailable. | The clients asked for the end of the whole topic. | They take the end from a poll for the key or the cursor's slice. So does a start at `latest` with a key. | `SelectionTest` |
| Python could not poll with a cursor of over 64 KiB. | From version 0.24, httpx refuses such a URL. | A long query goes into the request extension `target`. | `cases/contracts/python-consumer-cannot-send-large-cursor/verify` |
| Python 3.13 refused the manual's CA. | Its default context requires a key usage. | With `ca_file`, the client clears `VERIFY_X509_STRICT`, so existing CAs work. | `RevocationTest` |

**Cost.** The end of a slice costs one poll of one record. Versions of httpx from 0.24 need httpcore 1.0.3 or later for a large cursor.
