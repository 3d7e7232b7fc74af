# The scanner example accepted scans and stored other text

**Found by** an independent model tester (by feeding it files as Windows programs save them).

**How it showed.** A byte order mark became part of the first parcel ID. Windows-1252 made `KÖLN-1` and `KÜLN-1` one key, and UTF-16 gave keys full of NUL bytes.

**Cause.** The reader replaces malformed bytes with U+FFFD, and the line pattern accepted any character.

**Fix.** The pattern skips a byte order mark, and rejects a line with U+FFFD or NUL.

**Test.** `ScannerGatewayIT.skipsAByteOrderMarkAndRejectsOtherEncodings`.

**Cost.** None.
