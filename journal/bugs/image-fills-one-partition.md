# A partitioned pool refused an image that fitted

**Who found it.** Independent testing of images. It was in no release.

**How it showed.** An empty pool of 1 GiB with four partitions refused an image of 300 MiB with ENOSPC.

**Cause.** An image is one file, and all blocks of a file were in its inode's partition.

**Fix.** [File data now uses every partition](../partitions/partition-space.md). `image add` needed no change: it writes 1 MiB at a time, and its pause above 92% already used the whole pool's usage.
After an image of 2,000 files and 117.5 MiB, the four partitions of a pool of 256 MiB were 54.6% to 57.0% full.

**Test.** `tests/regressions/operations/partitioned_pool_refuses_image_that_fits.py`.
