# Compressed blocks

The leader compresses each block once. See the [format](../docs/reference/disk-format.md#blocks).
