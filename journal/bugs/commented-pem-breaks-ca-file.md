# A certificate or list that was commented out made a CA file invalid

An independent model tester found this in the TypeScript client, where it was a regression of [revocations-miss-running-processes.md](revocations-miss-running-processes.md). A model fixer found the other forms by reading.

**How it showed.** A CA file had a retired certificate whose lines started with `#`. A new TypeScript client failed, and a running one ignored later revocations. Brokers and Java clients had the same bug.
A list that was commented out did that to Python, and TypeScript still applied it. TypeScript's `caFile` also lost the certificate behind a byte order mark.

**Cause.** The patterns for PEM objects matched in the middle of a line. TypeScript read the file as Latin-1, and Node.js encoded it again as UTF-8.

**Fix.** TypeScript checks a certificate only if its delimiters are whole lines, as OpenSSL does, and reads the file as UTF-8. The other parsers remove the lines that start with `#`.
They still match elsewhere in a line, so that an indented list is applied or refused, and never ignored.

**Tests.** `test_ca_file_can_have_comments_a_byte_order_mark_and_crlf` and `RevocationTest.commentedObjectsAreIgnored`.

**Cost.** A broker no longer trusts a certificate of which only the first line is commented out.

**A regression of this fix.** An independent model tester appended a revocation list to a file whose last line was a comment without a newline. The list's first line then counted as a comment, and all three clients trusted the revoked broker.
A comment that ends with the start of an uncommented list is now kept. `RevocationTest.listThatIsAppendedToACommentWithoutANewlineApplies` and a further input of the clients' test of comments show it.
Such a list was still ignored if its lines were indented or ended in spaces. The pattern now permits both, which `RevocationTest.reformattedListBehindACommentWithoutANewlineIsNotIgnored` shows.
