# A read of a growing file was taken for damage

An independent model tester saw it 11 times under load (the lead L6).

**Cause.** A direct read that reaches the end of a file is short. `ChannelFile.read` then compared its offset with the file's size, which a flush
could have raised in between. It read on at an unaligned offset, which direct I/O refuses, and the error counted as damage. In the scrub, that could fence a healthy stream.

**Fix.** A direct read ends at the first unaligned offset, whatever the size is by then. Callers never need bytes that were written after their read began.

**Test.** `ChannelFileTest#directReadOfAGrowingFileDoesNotContinueAtAnUnalignedOffset`.

**Cost.** None.
