# Release 0.3.0 would have restored the points of a finalized cluster without their new fields

An independent model tester found this by reading. It was never released.

**Cause.** Only a point with an incomplete topic had format version 2.

**Fix.** Every point has that version from feature version 0.4 on. Release 0.3.0 refuses it, and so does a cluster that is not finalized.

**Test.** `RestoreCheckTest#formatOfAPointFollowsTheFeatureVersion`.

**Cost.** The backup of a finalized cluster needs release 0.4.0 for its restore.
