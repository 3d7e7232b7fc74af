# Securing a cluster stored its producers' retries twice

Independent model testers found this (`rights/02`, `commits/01`).

**How it showed.** After the documented switch from plaintext to tokens, a repeated `produce` stored all its records again.

**Cause.** A namespace maps a producer ID to another one. `token-namespaces` compared only token names, and a plaintext broker neither wrote nor read it.

**Fix.** A data directory with data but without that file has had clients without tokens, which the file then records as `* none`. That also covers directories of 0.3.0.
While the line exists, a producing token with a namespace is refused: at the switch by refusing the start, and later like any refused tokens file. A directory with a namespace does not start without tokens.
Each error names the safe way, and the line to delete once no producer will resend.

Looking a retry up under both IDs was rejected. It would let a token's records be dropped for another service's rows, which is what namespaces prevent.

**Tests.** The four tests of `NamespaceFileTest` from `producersWithoutTokensGetNoNamespaceUntilTheOperatorAllowsIt` on.

**Cost.** After a switch, isolating a producer takes an edit on each broker. A secured directory of 0.3.0 that never had a producing token has no such file either, so it needs the same edit before its first one.
A broker whose disk is replaced forgets the line. It then counts as impaired if it accepts a file that most others refuse.

## After a restore from the archive

Another independent model tester restored the archive of a cluster without tokens into a secured one, and created a producer's token only afterwards. Its resends were stored twice, because no restored broker had the line `* none`.
A first fix only checked the tokens that existed at the restore.

The restore now waits until the registry has recorded that its source had such producers. Each broker then adds the line once, unless it already has a token with a namespace. Restore points carry the line on, so a restore of a secured cluster keeps it too.
The tests are `NamespaceFileTest.restoredAnonymousProducersRefuseANamespaceUntilTheOperatorDeletesTheirLine` and `cases/tokens/restore-forgets-anonymous-producers/verify`.

That costs one field each in the registry and in restore points, and a read of `token-namespaces` twice a second. `--ignore-namespaces` records nothing.
A broker that first starts later, on a file that the others refuse, accepts that file and counts as impaired.
