# Log frames of an unknown version were dropped as a torn write

An independent model tester found this (`storage/06`): after a downgrade, half of the acknowledged records were missing without an error.

`FrameHeader.read` treated another version like garbage. It now checks the salt and the checksum first, and refuses a valid header of an
unknown version. `FrameVersionTest` shows it. The fix costs nothing.

An index of an unknown version is a hint, and is rebuilt. A block of an unknown version in a data file still counts as damage,
so a release that raises the block version must also raise that of the manifest's entries.
