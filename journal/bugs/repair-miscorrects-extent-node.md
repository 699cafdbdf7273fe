# `fsck --repair` could give a file the blocks of another

**Who found it.** The design of the [checksums](../core/checksums.md) admitted it.

**How it showed.** A test searches for wide damage of an extent node that the checksum takes for one flipped bit. The repair "corrected" it.

**Cause.** The node's checksum has 23 bits, and a node has up to 32,768. Data checksums belong to blocks, not to files, so they do not expose the wrong target.

**Fix.** The repair first checks the whole file with the correction applied to a copy: order, block count and size must agree, and each block of a corrected leaf must be allocated and have no other owner. No host can free those blocks, so this works beside writers. Otherwise the file is removed, like any with wider damage.

**Test.** `ChecksumTest.WideDamageOfAnExtentNodeIsNotTakenForOneFlippedBit`.

**Limit.** Damage is still miscorrected if it and the false bit all lie in fields that nothing else constrains: the offsets in a sparse file, the bits for unwritten extents, and targets in the base image. A miscorrected shard table is reported by the check after the repair.
