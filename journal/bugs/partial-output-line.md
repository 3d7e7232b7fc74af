# `consume` appended a record to a partial line

**Found by** an independent model tester (case `interfaces/19`, and lead L13).

**How it showed.** After the output disk had been full, one record was on no valid line. Also, a `--cursor-file` that was a
symbolic link to a missing file was replaced by a regular file.

**Cause.** A failed write leaves a part of a line, and the next run did not look at the end of the file. `CursorFiles`
followed a link only if its target existed.

**Fix.** `consume` starts with a line feed if its output file ends without one. It does not truncate the partial line,
because it cannot know that it wrote those bytes. `produce` reports that line as malformed, and sends the others.
`CursorFiles` follows a link to its missing target.

**Test.** `SingleBrokerIT.consumeEndsAPartialLineOfItsOutputFileBeforeItAppends` and `cursorGoesToTheMissingTargetOfASymbolicLink`.

**Cost.** None.
