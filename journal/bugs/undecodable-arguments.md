# Different producer IDs became one

**Found by** an independent model tester (case `interfaces/01`, and lead L12).

**How it showed.** Without a UTF-8 locale, `produce` took `depot-東京` and `depot-大阪` for one producer. It dropped the second
file as duplicates, and exited with 0. Two cursor files could become one in the same way.

**Cause.** The JVM decodes each invalid byte of an argument to U+FFFD. Only `--key` checked for that. In the Java client,
`String.getBytes` likewise turned each unpaired surrogate of a producer ID or header name into `?`.

**Fix.** `Main` refuses every argument that contains U+FFFD, before any command sees it. `Utf8Names` refuses a name that
UTF-8 cannot encode.

**Test.** `MainTest.rejectsInvalidArguments` and `FlushTest.refusesNamesThatUtf8CannotEncode`.

**Cost.** A script that passes non-ASCII text without a locale now fails until it sets one. Its ID then changes, so it
must not repeat input that it sent under the mangled ID.
