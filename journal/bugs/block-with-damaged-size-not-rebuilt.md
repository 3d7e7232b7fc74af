# A block was not rebuilt if one copy had a damaged size field

An independent model tester found it (`storage/10`).

**How it showed.** Each of three copies of a block had another 512 bytes zeroed, one of them the header. Every byte was intact on two
disks, but consumers never passed the block.

**Cause.** A replica cut its damaged copy to the size in that copy's own header, and `BlockReconstruction` compared only copies of
equal length.

**Fix.** A replica returns at least 2 MiB from the block's offset, or the rest of its file. The reconstruction tries the size of the
majority and that of each copy. It also combines any two copies by whole sectors, which covers one sector that is damaged on two
disks, and it no longer needs the local copy.

**Test.** `BlockRepairTest#blockIsRebuiltIfOneCopyHasADamagedSize`, and `BlockReconstructionTest` for the sectors.

**Cost.** An attempt to rebuild a block transfers up to 2 MiB per replica, within the repair budget.
