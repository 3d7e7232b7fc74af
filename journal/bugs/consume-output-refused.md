# `produce` refused a line that `consume` had printed

**Found by** a model that read the code (lead L28).

**How it showed.** For a record whose stored headers cannot be decoded, `consume` prints the field `headersError`. `produce` refused that
line as having an unknown field, although any output of `consume` is valid input (promise L3).

**Cause.** `RecordParser` knew `appendTime`, but not the other field that only output has.

**Fix.** It ignores `headersError` too. The line has no headers, so the record is stored without any.

**Test.** `RecordParserTest.acceptsTheOutputOfARecordWithUndecodableHeaders`.

**Cost.** None.
