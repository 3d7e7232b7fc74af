# A restore into a secured cluster stored retries twice

An independent model tester found this. It is fixed in part. The case is `cases/tokens/restore-forgets-anonymous-producers`.

**How it showed.** The archive of a cluster without tokens was restored into a secured one, and the producer's token was created afterwards. Its namespace made every resend a new record.

**Cause.** The restore checked only the producing tokens that existed, and there was none.

**Fix.** The restore refuses such a source unless the cluster has a producing token, and none has a namespace. Its error says to create them with `--no-isolation` first.

**Test.** `RestoreWithoutTokensTest`.

**What remains.** The restored brokers do not remember that the source had clients without tokens. If one such client gets its token before the restore, and another gets one with a namespace afterwards, nothing refuses that.
The case now shows this form. A fix needs that fact in the cluster's metadata, and a way to withdraw it.
