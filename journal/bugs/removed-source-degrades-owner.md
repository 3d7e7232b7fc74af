# An owner stayed degraded after the operator had removed its source's prefix

An independent model tester found this (`recheck-archive/07`). It came with the guard of deletions, and was never released.

**Cause.** A source without markers looked like an empty mount point, so the owner's deletions there failed forever.

**Fix.** If the source's store has this cluster's markers and none of the source's, `OwnershipGuard` drops the deletion.

**Test.** `SourceOwnershipTest#ownerIsHealthyAfterTheOperatorHasRemovedThePrefixOfItsSource` fails without the fix.

A source in another store has no such markers, so the owner's [claim](competing-clusters-delete-objects.md) there, which is outside the source's prefix, serves instead. `#ownerIsHealthyAfterTheOperatorHasRemovedItsSourceFromAnotherStore` shows that.

**Cost and limits.** A due deletion in a source takes three more listings, at most once per second and shard. A store that has been emptied completely cannot be told from a missing mount. The health then names the marker object that ends the error.
