# The log of administrative changes had credentials and record keys

An independent model tester found this (`rights/04`).

**How it showed.** `cluster restore --from` refused a URI with an S3 secret, and the broker logged that URI. A skip was logged with its record's key.

**Cause.** `ChangeLog` printed the whole request.

**Fix.** It omits the URI and the key. No other field of an administrative request holds a secret or a record's contents.

**Test.** `ChangeLogTest`.

**Cost.** That log line no longer names a restore's source.
